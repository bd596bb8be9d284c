package check

import (
	"sync"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/query/subproblem"
)

const (
	// maxWants bounds the requests of a check's first round. Each pass begins afresh, so the bound doubles with each
	// round that reaches it, up to mostDoublings times.
	maxWants      = 1 << 13
	mostDoublings = 3
	// A check that has more than plainWants in one round is costly from then on. It also asks for lists in place of
	// subproblems, since so many results would mostly repeat each other, at the owners' cost.
	plainWants = 48
	// spareWork is what the conditions of a turn's quick passes share: under half a millisecond.
	spareWork condition.Work = 4096
)

// turn is one goroutine's work on some checks. Their requests go out together at its end.
type turn struct {
	engine   *Engine
	spare    condition.Work
	requests []fetch.Request
	solving  subproblem.Scratch
	decider  decider
}

var turns = sync.Pool{New: func() any { return new(turn) }}

func (e *Engine) beginTurn() *turn {
	u := turns.Get().(*turn)
	u.engine, u.spare = e, spareWork
	return u
}

func (u *turn) end() {
	u.engine.fetcher.Start(u.requests)
	clear(u.requests)
	u.engine, u.requests = nil, u.requests[:0]
	if cap(u.requests) <= maxWants {
		turns.Put(u)
	}
}

// round is a task's wait for what a pass wanted.
type round struct {
	mu      sync.Mutex // Guards the rest, and the task's fetched and charge, while anything is awaited.
	awaited int
	// trips is the most round trips that one of the answers took.
	trips int
	err   error
}

// gather gives a task the results that the node has at hand, and adds requests for its other wants to the turn.
// It reports whether there are any.
func (t *task) gather(u *turn, wants []eval.Want) bool {
	if most := maxWants << t.doublings; len(wants) > most {
		wants, t.doublings = wants[:most], min(t.doublings+1, mostDoublings)
	}
	t.fansOut = t.fansOut || len(wants) > plainWants
	t.costly = t.costly || t.fansOut || wants[0].Widening > 0
	if t.fansOut {
		t.ahead.afterPass(wants)
	}
	before := len(u.requests)
	for i := range wants {
		w := &wants[i]
		if t.fansOut {
			w.Relation = nil
		}
		switch {
		case w.Relation != nil && t.solve(subproblem.Set{ID: w.ID, Relation: w.Relation}, u):
		case w.Widening > 0 && t.widenFromMemory(&w.Name):
		default:
			u.requests = append(u.requests, fetch.Request{Name: w.Name, Relation: w.Relation, View: t.view, Costly: t.costly, Waiter: t})
		}
	}
	t.round.awaited = len(u.requests) - before
	return t.round.awaited > 0
}

// solve gives the task a result from the cache or the node's own halo, and reports whether it could.
func (t *task) solve(set subproblem.Set, u *turn) bool {
	e := t.engine
	if r, ok := e.solver.Cached(set, t.view.Snapshot); ok {
		e.cachedResults.Add(1)
		t.addResult(&r, Solved{Cached: true})
		return true
	}
	if _, _, ok := e.halo.Get(set.ID, t.view.Revision); !ok {
		return false
	}
	r, ok := e.solver.Solve(set, &t.view, &u.solving)
	if ok {
		e.localResults.Add(1)
		t.addResult(&r, Solved{})
	}
	return ok
}

func (t *task) addResult(r *subproblem.Result, how Solved) {
	if t.afford(len(r.Body)) {
		t.fetched.AddResult(r, t.view.Plan)
	}
	if t.request.Traced {
		how.Set, how.From, how.Through = r.Set, r.From, max(r.Through, t.view.Revision)
		t.solved = append(t.solved, how)
	}
}

// afford charges for something that the task is to hold, and reports whether it may.
func (t *task) afford(sizeBytes int) bool {
	if t.round.err == nil {
		t.round.err = t.charge.add(t.lane, sizeBytes)
	}
	return t.round.err == nil
}

// Arrived implements fetch.Waiter. An answer that another check asked for, and that cannot be brought to this one's
// revision, is simply wanted again.
func (t *task) Arrived(a *fetch.Arrival) bool {
	r := &t.round
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case a.Err != nil:
		r.err = a.Err
	case a.Result.Body != nil:
		if t.engine.solver.Holds(&a.Result, t.view.Snapshot) {
			t.addResult(&a.Result, Solved{Peer: a.Peer})
		}
	default:
		reading, err := t.view.Advance(a.Reading)
		switch {
		case err != nil || !t.afford(len(reading.List)):
		case a.Widening > 0:
			t.widenFromArrival(reading, a.Widening)
		default:
			t.fetched.Add(reading.Key, reading.List)
		}
	}
	r.awaited, r.trips = r.awaited-1, max(r.trips, a.Rounds)
	if r.awaited == 0 {
		t.rounds, r.trips = t.rounds+r.trips, 0
	}
	return r.awaited == 0
}
