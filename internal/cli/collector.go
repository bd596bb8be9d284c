package cli

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	leastHeadroomBytes = 32 << 20
	// A collection takes a core for about 50 ms, which shows in a busy node's p99 unless it is this rare.
	collectionGap = 30 * time.Second
	paceInterval  = time.Second
)

// paceCollector sets how far the heap may grow between collections, until ctx ends: by what the node
// allocates in collectionGap, as far as its budget has room. Go's default of doubling suits neither
// end: a small heap would be collected many times a second, and a large one, which is nearly all
// lists that need no scanning, would waste as much memory as it uses.
func paceCollector(ctx context.Context, budgetBytes int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var percent, allocated, wanted int64
	for ok := true; ok; ok = pause.For(ctx, paceInterval) {
		metrics.Read(samples)
		live, total := max(int64(samples[0].Value.Uint64()), leastHeadroomBytes), int64(samples[1].Value.Uint64())
		room := min(max(budgetBytes-live, budgetBytes/4), 2<<30)
		wanted = min(max((total-allocated)*int64(collectionGap/paceInterval), wanted-wanted/8), room)
		allocated = total
		// Setting it stops the world, so small changes are not worth it.
		if want := 100 * max(wanted, live/8, leastHeadroomBytes) / live; want > percent*4/3 || want < percent*2/3 {
			percent = want
			debug.SetGCPercent(int(percent))
		}
	}
}
