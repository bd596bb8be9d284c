package cli

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"quillhouse.example/pemba/internal/pause"
)

const (
	leastHeadroomBytes = 16 << 20
	mostHeadroomBytes  = 256 << 20
)

// paceCollector sets how far the heap may grow between collections, until ctx ends. Go's default
// of doubling suits neither end: a small heap would be collected many times a second, and a large
// one, which is nearly all lists that need no scanning, would waste as much memory as it uses.
func paceCollector(ctx context.Context, budgetBytes int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	percent := 100
	for ok := true; ok; ok = pause.For(ctx, 250*time.Millisecond) {
		metrics.Read(live)
		liveBytes := max(int64(live[0].Value.Uint64()), leastHeadroomBytes)
		headroom := max(min(budgetBytes/4, mostHeadroomBytes), liveBytes/8, leastHeadroomBytes)
		// Setting it stops the world, so small changes are not worth it.
		if want := int(min(100*headroom/liveBytes, 400)); want > percent*5/4 || want < percent*4/5 {
			percent = want
			debug.SetGCPercent(percent)
		}
	}
}
