package cli

import (
	"context"
	"os"
	"runtime"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/cpu"
	"quillhouse.example/pemba/internal/platform/pause"
)

// fitProcessors runs Go on as few processors as the load needs, until ctx ends. With one to spare, each hand-off
// between goroutines wakes a thread, which cost the proxy half as much again.
func fitProcessors(ctx context.Context) {
	// One is added when those in use are this busy, and taken away when the rest would be less than this.
	const addAt, removeBelow, interval = 0.8, 0.65, 250 * time.Millisecond
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	most, used := runtime.GOMAXPROCS(1), 1
	for since, spent := time.Now(), cpu.Self(); pause.For(ctx, interval); since, spent = time.Now(), cpu.Self() {
		switch cores := float64(cpu.Self().Since(spent).Total()) / float64(time.Since(since)); {
		case cores > addAt*float64(used) && used < most:
			used++
		case cores < removeBelow*float64(used-1):
			used--
		}
		runtime.GOMAXPROCS(used)
	}
}
