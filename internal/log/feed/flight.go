package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// resendBytes of proposals add a second to the pause before they are sent to the same voter again.
const resendBytes = 16 << 20

// flight is what one link has been sent. Its lane's lock guards it.
type flight struct {
	// sent holds its proposals from number first on, with nil for each that has been answered. The first is never nil.
	sent  []*proposal
	first uint64
	// owedSince is when the link last answered, or began to owe an answer.
	owedSince time.Time
}

// answer takes out the proposal with a number, or returns nil if that awaits no answer.
func (f *flight) answer(number uint64) (p *proposal) {
	if i := number - f.first; i < uint64(len(f.sent)) {
		p, f.sent[i] = f.sent[i], nil
	}
	for len(f.sent) > 0 && f.sent[0] == nil {
		f.sent, f.first = f.sent[1:], f.first+1
	}
	return p
}

const prefetchedProposals = 16

// prefetch begins to load the proposals that are likely to be answered next.
func (f *flight) prefetch() {
	burst := make(prefetch.Burst, 0, 5*prefetchedProposals)
	for _, p := range f.sent[:min(len(f.sent), prefetchedProposals)] {
		if p != nil {
			burst = prefetch.AppendWhole(burst, p)
		}
	}
	burst.Start()
}

func (l *lane) newFlight() *flight {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flights = append(l.flights, new(flight))
	return l.flights[len(l.flights)-1]
}

// settle acts on a voter's answers. Waiters hear of commits after the hold, or sooner if their deadlines are near.
func (l *lane) settle(f *flight, a message.Answers) (err error) {
	held := idleCommits.Get().(*commits)
	l.mu.Lock()
	err = l.noteAnswers(f, a, &held.settlements)
	l.unlock()
	if a.Hold > 0 {
		time.AfterFunc(a.Hold, held.tellAndFree)
	} else {
		held.tellAndFree()
	}
	return err
}

// noteAnswers adds to held the commits that can wait for the hold.
func (l *lane) noteAnswers(f *flight, a message.Answers, held *settlements) (err error) {
	now := time.Now()
	var newest tuple.Revision
	for i, o := range a.Outcomes {
		if i%prefetchedProposals == 0 {
			f.prefetch()
		}
		p := f.answer(o.Number)
		if p == nil {
			err = fmt.Errorf("the voter answered proposal %d, which awaits no answer", o.Number)
			break
		}
		l.unanswered.Add(-1)
		if o.Err != nil {
			l.fail(p, o.Err, now)
			continue
		}
		l.door.deliver(p, o.Revision, now)
		newest = max(newest, o.Revision)
		if soon := p.expiry.Sub(now) / 2; soon < a.Hold {
			var hurried settlements
			hurried.add(p, o.Receipt, nil)
			time.AfterFunc(soon, hurried.tell)
		} else {
			held.add(p, o.Receipt, nil)
		}
		p.recycle()
	}
	if newest != 0 {
		l.client.subscriptions.expect(newest)
		l.client.acknowledgedAt.Store(new(now.Add(a.Hold)))
	}
	f.owedSince = now
	l.advance(now)
	return err
}

// fail acts on a voter's error for a proposal.
func (l *lane) fail(p *proposal, err error, now time.Time) {
	switch {
	case !message.Definite(err):
		l.returned = append(l.returned, p)
		if len(l.returned) == 1 {
			time.AfterFunc(resendPause(l.returned), l.retry)
		}
		return
	case errors.Is(err, change.ErrBusy):
		l.door.withhold(p)
	default:
		l.door.deliver(p, 0, now)
	}
	l.due.add(p, change.Receipt{}, p.errRefused(err))
}

func (l *lane) retry() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.resend(l.returned)
	l.returned = nil
}

func resendPause(proposals []*proposal) time.Duration {
	size := 0
	for _, p := range proposals {
		size += len(p.encoded)
	}
	return retryPause + time.Duration(size)*time.Second/resendBytes
}

// recall takes back what a link that has ended left unanswered. It returns how long to wait before trying the same voter.
func (l *lane) recall(f *flight) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost := slices.DeleteFunc(f.sent, func(p *proposal) bool { return p == nil })
	f.sent, l.flights = nil, slices.DeleteFunc(l.flights, func(other *flight) bool { return other == f })
	l.unanswered.Add(-int64(len(lost)))
	l.resend(lost)
	return resendPause(lost)
}

// silence returns for how long a link has owed an answer, or false if it owes none.
func (l *lane) silence(f *flight) (time.Duration, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(f.owedSince), len(f.sent) > 0
}
