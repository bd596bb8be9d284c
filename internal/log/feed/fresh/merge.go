package fresh

import (
	"context"
	"sync"
	"time"
)

const (
	// probeGap is the least time between two merged probes. Once all have been answered it is only idleGap, so that
	// a lone asker near the log does not wait for company that is not coming.
	probeGap, idleGap = 2 * time.Millisecond, 500 * time.Microsecond
	// ProbeTimeout is how long a probe is worth waiting for: after it, the proof would have lapsed.
	ProbeTimeout = lease
)

// Merger lets many askers share one probe for the commit index.
//
// An asker joins only a probe that has not been sent. One in flight may have been answered already,
// before a write that was acknowledged before the asker came. Probes overlap instead, so that no
// asker waits for an earlier one to return.
type Merger[T any] struct {
	ctx  context.Context
	send func(context.Context) (T, error)

	mu       sync.Mutex // guards unsent, its due time, and the fields below
	unsent   *sharedProbe[T]
	sentAt   time.Time
	inFlight int
}

// NewMerger returns a merger whose probes are made by a function, and end with a context.
func NewMerger[T any](ctx context.Context, send func(context.Context) (T, error)) *Merger[T] {
	return &Merger[T]{ctx: ctx, send: send}
}

type sharedProbe[T any] struct {
	due      time.Time
	timer    *time.Timer
	answered chan struct{} // closed once answer and err are set
	answer   T
	err      error
}

// Ask returns a commit index that was read after ask was called. The probe may be put off by maxDelay.
func (m *Merger[T]) Ask(ctx context.Context, maxDelay time.Duration) (T, error) {
	p := m.join(maxDelay)
	select {
	case <-p.answered:
		return p.answer, p.err
	case <-ctx.Done():
		var none T
		return none, ctx.Err()
	}
}

func (m *Merger[T]) join(maxDelay time.Duration) *sharedProbe[T] {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, gap := time.Now(), probeGap
	if m.inFlight == 0 {
		gap = idleGap
	}
	wait := max(0, maxDelay, gap-now.Sub(m.sentAt))
	switch due := now.Add(wait); {
	case m.unsent == nil:
		m.unsent = &sharedProbe[T]{due: due, answered: make(chan struct{})}
		m.fireAfter(wait)
	case due.Before(m.unsent.due) && m.unsent.timer.Stop():
		m.unsent.due = due
		m.fireAfter(wait)
	}
	return m.unsent
}

// fireAfter sets no timer that is already due: see pause.For. No later call can be due before such a probe.
func (m *Merger[T]) fireAfter(wait time.Duration) {
	if wait > 0 {
		m.unsent.timer = time.AfterFunc(wait, m.fire)
	} else {
		go m.fire()
	}
}

func (m *Merger[T]) fire() {
	m.mu.Lock()
	p := m.unsent
	m.unsent, m.sentAt = nil, time.Now()
	m.inFlight++
	m.mu.Unlock()

	ctx, cancel := context.WithTimeout(m.ctx, ProbeTimeout)
	defer cancel()
	p.answer, p.err = m.send(ctx)
	m.mu.Lock()
	m.inFlight--
	m.mu.Unlock()
	close(p.answered)
}
