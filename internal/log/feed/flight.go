package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
)

// flight is what one link has been sent.
type flight struct {
	// sent holds its proposals from number first on, with nil for each that has been answered.
	sent  []*proposal
	first uint64
	// owedSince is when the link last answered, or began to owe an answer.
	owedSince time.Time
}

func (f *flight) forgetAnswered() {
	done := slices.IndexFunc(f.sent, func(p *proposal) bool { return p != nil })
	if done < 0 {
		done = len(f.sent)
	}
	f.sent, f.first = slices.Delete(f.sent, 0, done), f.first+uint64(done)
}

// settle acts on a voter's answers. Waiters hear of commits after the hold, or sooner if their deadlines are near.
func (l *lane) settle(f *flight, a answers) error {
	var due, held []settlement
	defer func() { tell(due) }()
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if a.hold > 0 {
		held = make([]settlement, 0, len(a.outcomes))
	} else {
		due = make([]settlement, 0, len(a.outcomes))
	}
	var answered delivery
	var err error
	for _, o := range a.outcomes {
		i := o.Number - f.first
		if i >= uint64(len(f.sent)) || f.sent[i] == nil {
			err = fmt.Errorf("the voter answered proposal %d, which awaits no answer", o.Number)
			break
		}
		p := f.sent[i]
		f.sent[i], l.unanswered = nil, l.unanswered-1
		l.door.answer(p)
		answered = delivery{answered.bytes + p.weightBytes, max(answered.revision, o.Revision), p.departure}
		switch {
		case errors.Is(o.Err, voter.ErrGivenUp):
			due = p.settle(due, change.Receipt{}, p.overdue(now))
		case p.sends > 1 && o.Err != nil && !speaksForAllCopies(o.Err):
			due = p.settle(due, change.Receipt{}, voter.ErrGivenUp)
		case o.Err != nil || a.hold == 0:
			due = p.settle(due, o.Receipt, o.Err)
		case p.expiry.Sub(now)/2 < a.hold:
			hurried := p.settle(nil, o.Receipt, nil)
			time.AfterFunc(p.expiry.Sub(now)/2, func() { tell(hurried) })
		default:
			held = p.settle(held, o.Receipt, nil)
		}
		p.recycle()
	}
	if len(held) > 0 {
		time.AfterFunc(a.hold, func() { tell(held) })
	}
	l.client.subscriptions.expect(answered.revision)
	f.owedSince, l.frameGap = now, a.frameGap
	f.forgetAnswered()
	if answered.bytes > 0 {
		l.door.deliver(answered)
	}
	l.openWindow(now)
	if !l.door.empty() {
		l.wakeSender()
	}
	return err
}

// speaksForAllCopies reports whether a rejection also holds for the copies that were sent before. A log that has
// forgotten the id cannot say, and nor can a voter that turned this copy away.
func speaksForAllCopies(rejection error) bool {
	return !errors.Is(rejection, change.ErrTooOld) && !errors.Is(rejection, change.ErrBusy)
}

func (l *lane) newFlight() *flight {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flights = append(l.flights, new(flight))
	return l.flights[len(l.flights)-1]
}

// recall takes back what a link that has ended left unanswered.
func (l *lane) recall(f *flight) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost := slices.DeleteFunc(f.sent, func(p *proposal) bool { return p == nil })
	l.again, l.unanswered, f.sent = append(lost, l.again...), l.unanswered-len(lost), nil
	l.flights = slices.DeleteFunc(l.flights, func(other *flight) bool { return other == f })
	l.wakeSender()
}

// silence returns for how long a link has owed an answer, or false if it owes none.
func (l *lane) silence(f *flight) (time.Duration, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(f.owedSince), len(f.sent) > 0
}
