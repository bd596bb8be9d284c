package check

import (
	"quillhouse.example/pemba/internal/query/eval"
)

const (
	// A check that has taken fewer rounds than this makes a whole pass after each, unless one round cannot fetch all that it wants.
	roundsBeforeAhead = 16
	// listSteps is what fetching a list counts for.
	listSteps = 8
)

// ahead is how a check gets through many rounds. A whole pass begins afresh, so one for each round would cost the square
// of their number. Instead the last is kept, and rounds go on from where it stopped until they have cost as much
// as it did. So the passes cost no more than the rounds, nor the lists that prove needless more than a pass.
type ahead struct {
	// pass is nil if none is kept.
	pass *pass
	// wants are those of the pass that no round has fetched yet.
	wants []eval.Want
	// steps is what may be spent before the next whole pass.
	steps int
}

// keeps reports whether a long pass that wants lists is worth keeping.
func (t *task) keeps(out *eval.Outcome) bool {
	return t.fetches >= roundsBeforeAhead || len(out.Wants) > t.engine.Thresholds.RoundLists
}

// take returns the wants of the next round.
func (a *ahead) take(most int) []eval.Want {
	wants := a.wants[:min(len(a.wants), most)]
	a.wants, a.steps = a.wants[len(wants):], a.steps-len(wants)*listSteps
	return wants
}

// goAhead starts a round from the pass that was kept, or ends the check. It returns false if a whole pass is due instead.
func (t *task) goAhead(effort eval.Effort, u *turn) bool {
	a := &t.ahead
	if a.steps > 0 && len(a.wants) == 0 {
		out := t.evaluate(a.pass, effort)
		if out.Err != nil {
			t.finish(Outcome{Err: out.Err})
			return true
		}
		a.wants, a.steps = out.Wants, a.steps-a.pass.Steps()
	}
	if a.steps <= 0 || len(a.wants) == 0 {
		t.dropAhead()
		return false
	}
	t.ask(a.take(t.engine.Thresholds.RoundLists), u)
	t.await(u)
	return true
}

func (t *task) dropAhead() {
	if t.ahead.pass != nil {
		t.engine.passes.Put(t.ahead.pass)
		t.ahead = ahead{}
	}
}
