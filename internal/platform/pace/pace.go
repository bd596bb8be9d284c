// Package pace gives everything but checks the processor time that checks leave.
//
// Go has no priorities, and looks for ready sockets only when a processor has nothing else to run. So other work runs in
// slices, and a slice begins only once a processor has looked and found nothing. A check then waits for one slice at
// most, however many workers there are, and no time goes unused. When checks leave nothing, slices begin anyway, at a least share.
//
// Waiting slices are chosen fairly: half of the time is the node's own upkeep, and keys share the rest equally.
// Each Class of work has a row in one table of rules. One, Healing, has half of the cores even if checks need them.
//
// Writes cannot wait their turn, since a node must follow the log. They are limited at their source instead, by
// how long checks have lately had to queue: see Governor.Cores.
package pace

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// slice is how long work may keep a processor from a check.
	slice = 250 * time.Microsecond
	// A slice that took longer than mostCharged has mostly waited, for a disk, a peer or a client.
	mostCharged = 16 * slice
)

// job is one call, or one piece of upkeep. Several goroutines may work on it.
type job struct {
	governor *Governor
	// owner has the class, unless class is set. That is so for the upkeep of one goroutine.
	owner Owner
	class func() Class
	done  <-chan struct{}
	// began is by the governor's clock.
	began time.Duration
	// resumed is when its latest slice began, and worked is the sum of its slices.
	resumed, worked atomic.Int64
}

func (j *job) currentOwner() Owner {
	if j.class != nil {
		return Owner{Class: j.class()}
	}
	return j.owner
}

type contextKey struct{}

// Context returns a context whose work is paced, and charged to the owner.
func (g *Governor) Context(ctx context.Context, owner Owner) context.Context {
	return context.WithValue(ctx, contextKey{}, g.newJob(owner, ctx.Done()))
}

// Begin is Context for a client's call. It waits for the first slice, if the class must.
func (g *Governor) Begin(ctx context.Context, owner Owner) context.Context {
	ctx = g.Context(ctx, owner)
	if !owner.rule().startsAtOnce {
		Yield(ctx)
	}
	return ctx
}

// OwnerOf returns whom the context's work is charged to, for a peer that does a part of it.
func OwnerOf(ctx context.Context) Owner {
	if j, ok := ctx.Value(contextKey{}).(*job); ok {
		return j.currentOwner()
	}
	return Owner{}
}

// Pacer returns what one goroutine calls between the steps of its work, each of 1 to 100 µs. It may wait, so
// the caller must hold nothing that a check or the log needs. It costs one reading of the clock.
func (g *Governor) Pacer(owner Owner) func() { return g.newJob(owner, nil).pacer() }

// Pacer is Governor.Pacer for the context's owner. It never waits once the context has ended, or if that has no owner.
func Pacer(ctx context.Context) func() {
	if j, ok := ctx.Value(contextKey{}).(*job); ok {
		return j.pacer()
	}
	return func() {}
}

// Step is one call of a Pacer, for work whose steps are few.
func Step(ctx context.Context) { Pacer(ctx)() }

// Yield ends a slice of the context's work, however short. Call it before work that many goroutines may begin at once.
func Yield(ctx context.Context) {
	if j, ok := ctx.Value(contextKey{}).(*job); ok {
		j.next(0)
	}
}

// Enter is Yield for a job that is useless until it is whole. It begins after its owner's others, so that a flood does not
// make them all late. It reports false, at once, if too many have been waiting to begin.
func Enter(ctx context.Context) bool {
	j, ok := ctx.Value(contextKey{}).(*job)
	if !ok {
		return true
	}
	defer func() { j.resumed.Store(int64(j.governor.clock())) }()
	return j.governor.await(j, j.currentOwner(), 0, (*queue).enter)
}

func (g *Governor) newJob(owner Owner, done <-chan struct{}) *job {
	j := &job{governor: g, owner: owner, done: done, began: g.clock()}
	j.resumed.Store(int64(j.began))
	return j
}

// pacer goes on with the job's latest slice, so that many short pieces of work are paced like a long one.
func (j *job) pacer() func() {
	if j.owner.rule().inSpells {
		return new(Spell).Step
	}
	if j.owner.rule().exempt {
		return func() {}
	}
	resumed := time.Duration(j.resumed.Load())
	step := func() {
		if j.class != nil { // It has one goroutine, whose pacers must not each charge for the same time.
			resumed = time.Duration(j.resumed.Load())
		}
		if worked := j.governor.clock() - resumed; worked >= slice {
			resumed = j.next(min(worked, mostCharged))
		}
	}
	if s, ok := j.governor.processors.(Simulated); ok {
		work := s.Stepper()
		return func() { work(); step() }
	}
	return step
}

// next charges for a slice, waits until the next may begin, and returns that time.
func (j *job) next(worked time.Duration) time.Duration {
	owner := j.currentOwner()
	j.worked.Add(int64(worked))
	j.governor.rest(owner.rule(), worked)
	j.governor.await(j, owner, worked, (*queue).resume)
	now := j.governor.clock()
	j.resumed.Store(int64(now))
	return now
}
