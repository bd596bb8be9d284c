package store

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

var (
	heavyWorkload = flag.String("workload", "quillhouse", "the workload of BenchmarkHeavyWrites")
	heavyTuples   = flag.Int64("tuples", 4_000_000, "its size")
	heavyShare    = flag.Int("share", 1, "it has a store that owns one of so many parts")
)

// meter adds up what the process spends in some calls.
type meter struct {
	cpu       time.Duration
	allocated uint64
}

func spent() meter {
	var usage syscall.Rusage
	var memory runtime.MemStats
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	runtime.ReadMemStats(&memory)
	return meter{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), memory.TotalAlloc}
}

func (m *meter) add(call func()) {
	before := spent()
	call()
	after := spent()
	m.cpu, m.allocated = m.cpu+after.cpu-before.cpu, m.allocated+after.allocated-before.allocated
}

// writer makes the workload's writes. Like the load generator, it undoes each edit some time later.
type writer struct {
	world   *workload.World
	actions []workload.Stream
	undo    []workload.Edit
}

const writesPerSecond = 20_000

func (w *writer) second(after tuple.Revision) (records []change.Record) {
	var edits []workload.Edit
	for _, stream := range w.actions {
		for range int(stream.PerSecond) {
			edit := workload.Edit{Draw: rand.Uint64(), Action: stream.Action}
			if stream.Undone && len(w.undo) > 5*writesPerSecond {
				edit, w.undo = w.undo[0], w.undo[1:]
			} else if stream.Undone {
				w.undo = append(w.undo, workload.Edit{Draw: edit.Draw, Action: edit.Action, Undo: true})
			}
			edits = append(edits, edit)
		}
	}
	rand.Shuffle(len(edits), func(i, j int) { edits[i], edits[j] = edits[j], edits[i] })
	for i, edit := range edits {
		record := change.Record{Revision: after + tuple.Revision(i+1), Time: 1, Body: change.Body{Kind: change.Write}}
		for _, u := range w.world.Write(edit).Updates {
			record.Updates = append(record.Updates, tuple.Update{Tuple: w.world.Spell(u.Tuple), Delete: u.Delete})
		}
		records = append(records, record)
	}
	return records
}

// sizesOf measures the parts of a store that writes add to. For the delta's files that is all that has been appended.
func sizesOf(s *Store) map[string]int64 {
	v := s.Layers()
	_, _, end := s.files.Span()
	sizes := map[string]int64{"delta": end, "lists": int64(v.Memory().ListBytes)}
	for _, l := range v.all {
		sizes["segments"] += l.segment.SizeBytes * int64(l.Slots.Len()) / int64(l.SlotCount)
	}
	for _, l := range v.history {
		sizes["history"] += l.segment.SizeBytes * int64(l.Slots.Len()) / int64(l.SlotCount)
	}
	return sizes
}

// BenchmarkHeavyWrites gives a store on a real disk a second's writes in each iteration, and does the merges that they
// make necessary. It reports the CPU time and the allocation of each write. The delta has what it would have in a
// node with 40 B of memory for each tuple.
func BenchmarkHeavyWrites(b *testing.B) {
	world := must.Get(workload.New(workload.Spec{Workload: *heavyWorkload, Seed: 1, Tuples: *heavyTuples}))
	var owned ident.SlotSet
	for slot := 0; slot < ident.Slots; slot += *heavyShare {
		owned.Add(ident.Slot(slot))
	}
	s := must.Get(Open(Config{FS: vfs.Default, Dir: b.TempDir(), ListBytes: 1 << 40, DeltaBytes: int(*heavyTuples) * 5 / *heavyShare}))
	defer s.Close()
	must.Do(s.Reset(change.Checkpoint{Revision: 2, Time: 1, Cluster: *testCluster, SchemaRevision: 2, SchemaText: world.Schema()}))
	s.Hold(owned, ident.SlotSet{})
	for part := range 8 {
		var tuples []tuple.Tuple
		for t := range world.Part("", part, 8) {
			tuples = append(tuples, world.Spell(t))
		}
		must.Do(stage(b, s, Partition{ID: ImportID{byte(part)}, Slots: owned, Expires: 1 << 40}, tuples))
		applyOne(s, change.Body{Kind: change.Import, Data: ImportID{byte(part)}.RecordData()})
	}
	for shard := range shards {
		must.Do(s.merger.mergeBase(b.Context(), slotsOfShard(shard).Intersect(owned), func() {}))
	}
	loadedBytes := must.Get(s.Usage()).StoreBytes
	for _, l := range s.Layers().all {
		for _, t := range l.segment.Tables {
			t.Unload()
		}
	}
	var loading meter
	loading.add(func() { must.Do(s.balance(b.Context(), overdue)) })
	w := writer{world: world, actions: must.Get(world.Traffic(nil, 1)).Streams(writesPerSecond)}
	var meters [3]meter
	second := func() {
		records := w.second(s.Applied())
		for some := range slices.Chunk(records, 2000) {
			meters[0].add(func() {
				for batch := range slices.Chunk(some, 40) {
					must.Get(s.Follow(batch))
				}
			})
			meters[1].add(func() {
				for batch := range slices.Chunk(some, 200) {
					must.Do(s.Apply(batch))
				}
			})
		}
		if s.Applied()/writesPerSecond%2 == 0 {
			meters[1].add(func() { must.Get(s.Sync()) })
		}
		meters[2].add(func() {
			for must.Get(s.merger.mergeOnce(b.Context(), false)) != unneeded {
				must.Do(s.merger.joinAll(b.Context(), func() {}))
			}
		})
	}
	for len(s.Layers().history) < shards/2 && s.Applied() < 100*writesPerSecond {
		second()
	}
	first, before := s.Applied(), sizesOf(s)
	meters = [3]meter{}
	for b.Loop() {
		second()
	}
	writes, tuples := float64(s.Applied()-first), float64(*heavyTuples)/float64(*heavyShare)
	for i, step := range []string{"follow", "save", "merge"} {
		b.ReportMetric(float64(meters[i].cpu)/writes, step+"-ns")
		b.ReportMetric(float64(meters[i].allocated)/writes, step+"-B")
	}
	for part, sizeBytes := range sizesOf(s) {
		b.ReportMetric(float64(sizeBytes-before[part])/writes, part+"-growth-B")
	}
	b.ReportMetric(float64(loadedBytes)/tuples, "disk-B/tuple")
	b.ReportMetric(float64(loading.cpu)/tuples, "load-ns/tuple")
	b.ReportMetric(0, "ns/op")
}
