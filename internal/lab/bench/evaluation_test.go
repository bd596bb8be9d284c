//go:build linux

package bench_test

import (
	"context"
	cryptorand "crypto/rand"
	"flag"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

var (
	dataDir      = flag.String("data", "", "the data of a stopped `pemba serve` that `pemba bench load` has filled")
	workloadName = flag.String("workload", "quillhouse", "the workload that it holds")
	tupleCount   = flag.Int64("tuples", 20_000_000, "and its size")
	noSubjects   = flag.Bool("no-subjects", false, "keep subjects out of the skeleton")
	mixes        = flag.String("scenarios", "plain", "mixes of traffic to time, such as 'plain deep hot-folder,deep'")
	batchSize    = flag.Int("batch", batch.Size, "checks in each batch")
	evictBytes   = flag.Int("evict", 0, "bytes to read between batches, as other processes would, so that the caches are cold")
	napTime      = flag.Duration("nap", 0, "time to sleep between batches, as a node does between ticks, which changes how the processor prefetches")
	writeRate    = flag.Float64("writes", 0, "ordinary writes a second beside the checks, which leave new documents in the data")
)

// regionRate is the rate of checks at which the scenarios take their shares.
const regionRate = 8e5

// While there are writes, one check in freshShare asks about one of the last second's.
const freshShare = 10

// numberingTime is ample for a node that has its skeleton to number its lists, and to get huge pages.
const numberingTime = 6 * time.Second

// tally is a check.Receiver.
type tally struct{ allowed, failed atomic.Int64 }

func (*tally) Context(int) context.Context { return context.Background() }

func (t *tally) Checked(_ int, o check.Outcome) {
	if o.Err != nil {
		t.failed.Add(1)
	} else if o.Answer == check.Yes {
		t.allowed.Add(1)
	}
}

// BenchmarkEvaluation times checks from their names to their answers, with no network. It counts the
// CPU time of one thread, on the first core that it may use, so two builds can take turns there.
// The second command has the checks come as they do to a node of a busy cluster:
//
//	go test ./internal/lab/bench -run '^$' -bench Evaluation -benchtime 30000x -data DIR -workload mesh
//	go test ./internal/lab/bench -run '^$' -bench Evaluation -benchtime 10000x -data DIR \
//		-scenarios huge-group,hot-folder,deep -batch 150 -evict 300000 -nap 300us -writes 15000
func BenchmarkEvaluation(b *testing.B) {
	if *dataDir == "" {
		b.Skip("it needs -data")
	}
	n := must.Get(node.StartSingle(node.Config{
		Host:     node.Host{FS: vfs.Default, Dir: *dataDir, Logger: slog.Default()},
		Listener: must.Get(net.Listen("tcp", "127.0.0.1:0")), Keys: must.Get(auth.NewKeyring("key", "")),
		MemoryBytes: 4 << 30, Thresholds: check.Thresholds{NoSubjects: *noSubjects},
	}))
	defer n.Close()
	go hugepage.KeepCollapsing(b.Context(), func() bool { return false })
	w := must.Get(workload.New(workload.Spec{Workload: *workloadName, Seed: 1, Tuples: *tupleCount}))
	for s := n.Engine.Stats(); s.Warming || !s.Skeleton.Subjects && !*noSubjects; s = n.Engine.Stats() {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(numberingTime)
	for mix := range strings.FieldsSeq(*mixes) {
		scenarios := slices.DeleteFunc(strings.Split(mix, ","), func(s string) bool { return s == "plain" })
		traffic := must.Get(w.Traffic(scenarios, regionRate))
		b.Run(mix, func(b *testing.B) {
			written := &probes{queries: make([]workload.Query, int(*writeRate)+1)}
			if *writeRate > 0 {
				var writing sync.WaitGroup
				writing.Go(func() { keepWriting(b, n, traffic, written) })
				b.Cleanup(writing.Wait)
			}
			timeChecks(b, n, traffic, written)
		})
	}
}

// probes holds a check for each of the last few writes.
type probes struct {
	mu      sync.Mutex
	queries []workload.Query
	count   uint64
}

func (p *probes) add(queries []workload.Query) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, q := range queries {
		p.queries[p.count%uint64(len(p.queries))] = q
		p.count++
	}
}

// draw returns one of them, or else one of the traffic's.
func (p *probes) draw(traffic *workload.Traffic, draw uint64) workload.Query {
	p.mu.Lock()
	defer p.mu.Unlock()
	if draw%freshShare != 0 || p.count == 0 {
		return traffic.Query(draw)
	}
	return p.queries[rand.Uint64N(min(p.count, uint64(len(p.queries))))]
}

// pinThread keeps the goroutine on a thread of its own, and that on one core, until it ends.
func pinThread(b *testing.B) {
	runtime.LockOSThread()
	var allowed, first unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	for core := 0; err == nil && first.Count() == 0; core++ {
		if allowed.IsSet(core) {
			first.Set(core)
			err = unix.SchedSetaffinity(0, &first)
		}
	}
	if err != nil {
		b.Fatal(err)
	}
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // Linux has that clock.
	return time.Duration(now.Nano())
}

// timeChecks runs one batch in each iteration, and reports the time for each check.
func timeChecks(b *testing.B, n *node.Node, traffic *workload.Traffic, written *probes) {
	const batchesPerSample = 64
	pinThread(b)
	var answers tally
	var samples []time.Duration
	var spent time.Duration
	batch, requests, other := n.Engine.NewBatch(), make([]check.Request, *batchSize), make([]byte, *evictBytes)
	before, draw := n.Engine.Stats(), uint64(n.Replica.Head().Revision)<<32
	for batches := 1; b.Loop(); batches++ {
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		for i := range requests {
			draw++
			requests[i] = requestOf(traffic.World, written.draw(traffic, draw))
		}
		if nap := unix.NsecToTimespec(int64(*napTime)); *napTime > 0 {
			_ = unix.Nanosleep(&nap, nil) // A shorter one will do.
		}
		head, began := n.Engine.Snapshot(n.Replica.Head(), 0), threadTime()
		for i := range requests {
			batch.Start(head, &requests[i], &answers, 0)
		}
		batch.Flush()
		spent += threadTime() - began
		if batches%batchesPerSample == 0 {
			samples, spent = append(samples, spent), 0
		}
	}
	slices.Sort(samples)
	stats, checks := n.Engine.Stats(), float64(b.N*len(requests))
	b.ReportMetric(0, "ns/op")
	if len(samples) > 0 {
		b.ReportMetric(float64(samples[len(samples)/2])/float64(batchesPerSample*len(requests)), "median-ns")
	}
	b.ReportMetric(float64(stats.Batched-before.Batched)/checks, "batched")
	b.ReportMetric(float64(stats.Bidirectional-before.Bidirectional)/checks, "bidirectional")
	b.ReportMetric(float64(answers.allowed.Load())/checks, "allowed")
	b.ReportMetric(float64(stats.Skeleton.Bytes)/float64(*tupleCount), "skeleton-B/tuple")
	b.ReportMetric(float64(stats.Own.ResidentBytes)/float64(*tupleCount), "lists-B/tuple")
	if failed := answers.failed.Load(); failed > 0 {
		b.Errorf("%d checks failed", failed)
	}
}

func requestOf(w *workload.World, q workload.Query) check.Request {
	return check.Request{Resource: w.Name(q.Resource), Permission: w.Permission(q), Subject: tuple.Subject{Object: w.Name(q.Subject)}, Context: w.Contexts()[q.Context]}
}

// keepWriting commits the traffic's writes until the benchmark ends, all that are due in one record. It undoes each a second later.
func keepWriting(b *testing.B, n *node.Node, traffic *workload.Traffic, written *probes) {
	streams, began, draw := traffic.Streams(*writeRate), time.Now(), uint64(n.Replica.Head().Revision)<<32
	made := make([]float64, len(streams))
	var undoings []workload.Edit
	for b.Context().Err() == nil {
		due := max(len(undoings)-int(*writeRate), 0)
		edits := slices.Clone(undoings[:due])
		undoings = undoings[due:]
		for i, s := range streams {
			for ; made[i] < s.PerSecond*time.Since(began).Seconds(); made[i]++ {
				draw++
				edits = append(edits, workload.Edit{Draw: draw, Action: s.Action})
				if s.Undone {
					undoings = append(undoings, workload.Edit{Draw: draw, Action: s.Action, Undo: true})
					made[i]++
				}
			}
		}
		commit(b, n, traffic.World, edits, written)
		time.Sleep(2 * time.Millisecond)
	}
	commit(b, n, traffic.World, undoings, written)
}

func commit(b *testing.B, n *node.Node, w *workload.World, edits []workload.Edit, written *probes) {
	for some := range slices.Chunk(edits, 100) {
		p := change.Proposal{ReadAt: n.Replica.Head().Revision, Body: change.Body{Kind: change.Write}}
		cryptorand.Read(p.ID[:])
		var asked []workload.Query
		last := map[tuple.Key]tuple.Update{}
		for _, e := range some {
			write := w.Write(e)
			asked = append(asked, write.Probe)
			for _, u := range write.Updates {
				t := w.Spell(u.Tuple)
				last[t.Key] = tuple.Update{Tuple: t, Delete: u.Delete}
			}
		}
		p.Updates = slices.Collect(maps.Values(last))
		if _, err := n.Feed.Propose(context.Background(), p); err != nil {
			b.Error(err)
		}
		written.add(asked)
	}
}
