package pace

import (
	"context"
	"sync/atomic"
	"time"
)

type healsKey struct{}

// HealWhile marks the upkeep that is done for a context as Healing, whenever heals says so.
// That is asked at every slice, and before each request to a peer, from any goroutine.
func HealWhile(ctx context.Context, heals func() bool) context.Context {
	return context.WithValue(ctx, healsKey{}, heals)
}

// HealIf is HealWhile for an answer that does not change, such as that in a peer's request.
func HealIf(ctx context.Context, heals bool) context.Context {
	return HealWhile(ctx, func() bool { return heals })
}

// Heal marks all the upkeep that is done for a context as Healing.
func Heal(ctx context.Context) context.Context { return HealIf(ctx, true) }

// Heals reports whether the context's upkeep is Healing now.
func Heals(ctx context.Context) bool {
	heals, ok := ctx.Value(healsKey{}).(func() bool)
	return ok && heals()
}

// Upkeep returns a context whose work is paced as the node's own: as Healing while the
// context Heals, and otherwise as Upkeep. It is for one goroutine.
func (g *Governor) Upkeep(ctx context.Context) context.Context {
	j := g.newJob(Owner{}, ctx.Done())
	j.class = func() Class {
		if Heals(ctx) {
			return Healing
		}
		return Upkeep
	}
	return context.WithValue(ctx, contextKey{}, j)
}

// ChangingPacer is Pacer for upkeep whose class is asked after each slice. No such class may be exempt.
func (g *Governor) ChangingPacer(class func() Class) func() {
	j := g.newJob(Owner{}, nil)
	j.class = class
	return j.pacer()
}

// Waiting says that the work of a context from Upkeep waits, as for a peer, until end is called.
// That time is not charged as work.
func Waiting(ctx context.Context) (end func()) {
	j, ok := ctx.Value(contextKey{}).(*job)
	if !ok {
		return func() {}
	}
	began := j.governor.clock()
	return func() { j.resumed.Add(int64(j.governor.clock() - began)) }
}

// Stopwatch times a piece of work without its waits for the governor. A rest that is a multiple
// of the whole time would be longest after the work that has been starved most.
type Stopwatch struct {
	began time.Time
	// waited is the most that one worker has.
	waited atomic.Int64
}

// StartStopwatch begins to time some work.
func StartStopwatch() *Stopwatch { return &Stopwatch{began: time.Now()} }

// Around returns the pacer for one of the workers.
func (s *Stopwatch) Around(pacer func()) func() {
	var waited int64
	return func() {
		began := time.Since(s.began)
		pacer()
		if waited += int64(time.Since(s.began) - began); waited > s.waited.Load() {
			s.waited.Store(waited) // If another's is lost, its next step stores it again.
		}
	}
}

// Worked returns how long the work has taken, less the waits of the worker that has waited most.
func (s *Stopwatch) Worked() time.Duration {
	return time.Since(s.began) - time.Duration(s.waited.Load())
}
