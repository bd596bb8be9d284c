// Package reserve keeps a process on one thread for as long as one is enough.
//
// Whenever a goroutine becomes runnable and one of Go's processors is idle, the runtime wakes a thread for it. That costs
// as much as several checks, and a node hands work from one goroutine to another thousands of times a second. With
// GOMAXPROCS=1 a hand-off is nearly free, but a merge, a slow disk or a costly check then stops everything else.
//
// A Reserve has the first property without the second. It occupies each idle processor with a goroutine that sleeps
// in the kernel, without telling the runtime. The process's event loop then keeps postponing an alarm. If the loop is late,
// for whatever reason, the kernel wakes those goroutines one after another, and each frees its processor by returning.
//
// Invariant: no processor is held unless the alarm is set. So no goroutine has to run for the process to get them all back.
// Only speed depends on what this package assumes of Go's scheduler. journal/one-tick.md has the figures.
package reserve

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// The runtime interrupts each holder 50 times a second. With more than maxProcessors, that costs more than they save.
const maxProcessors = 16

// Reserve holds the processors that a process does not need. It needs a real clock. Its methods may be called concurrently.
type Reserve struct {
	held    atomic.Int32
	holders sync.WaitGroup
	// caughtUp is signalled when behind is cleared.
	behind   atomic.Bool
	caughtUp chan struct{}

	mu sync.Mutex // guards the fields below
	// alarm is nil on a system that has none, and after Close.
	alarm   *alarm
	policy  policy
	samples []metrics.Sample
	naps    naps
}

// Open takes three file descriptors. No processor is held until Rested has been called many times.
func Open() (*Reserve, error) {
	a, err := openAlarm()
	if err != nil {
		return nil, err
	}
	return &Reserve{alarm: a, caughtUp: make(chan struct{}, 1), samples: []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}}, nil
}

// Rested says that the event loop had nothing to do until now.
func (r *Reserve) Rested(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.alarm
	if a == nil || !r.policy.isDue(now) || !r.naps.until.IsZero() {
		return
	}
	processors, held := runtime.GOMAXPROCS(0), int(r.held.Load())
	others := processors - 1 - held
	alone := others <= 0 || (processors <= maxProcessors && r.demand() <= 1)
	hold := r.policy.rested(now, alone) && others > 0
	switch {
	case others < 0: // GOMAXPROCS has been lowered.
		a.ringOnce()
	case hold || held > 0:
		a.set(lateAfter, releaseGap)
	}
	if hold {
		r.hold(others)
	}
}

func (r *Reserve) hold(processors int) {
	for a := r.alarm; processors > 0; processors-- {
		r.held.Add(1)
		r.holders.Go(func() { r.holdUntil(a) })
	}
}

func (r *Reserve) holdUntil(a *alarm) {
	defer r.held.Add(-1)
	for !a.wait() {
		runtime.Gosched() // The runtime may need the processor, to stop the world or to collect garbage.
	}
}

// demand returns how many goroutines are running or ready to, apart from the holders.
func (r *Reserve) demand() int {
	metrics.Read(r.samples)
	return int(r.samples[0].Value.Uint64()+r.samples[1].Value.Uint64()) - int(r.held.Load())
}

// Spare reports whether a processor is free, beside the caller's. If all of those are held, it frees one.
func (r *Reserve) Spare() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.policy.disturbed(time.Now())
	free, held := runtime.GOMAXPROCS(0)-r.demand(), int(r.held.Load())
	if held > 0 && free <= held && r.alarm != nil {
		r.alarm.ringOnce()
	}
	return free > 0
}

// Close frees every processor, and the descriptors.
func (r *Reserve) Close() error {
	r.mu.Lock()
	a := r.alarm
	r.alarm = nil
	r.mu.Unlock()
	if a == nil {
		return nil
	}
	r.holders.Wait() // Nothing postpones the alarm any more.
	return a.close()
}
