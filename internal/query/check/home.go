package check

import (
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/query/fetch"
	"quillhouse.example/pemba/internal/query/home"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/store"
)

// homeSearch is a task's request of the home that an owner has referred it to.
type homeSearch struct {
	task *task
	set  subproblem.Set
	home ident.Slot
	held list.List
}

// refer notes where a set is to be searched, if the next pass still wants it. Another cell may have homes where this one needs
// none, and a search here would make this one give up its halos for good. The check then goes on by lists.
func (t *task) refer(a *fetch.Arrival) {
	set := a.Result.Set
	if !a.ByOwnCell && !slices.Contains(t.engine.homes.State().Tangled, set.Relation.Type.Name) {
		t.fansOut = true
		return
	}
	if t.affordBytes(waitingBytes) { // The search may have to wait for its turn.
		if t.referrals == nil {
			t.referrals = map[subproblem.Set]ident.Slot{}
		}
		t.referrals[set] = a.Home
	}
}

// heldList returns the subject's list, if a home can search with that.
func (t *task) heldList() (list.List, bool) {
	q := &t.query
	if q.SubjectRelation != nil || !q.SubjectType.Holds {
		return nil, q.SubjectRelation == nil
	}
	name := list.Name{Side: list.Subject, Type: q.SubjectType, ID: q.Subject}
	held, ok := t.fetched.Get(name.Key())
	if !ok {
		r, found := t.view.Find(&name, new(store.Scratch))
		held, ok = r.List, found
	}
	held = q.Assumed.SubjectList(q.Subject, held)
	return held, ok && len(held) <= home.MaxHeldBytes && !held.HasOverflowed()
}

// run has the task go on by lists if the home declines.
func (s homeSearch) run() {
	t, e := s.task, s.task.engine
	result, err := e.homes.Search(e.ctx, s.home, s.set, t.view.Snapshot, s.held, t.request.Client)
	isLast := t.arrived(1, func() {
		switch {
		case err != nil:
			t.roundErr, t.charge.refused = err, t.charge.refused || errors.Is(err, home.ErrCrowded)
		case result.Body == nil:
			t.fansOut = true
		default:
			t.addResult(&result)
		}
	})
	if isLast {
		e.runAll([]fetch.Waiter{t})
	}
}
