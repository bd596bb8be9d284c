package check

import (
	"context"
	"sync/atomic"
	"time"
)

// WorkMeter sums the time of some checks' long passes, less their waits for peers or the governor.
type WorkMeter struct{ total atomic.Int64 }

type workMeterKey struct{}

// In returns a context whose checks count towards the meter.
func (m *WorkMeter) In(ctx context.Context) context.Context {
	return context.WithValue(ctx, workMeterKey{}, m)
}

// WorkMeterOf returns a context's meter, or nil.
func WorkMeterOf(ctx context.Context) *WorkMeter {
	m, _ := ctx.Value(workMeterKey{}).(*WorkMeter)
	return m
}

// Add counts some work. A nil meter ignores it.
func (m *WorkMeter) Add(work time.Duration) {
	if m != nil {
		m.total.Add(int64(work))
	}
}

// longestStep is hundreds of times what a step should take. One that took longer has been paused,
// or denied its processor, and that is the node's fault.
const longestStep = 25 * time.Millisecond

func (m *WorkMeter) addStep(took time.Duration) { m.Add(min(took, longestStep)) }

// Total returns the work since the last Reset.
func (m *WorkMeter) Total() time.Duration { return time.Duration(m.total.Load()) }

// Reset forgets the work so far.
func (m *WorkMeter) Reset() { m.total.Store(0) }
