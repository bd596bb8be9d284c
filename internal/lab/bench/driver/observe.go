package driver

import (
	"context"
	"log/slog"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/cpu"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Supervise is for a process whose children send the traffic. It calls c.Ready once the nodes are warm, and returns what
// the servers and proxies did in the measured seconds. Reading that would make a child late.
func Supervise(ctx context.Context, w *workload.World, t *target.Target, c Config) (*Result, error) {
	r, err := newRun(w, t, c)
	if err != nil {
		return nil, err
	}
	r.awaitWarm(ctx)
	if err := r.setOrigin(); err != nil {
		return nil, err
	}
	var beside sync.WaitGroup
	defer beside.Wait()
	if c.Beside != nil {
		beside.Go(func() { c.Beside(ctx, r.origin) })
	}
	return &Result{Measurement: r.observe(ctx, r.checked, r.Proxies)}, nil
}

// awaitWarm waits, up to a bound, while any node that gets checks is still reading its data into memory.
func (r *run) awaitWarm(ctx context.Context) {
	const patience, pollEvery = 5 * time.Minute, 250 * time.Millisecond
	if r.traffic.Has(workload.Cold) {
		return
	}
	began := time.Now()
	for _, n := range r.checked {
		for r.target.Metrics(ctx, n)["pemba_warming"] > 0 {
			if time.Since(began) > patience {
				slog.Warn("measuring although a node is still warming", "node", n.Name)
				return
			}
			pause.For(ctx, pollEvery)
		}
	}
}

// observation is the state of the servers at one moment.
type observation struct {
	at time.Duration
	// processes has the generator after the servers.
	processes []cpu.Process
	// heaps is in the same order. It is zero for a process that does not say.
	heaps []heap
	// metrics has the proxies' after the checked nodes'.
	metrics []target.Metrics
}

// heap is what a Go program has allocated, how often it has collected, and what its delta holds if it is a node.
type heap struct{ allocatedBytes, collections, deltaBytes float64 }

func ownHeap() heap {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return heap{allocatedBytes: float64(samples[0].Value.Uint64()), collections: float64(samples[1].Value.Uint64())}
}

func (r *run) observeAt(ctx context.Context, at time.Duration, observed []*target.Node) observation {
	var pids []int
	for _, p := range r.Servers {
		pids = append(pids, p.PID)
	}
	r.sleepUntil(ctx, at)
	o := observation{at: at, processes: append(cpu.Trees(pids), cpu.Self()), metrics: make([]target.Metrics, len(observed))}
	o.heaps = append(make([]heap, len(pids)), ownHeap())
	var reading sync.WaitGroup
	for i, n := range observed {
		reading.Go(func() {
			m := r.target.Metrics(ctx, n)
			o.metrics[i] = m
			if server := slices.IndexFunc(r.Servers, func(p Process) bool { return p.Name == n.Name }); server >= 0 {
				o.heaps[server] = heap{m["go_memstats_alloc_bytes_total"], m["go_gc_duration_seconds_count"], m["pemba_delta_bytes"]}
			}
		})
	}
	reading.Wait()
	return o
}

// usage returns what each process used between two observations, scaled to the measured seconds among them.
func (r *run) usage(before, after observation) (all []report.Usage) {
	measured := r.measuredShare(before, after)
	host, _ := os.Hostname() // A generator's name is only a label.
	self := Process{Name: host, Role: report.RoleGenerator, PID: os.Getpid()}
	if len(r.CheckRegions) == 1 {
		self.Region = r.CheckRegions[0]
	}
	for i, p := range append(slices.Clone(r.Servers), self) {
		used := after.processes[i].Since(before.processes[i].Time)
		u := report.Usage{
			Name: p.Name, Role: p.Role, PID: p.PID, Region: p.Region, Seconds: measured * used.Total().Seconds(), SystemSeconds: measured * used.System.Seconds(),
			ResidentBytes: after.processes[i].ResidentBytes, DeltaBytes: after.heaps[i].deltaBytes,
		}
		if was, is := before.heaps[i], after.heaps[i]; was.allocatedBytes > 0 && is.allocatedBytes > was.allocatedBytes {
			u.AllocatedBytes, u.Collections = measured*(is.allocatedBytes-was.allocatedBytes), is.collections-was.collections
		}
		all = append(all, u)
	}
	return all
}

func (r *run) measuredShare(before, after observation) float64 {
	return float64(after.at-max(before.at, time.Duration(r.Warmup)*time.Second)) / float64(after.at-before.at)
}

func (r *run) announce(ctx context.Context, at time.Duration) {
	if r.sleepUntil(ctx, at); r.Measuring != nil {
		r.Measuring(at < r.length)
	}
}

// firstObservation is a little before the measured seconds, if the warm-up has their load. Observing takes the generator's cores for tens of milliseconds.
func (r *run) firstObservation() time.Duration {
	warmup := time.Duration(r.Warmup) * time.Second
	if warmup < 2*time.Second || r.Flood > 0 {
		return warmup
	}
	return warmup - time.Second/2
}

// observe returns what the servers did in the measured seconds and in each of their minutes, at their end.
func (r *run) observe(ctx context.Context, nodes, proxies []*target.Node) *report.Measurement {
	out := &report.Measurement{Origin: r.origin, Nodes: map[string]report.Node{}}
	observed := slices.Concat(nodes, proxies)
	r.announce(ctx, r.firstObservation())
	before := r.observeAt(ctx, r.firstObservation(), observed)
	after := before
	for end := time.Duration(r.Warmup)*time.Second + time.Minute; after.at < r.length; end += time.Minute {
		last := after
		after = r.observeAt(ctx, min(end, r.length), observed)
		out.MinuteUsage = append(out.MinuteUsage, r.usage(last, after))
	}
	r.announce(ctx, r.length)
	out.Usage = r.usage(before, after)
	measured := r.measuredShare(before, after)
	host, _ := os.Hostname()
	for i, p := range proxies {
		grown := func(name string) float64 {
			return max(0, after.metrics[len(nodes)+i][name]-before.metrics[len(nodes)+i][name])
		}
		out.Usage = append(out.Usage, report.Usage{Name: host + " " + p.Name, Role: report.RoleProxy, Seconds: measured * grown("process_cpu_seconds_total")})
		out.Gathering.Add(report.Gathering{
			Checks: grown("pemba_proxy_sent_checks_total"), Messages: grown("pemba_proxy_sent_messages_total"),
			Bytes: grown("pemba_proxy_sent_bytes_total"), Resent: grown("pemba_proxy_resent_checks_total") + grown("pemba_proxy_hedged_checks_total"),
		})
	}
	for i, m := range after.metrics[:len(nodes)] {
		if len(m) == 0 || len(before.metrics[i]) == 0 {
			continue
		}
		node := report.Node{
			Rounds:     map[string]float64{},
			Owned:      m[`pemba_resident_relationships{kind="owned"}`],
			OwnedBytes: m[`pemba_resident_bytes{kind="owned"}`],
			Copies:     m[`pemba_resident_relationships{kind="copies"}`],
		}
		for name, n := range m {
			if label, ok := strings.CutPrefix(name, `pemba_checks_total{rounds="`); ok {
				node.Rounds[strings.TrimSuffix(label, `"}`)] = max(0, n-before.metrics[i][name])
			}
		}
		out.Nodes[nodes[i].Name] = node
	}
	return out
}
