// Package threads runs a process on one of Go's processors while it has little to do.
//
// Whenever a goroutine becomes runnable and a processor is idle, the runtime wakes a thread for it. A voter passes each
// message through three or four goroutines, and those wake-ups cost more than the message. Package reserve does this
// job for a node, whose checks cannot wait the tens of milliseconds that this one takes to notice more work.
package threads

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	lookInterval = 50 * time.Millisecond
	// A process needs all its processors if it has used busyShare of one since the last look, or if a look is late by lateAfter.
	busyShare = 0.7
	lateAfter = 25 * time.Millisecond
	// It keeps them for calmTime after that.
	calmTime = 500 * time.Millisecond
)

// Economize sets GOMAXPROCS to one or to its present value, as the process needs, until the context ends.
func Economize(ctx context.Context) {
	all := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(all)
	for d := newDemand(time.Now(), cpuTime()); all > 1 && pause.For(ctx, lookInterval); {
		if d.needsAll(time.Now(), cpuTime()) {
			runtime.GOMAXPROCS(all)
		} else {
			runtime.GOMAXPROCS(1)
		}
	}
}

// demand follows how busy a process is. It does no I/O.
type demand struct {
	lookedAt, busyAt time.Time
	used             time.Duration
}

func newDemand(now time.Time, used time.Duration) *demand {
	return &demand{lookedAt: now, busyAt: now, used: used}
}

// needsAll takes a look, at which the process has used so much CPU time since its start.
func (d *demand) needsAll(now time.Time, used time.Duration) bool {
	elapsed := now.Sub(d.lookedAt)
	if elapsed >= lookInterval+lateAfter || float64(used-d.used) >= busyShare*float64(elapsed) {
		d.busyAt = now
	}
	d.lookedAt, d.used = now, used
	return now.Sub(d.busyAt) < calmTime
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
