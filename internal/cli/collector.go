package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	leastHeadroomBytes = 32 << 20
	// A collection takes a core for about 50 ms, which shows in a busy node's p99 unless it is this rare.
	collectionGap = 30 * time.Second
	// New memory costs more than collections that are leastCollectionGap apart, since its first touch takes a virtual machine up to 10 ms a megabyte.
	leastCollectionGap = 8 * time.Second
	paceInterval       = time.Second
	// A process that nobody is waiting for has quietHeadroomBytes at most, unless it would then collect more than once in paceInterval.
	quietHeadroomBytes = 256 << 20
)

// paceCollector sets how far the heap may grow between collections, until ctx ends: by what the node
// allocates in collectionGap, as far as its budget has room. Go's default of doubling suits neither
// end: a small heap would be collected many times a second, and a large one, which is nearly all
// lists that need no scanning, would waste as much memory as it uses.
//
// Only a busy process needs that much. The garbage of a start would otherwise earn all the room, and keep it resident.
// A busy process whose garbage fits in the touchedBytes that its start has left gets just those, however little it
// allocates, since they cost nothing and make its collections rarer.
func paceCollector(ctx context.Context, budgetBytes, touchedBytes int64, busy func() bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	ticker, collected := time.NewTicker(paceInterval), make(chan struct{}, 1)
	defer ticker.Stop()
	afterEachCollection(ctx, collected)
	var percent, allocated, lately, usually, wanted int64
	for ticked := true; ctx.Err() == nil; {
		metrics.Read(samples)
		live, total := max(int64(samples[0].Value.Uint64()), leastHeadroomBytes), int64(samples[1].Value.Uint64())
		room := min(max(budgetBytes-live, budgetBytes/4), 2<<30)
		if ticked {
			lately, allocated = total-allocated, total
			usually += (min(lately, touchedBytes/4) - usually) / 8
			wanted = max(lately*int64(collectionGap/paceInterval), wanted-wanted/8)
		}
		if !busy() {
			room = min(room, max(quietHeadroomBytes, lately))
			usually = 0
		} else if usually*int64(leastCollectionGap/paceInterval) < touchedBytes {
			room, wanted = min(room, max(touchedBytes, 4*lately)), max(wanted, touchedBytes)
		}
		wanted = min(wanted, room)
		// Setting it stops the world, so small changes are not worth it.
		if want := 100 * max(wanted, live/8, leastHeadroomBytes) / live; want > percent*4/3 || want < percent*2/3 {
			percent = want
			debug.SetGCPercent(int(percent))
		}
		// The setting is a ratio, so when a burst of requests multiplies the live heap it must follow at once.
		select {
		case <-ticker.C:
			ticked = true
		case <-collected:
			ticked = false
		case <-ctx.Done():
		}
	}
}

func alwaysBusy() bool { return true }

func afterEachCollection(ctx context.Context, collected chan<- struct{}) {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		if pause.Wake(collected); ctx.Err() == nil {
			afterEachCollection(ctx, collected)
		}
	}, struct{}{})
}

// limitHeap has the collector keep the whole process under a size, until ctx ends. Merges and imports leave garbage
// in bursts, which a ratio alone would let pass a container's limit. The collector does not see all that the
// process holds: the program's own pages and, in a build with cgo, Pebble's buffers.
func limitHeap(ctx context.Context, maxBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for limit, ok := int64(0), true; ok; ok = pause.For(ctx, paceInterval) {
		metrics.Read(samples)
		unseen := max(residentBytes()-int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()), 0)
		if want := max(maxBytes-unseen, maxBytes/2); max(want-limit, limit-want) > maxBytes/64 {
			limit = want
			debug.SetMemoryLimit(limit)
		}
	}
}

// residentBytes returns the memory that the process holds, or zero on a system that has no /proc.
func residentBytes() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return int64(stat.ResidentMemory())
}
