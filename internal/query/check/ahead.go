package check

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/fetch"
)

// readAhead is how a check that fans out goes through many levels. Each pass begins afresh, so one for each level would
// cost the square of their number. Instead the lists that come lead straight to the next, and a pass is made only when
// they have doubled. So the passes together cost twice the last, and at most half of the lists were not needed.
type readAhead struct {
	// asked holds the last round's wants, and sought every object that there has been one for.
	asked  []eval.Want
	sought map[ident.ID]struct{}
	// passAt is the number of those at which the next pass is due.
	passAt int
}

// afterPass notes a pass's wants.
func (a *readAhead) afterPass(wants []eval.Want) {
	if a.sought == nil {
		a.sought = map[ident.ID]struct{}{}
	}
	a.asked = a.asked[:0]
	for _, w := range wants {
		if w.Relation != nil {
			a.asked, a.sought[w.ID] = append(a.asked, w), struct{}{}
		}
	}
	a.passAt = 2 * len(a.sought)
}

// goAhead begins a round for the lists that the last round's lead to, and reports whether it has.
func (t *task) goAhead(u *turn) bool {
	a := &t.ahead
	if len(a.sought) >= a.passAt || t.round.err != nil || t.overdue(t.engine.clock()) != nil {
		return false
	}
	shapes, last := t.engine.solver.Shapes(t.view.Snapshot), a.asked
	a.asked = nil
	for _, w := range last {
		l, _ := t.fetched.Get(w.ID)
		for set := range shapes.Onward(w.Relation, l, &t.skeleton) {
			if len(a.asked) == maxWants {
				break
			}
			_, sought := a.sought[set.ID]
			if _, fetched := t.fetched.Get(set.ID); !sought && !fetched {
				a.asked, a.sought[set.ID] = append(a.asked, eval.Want{Name: set.List(), Relation: set.Relation}), struct{}{}
			}
		}
	}
	for _, w := range a.asked {
		u.requests = append(u.requests, fetch.Request{Name: w.Name, View: t.view, Once: true, Costly: true, Waiter: t})
	}
	t.round.awaited = len(a.asked)
	t.engine.readAhead.Add(uint64(len(a.asked)))
	return t.round.awaited > 0
}
