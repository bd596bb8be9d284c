package check

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	sampleMethod = "check.sample"
	// A sample has up to sampleChecks, and is collected for at most sampleTime.
	sampleChecks  = 256
	sampleTime    = 100 * time.Millisecond
	sampleTimeout = 500 * time.Millisecond
)

// sample is what a node tells one that is starting.
type sample struct {
	// Covers says that the node has been warm, and is busy. If not, there are no Checks.
	Covers bool
	Checks []Request
}

// tap copies the checks that a node starts, while any peer is waiting for some.
type tap struct {
	listeners atomic.Int32
	checks    chan Request
}

// offer leaves out the context, which no list depends on. The names may point into a client's buffer.
func (t *tap) offer(r *Request) {
	own := func(o tuple.Object) tuple.Object {
		return tuple.Object{Type: strings.Clone(o.Type), ID: strings.Clone(o.ID)}
	}
	select {
	case t.checks <- Request{
		Resource: own(r.Resource), Permission: strings.Clone(r.Permission),
		Subject: tuple.Subject{Object: own(r.Subject.Object), Relation: strings.Clone(r.Subject.Relation)},
	}:
	default:
	}
}

// sample returns the next n checks that the node's clients ask.
func (e *Engine) sample(ctx context.Context, n int) (sample, error) {
	s := sample{Covers: e.warmed.Load() && e.ChecksPerSecond() >= e.Thresholds.BusyChecksPerSecond}
	if !s.Covers {
		return s, nil
	}
	ctx, cancel := context.WithTimeout(ctx, sampleTime)
	defer cancel()
	e.tap.listeners.Add(1)
	defer e.tap.listeners.Add(-1)
	for len(s.Checks) < min(n, sampleChecks) && ctx.Err() == nil {
		select {
		case r := <-e.tap.checks:
			s.Checks = append(s.Checks, r)
		case <-ctx.Done():
		}
	}
	return s, nil
}
