package check

import (
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// A round of more than plainWants lists is costly, so that its reads give way to those of other checks.
	plainWants = 48
	// A check with more than mostSubproblems at once asks for lists instead, as does one with many that come from a large
	// result. So many results would mostly repeat each other, at the owners' cost.
	mostSubproblems = 256
	// keptRequests bounds the room that an idle turn holds.
	keptRequests = 1 << 10
	// A check joins no standing queue that is longer than longestQueue, or than would let it make
	// roundsInTime rounds by its deadline. That allows for an error in the estimate too.
	longestQueue, roundsInTime = time.Second, 2
)

// turn is one goroutine's work on some checks. Their requests go out together at its end, so no round ends before that.
type turn struct {
	// spare is what is left for the checks' conditions, in their batch and in their quick passes.
	spare    condition.Work
	requests []fetch.Request
	searches []homeSearch
}

func (e *Engine) endTurn(u *turn) {
	for _, s := range u.searches {
		go s.run()
	}
	u.searches = nil
	e.fetcher.Start(u.requests)
	clear(u.requests)
	u.requests = u.requests[:0]
	if cap(u.requests) > keptRequests {
		u.requests = nil
	}
}

// localFirst returns only the wants that the node's own disk can meet, if those may lead to subproblems. Reading them
// takes far less than a round, and the next pass can then ask peers for everything at once.
func (t *task) localFirst(wants []eval.Want) []eval.Want {
	if !t.engine.halo.IsInUse() || len(wants) > plainWants || t.fetches >= roundsBeforeAhead {
		return wants
	}
	routes := t.engine.Replica.Routes()
	isLocal := func(w eval.Want) bool { return w.Side == list.Resource && routes.Serves(w.ID.Slot()) }
	if !slices.ContainsFunc(wants, isLocal) {
		return wants
	}
	return slices.DeleteFunc(wants, func(w eval.Want) bool { return !isLocal(w) })
}

// ask adds a round's requests to the turn. Await must follow.
func (t *task) ask(wants []eval.Want, u *turn) {
	t.fetches++
	t.awaited, t.trips = 0, 0
	t.noteLong(false)
	isMany := len(wants) > plainWants
	t.fansOut = t.fansOut || len(wants) > mostSubproblems || (isMany && t.resultBytes > subproblem.DefaultMaxBytes/2)
	within := t.roundLimit()
	var held list.List
	if t.referrals != nil && !t.fansOut {
		var ok bool
		held, ok = t.heldList()
		t.fansOut = !ok
	}
	for i := range wants {
		w, isWide := wants[i], wants[i].Widening > 0
		if t.fansOut {
			w.Relation = nil
		}
		set := subproblem.Set{ID: w.ID, Relation: w.Relation}
		switch home, isReferred := t.referrals[set]; {
		case isReferred:
			t.awaited++
			u.searches = append(u.searches, homeSearch{t, set, home, held})
		case isWide && t.widenFromMemory(&w.Name):
		case w.Relation != nil && t.recallResult(set):
		default:
			t.awaited++
			isOneOfMany := isMany && w.Side != list.Subject // Every check reads its subject's list.
			u.requests = append(u.requests, fetch.Request{Name: w.Name, Relation: w.Relation, View: t.view, Costly: isWide || isOneOfMany, Within: within, Waiter: t})
		}
	}
}

// roundLimit returns the longest queue that is worth joining, or zero for any. Checks in bulk and
// those of lookups are as many as their callers allow, so they only slow those down.
func (t *task) roundLimit() time.Duration {
	if !t.single || t.request.Client == "" || !t.engine.fetcher.HasBacklog() {
		return 0
	}
	if deadline, ok := t.context().Deadline(); ok {
		return min(max(time.Until(deadline)/roundsInTime, 1), longestQueue)
	}
	return longestQueue
}

// recallResult gives the task a result that the node has kept, and reports whether there was one.
func (t *task) recallResult(set subproblem.Set) bool {
	r, ok := t.engine.solver.Cached(set, t.view.Snapshot)
	if ok {
		t.addResult(&r)
	}
	return ok
}

func (t *task) addResult(r *subproblem.Result) {
	if t.afford(r.Body) {
		t.fetched.AddResult(r, t.view.Plan)
		t.resultBytes += len(r.Body)
	}
}

// await leaves the task to whoever ends its round, unless that needed no request.
func (t *task) await(u *turn) {
	if t.awaited == 0 {
		t.run(u)
	}
}

// Arrived implements fetch.Waiter.
func (t *task) Arrived(a *fetch.Arrival) bool { return t.arrived(a.Trips, func() { t.take(a) }) }

// arrived takes one answer, and reports whether that has ended the round.
func (t *task) arrived(trips int, take func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	take()
	t.trips = max(t.trips, trips)
	t.awaited--
	if t.awaited == 0 {
		t.rounds += t.trips
	}
	return t.awaited == 0
}

// take keeps what has arrived. What another check asked for, and cannot be brought to this one's revision, is simply wanted again.
func (t *task) take(a *fetch.Arrival) {
	if a.Err != nil {
		t.roundErr = a.Err
		return
	}
	if a.Referred {
		t.refer(a)
		return
	}
	if a.Result.Body != nil {
		if t.engine.solver.Holds(&a.Result, t.view.Snapshot) {
			t.addResult(&a.Result)
		}
		return
	}
	if a.Long && a.HasManyWaiters && a.Widening == 0 {
		t.takeShared(a)
		return
	}
	switch r, err := t.view.Advance(a.Reading); {
	case err != nil:
	case a.Widening > 0:
		t.widen(r, a.Widening)
	case !t.afford(r.List):
	case a.Long:
		t.fetched.Share(r.Key, r.List)
	default:
		t.fetched.Add(r.Key, r.List)
	}
}

func (t *task) takeShared(a *fetch.Arrival) {
	if t.roundErr != nil {
		return
	}
	switch s, err := a.Share(&t.view, t.lane.grant); {
	case errors.Is(err, resident.ErrBehind):
	case err != nil:
		t.roundErr, t.charge.refused = err, true
	default:
		t.charge.shared = append(t.charge.shared, s)
		t.fetched.Share(s.Key, s.List)
	}
}

// afford charges for a list that the task is to hold, and reports whether it may.
func (t *task) afford(l list.List) bool { return t.affordBytes(len(l)) }

func (t *task) affordBytes(sizeBytes int) bool {
	if t.roundErr == nil {
		t.roundErr = t.charge.add(t.lane, sizeBytes)
	}
	return t.roundErr == nil
}
