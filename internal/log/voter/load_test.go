//go:build unix

package voter

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// BenchmarkLoad offers writes at a fixed rate to five voters in this process, on real disks and a network in memory
// with the regions' round trips. It reports the worst region's p99, from when each write was due, and the
// cores that the voters and the load used together. Run it with -benchtime 1x.
func BenchmarkLoad(b *testing.B) {
	const duration = 15 * time.Second
	for _, load := range []struct{ rate, tuples int }{{1, 1}, {20_000, 3}, {100, 1000}} {
		b.Run(fmt.Sprintf("%d-writes-of-%d", load.rate, load.tuples), func(b *testing.B) {
			voters := startOnDisk(b)
			latencies, began, cpu := make([]time.Duration, load.rate*int(duration.Seconds())), time.Now(), cpuTime(b)
			var writers sync.WaitGroup
			for i := range latencies {
				due := began.Add(time.Duration(i) * time.Second / time.Duration(load.rate))
				time.Sleep(time.Until(due))
				writers.Go(func() {
					v := voters[i%len(voters)]
					if _, err := v.Propose(b.Context(), creation(v, i, load.tuples)); err != nil {
						b.Error(err)
					}
					latencies[i] = time.Since(due)
				})
			}
			writers.Wait()
			b.ReportMetric((cpuTime(b)-cpu).Seconds()/time.Since(began).Seconds(), "cores")
			var worst time.Duration
			for region := range voters {
				var own []time.Duration
				for i := region; i < len(latencies); i += len(voters) {
					own = append(own, latencies[i])
				}
				slices.Sort(own)
				worst = max(worst, own[len(own)*99/100])
			}
			b.ReportMetric(worst.Seconds()*1000, "p99-ms")
		})
	}
}

func creation(v *Voter, n, tuples int) change.Proposal {
	p := change.Proposal{ReadAt: v.Checkpoint().Revision, Body: change.Body{Kind: change.Write, Updates: make([]tuple.Update, tuples)}}
	for i := range p.Updates {
		p.Updates[i].Key = tuple.Key{
			Resource: tuple.Object{Type: "document", ID: fmt.Sprintf("%018d%018d", n, i)}, Relation: "viewer",
			Subject: tuple.Subject{Object: tuple.Object{Type: "user", ID: "u1234567"}},
		}
	}
	p.Absent = []change.Absent{{Filter: p.Updates[0].Filter()}}
	return p
}

func startOnDisk(b *testing.B) (voters []*Voter) {
	network := mesh.NewMemory()
	var members []Member
	for _, from := range netem.Regions() {
		members = append(members, Member{Name: from, Region: from, Addr: from})
		for _, to := range netem.Regions() {
			network.Delay(from, to, netem.RoundTrip(from, to)/2)
		}
	}
	for _, m := range members {
		endpoint, err := mesh.Listen(network.Host(m.Name), m.Addr, nil)
		if err != nil {
			b.Fatal(err)
		}
		v, err := Open(Config{Name: m.Name, Members: members, Dir: b.TempDir(), Endpoint: endpoint})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(endpoint.Close)
		b.Cleanup(v.Close)
		voters = append(voters, v)
	}
	time.Sleep(7 * time.Second) // For the lead to settle in the best region.
	return voters
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
