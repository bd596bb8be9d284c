package eval

import (
	"errors"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// conditionSteps is what evaluating one condition counts for.
	conditionSteps = 16
	// stepsPerPause is about 100 µs.
	stepsPerPause = 2048
	// ownWork is enough for a few plain conditions, however much of Effort.Spare other passes have taken.
	ownWork condition.Work = 128
)

// ErrTooLong reports a pass that needed more effort than it was allowed.
var ErrTooLong = errors.New("the pass ran out of steps")

// errMovedOn ends a run whose skeleton is no longer exact. The pass begins again without it.
var errMovedOn = errors.New("the skeleton has moved past the snapshot")

// Effort bounds a pass. A quick one has Spare, and a long one Pause.
type Effort struct {
	// Steps are each about one list or relationship.
	Steps int
	// Spare is work on conditions that passes share. A condition that might need more is not begun.
	Spare *condition.Work
	// Pause is called all through the pass, even inside a condition. It may block, and its error ends the pass.
	Pause func() error
}

// spending is a pass's account of its effort.
type spending struct {
	effort   Effort
	skeleton skeleton.View
	// Once steps are past checkpoint, the pass must pause or end.
	steps, checkpoint int
	own               condition.Work
	// putOff is set once a condition has been left for a long pass.
	putOff bool
	// ended is why the pass cannot go on.
	ended error
}

func (s *spending) begin(effort Effort, view skeleton.View) {
	*s = spending{effort: effort, skeleton: view, checkpoint: min(effort.Steps, stepsPerPause), own: ownWork}
}

func (s *spending) exhausted() bool { return s.steps > s.checkpoint && !s.proceed() }

func (s *spending) proceed() bool {
	s.checkpoint = min(s.steps+stepsPerPause, s.effort.Steps)
	return s.allows(s.steps)
}

// allows pauses, and reports whether the pass may go on after so many steps.
func (s *spending) allows(steps int) bool {
	if s.ended == nil && steps > s.effort.Steps {
		s.ended = ErrTooLong
	}
	return s.pause() == nil
}

func (s *spending) pause() error {
	if s.ended == nil && s.effort.Pause != nil {
		s.ended = s.effort.Pause()
	}
	if s.ended == nil && !s.skeleton.Exact() {
		s.ended = errMovedOn
	}
	if s.ended != nil {
		s.checkpoint = -1
	}
	return s.ended
}

// condition evaluates a relationship's condition. One that is put off does not end the pass, since
// other relationships may settle the answer.
func (p *Pass) condition(payload tuple.Payload) value {
	if p.query.Lenient {
		return yes
	}
	// The pause also ends a run that may have read the payload from a later snapshot, whose schema has other caveats.
	if p.putOff || p.pause() != nil {
		return wanted
	}
	p.steps += conditionSteps
	compiled := p.view.Schema.Caveat(payload.Caveat).Compiled
	var outcome condition.Outcome
	var err error
	if spare := p.effort.Spare; spare != nil {
		budget := p.own + *spare
		outcome, err = compiled.EvalWithin(&budget, payload.Context, p.query.Context)
		*spare = min(*spare, budget)
		p.own = budget - *spare
	} else {
		outcome, err = compiled.EvalPausing(p.pause, payload.Context, p.query.Context)
	}
	switch {
	case p.ended != nil:
		return wanted
	case err != nil && errors.Is(err, condition.ErrCostly):
		p.putOff = true
		return wanted
	case err != nil || len(outcome.Missing) > 0:
		return p.doubt(outcome.Missing, err)
	case outcome.Holds:
		return yes
	}
	return no
}
