package eval

import "errors"

// stall notes that the visit in progress lacks its object's list.
func (p *Pass) stall() {
	if p.current >= 0 && !p.memo.visits[p.current].stalled {
		p.memo.visits[p.current].stalled, p.stalled = true, append(p.stalled, p.current)
	}
}

// Resume goes on from the visits that lacked a list in the last Run or Resume, and returns what it wants next. It
// repeats no other visit, so it follows a chain of lists in time that grows only with its length.
//
// It never has a verdict, and may want lists that the answer does not need. If it wants none, the next Run is due.
func (p *Pass) Resume(view Graph, effort Effort) Outcome {
	defer p.reader.Release()
	view.Skeleton = view.Skeleton.Remaining()
	p.prepare(view, effort, p.usable)
	for _, index := range p.stalled {
		visit := &p.memo.visits[index]
		visit.stalled = false
		if visit.value > yes {
			visit.value, visit.busy = no, true
			p.postponed = append(p.postponed, index)
		}
	}
	p.stalled = p.stalled[:0]
	p.visitPostponed()
	switch {
	case p.ended == nil:
		return Outcome{Verdict: Open, Wants: p.wants}
	case errors.Is(p.ended, errMovedOn), errors.Is(p.ended, ErrTooLong):
		return Outcome{Verdict: Open}
	}
	return Outcome{Verdict: Open, Err: p.ended}
}

// Steps returns the work of the last Run or Resume.
func (p *Pass) Steps() int { return p.steps }
