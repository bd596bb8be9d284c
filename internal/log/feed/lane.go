package feed

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// With gatherProposals lately sent or unanswered, more are sure to follow, so a gap is left between frames.
	gatherProposals = 12
	// A frame costs the node and its voter as much as ten writes. The gap is a tripShare of a standing probe's time, within these bounds.
	tripShare                         = 10
	shortestFrameGap, longestFrameGap = 4 * time.Millisecond, 16 * time.Millisecond
	// If a gap gathers nothing, because every writer is waiting for its answer, frames leave at once for eagerTime.
	eagerTime = 100 * time.Millisecond
	// applyPoll is how often a lane whose window is full looks at how far the node has applied the log.
	applyPoll = 5 * time.Millisecond
	// A node with busyProposals unanswered is slow to send them again.
	busyProposals = 32
)

// lane carries a node's proposals of one voter.Lane, with no goroutine, context or timer for each.
//
// A proposal is in one place at a time. It waits at the door, is then ready for the next frame, and is then in the
// flight of one link. It is sent again only if that link ends (see link.go), or its voter says that it cannot serve.
// So however slow the log is, it has at most one window of a lane to work on.
type lane struct {
	client *Client
	// wake has a signal when the sender may have something to send.
	wake    chan struct{}
	standby standby
	// unanswered counts the proposals in flights.
	unanswered atomic.Int64

	mu    sync.Mutex // guards the rest, and the proposals
	door  door
	ready []*proposal
	// flights has one for each link. All but the last only wait for their answers.
	flights []*flight
	// returned holds what a voter could not take. It is ready again after a pause.
	returned []*proposal
	// due is told when the lock is released.
	due             settlements
	polling, closed bool
	// arrivedAt and sentAt are the times of the last proposal and the last frame, which had frameSize proposals.
	arrivedAt, sentAt time.Time
	frameSize         int
	eagerUntil        time.Time
}

func newLane(c *Client, kind voter.Lane) *lane {
	return &lane{client: c, wake: make(chan struct{}, 1), door: newDoor(kind)}
}

// hasWrites reports whether a small proposal is unanswered, which may need a hedge.
func (c *Client) hasWrites() bool { return c.lanes[voter.Small].unanswered.Load() > 0 }

func (c *Client) busy() bool {
	var unanswered int64
	for _, l := range c.lanes {
		unanswered += l.unanswered.Load()
	}
	return unanswered >= busyProposals
}

// unlock releases the lock, and tells the waiters whose outcomes are due.
func (l *lane) unlock() {
	due := l.due
	l.due = nil
	l.mu.Unlock()
	due.tell()
}

// submit tells no waiter, since its caller may hold a lock that one needs.
func (l *lane) submit(p *proposal) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.closed:
		return errStopping()
	case !l.door.enter(p):
		return change.ErrBusy
	}
	l.arrivedAt = p.arrivedAt
	l.admit(p.arrivedAt)
	if len(l.due) > 0 {
		go l.due.tell()
		l.due = nil
	}
	return nil
}

// admit makes ready all that the door lets through.
func (l *lane) admit(now time.Time) {
	for p := l.door.next(now); p != nil; p = l.door.next(now) {
		if p.waitedTooLong(now) {
			l.drop(p, now)
			continue
		}
		l.ready = append(l.ready, p)
		if len(l.ready) == 1 {
			pause.Wake(l.wake)
		}
	}
	if !l.door.empty() && !l.polling {
		l.polling = true
		time.AfterFunc(applyPoll, l.poll)
	}
}

func (l *lane) poll() {
	l.mu.Lock()
	defer l.unlock()
	l.polling = false
	l.advance(time.Now())
}

func (l *lane) advance(now time.Time) {
	l.door.advance(l.client.progress(), now)
	l.admit(now)
}

// drop ends a proposal that is under way, but in no flight.
func (l *lane) drop(p *proposal, now time.Time) {
	if p.sent {
		l.door.withhold(p)
	} else {
		l.door.release(p)
	}
	l.due.giveUp(p, now)
}

// resend puts proposals before those that are ready.
func (l *lane) resend(proposals []*proposal) {
	l.ready = append(proposals, l.ready...)
	pause.Wake(l.wake)
}

// awaitReady waits until there is something to send, and reports whether the context outlived that.
func (l *lane) awaitReady(ctx context.Context) bool {
	for ctx.Err() == nil {
		l.mu.Lock()
		ready := len(l.ready) > 0
		l.mu.Unlock()
		if ready {
			return true
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
		}
	}
	return false
}

// gather leaves a gap after the last frame, if more proposals are likely to come in it.
func (l *lane) gather() {
	l.mu.Lock()
	busy := max(l.frameSize, int(l.unanswered.Load())) >= gatherProposals && l.sentAt.After(l.eagerUntil)
	gap := min(max(l.door.leastTrip/tripShare, shortestFrameGap), longestFrameGap)
	left := gap - time.Since(l.sentAt)
	l.mu.Unlock()
	if !busy || left <= 0 {
		return
	}
	time.Sleep(left)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unanswered.Load() == 0 && time.Since(l.arrivedAt) > gap/2 {
		l.eagerUntil = time.Now().Add(eagerTime)
	}
}

// take moves a frame of ready proposals to a flight, and appends them to a slice. It drops what is no longer wanted.
func (l *lane) take(f *flight, frame []*proposal) []*proposal {
	l.mu.Lock()
	defer l.unlock()
	now, taken := time.Now(), 0
	var ids idSource
	for size := 0; size < message.BatchBytes && taken < len(l.ready); taken++ {
		p := l.ready[taken]
		if !p.wanted(now) {
			l.drop(p, now)
			continue
		}
		ids.assign(p)
		p.updateLease()
		p.sent, p.copied = true, p.sent
		frame, size = append(frame, p), size+p.weightBytes
	}
	l.ready = slices.Delete(l.ready, 0, taken)
	if len(f.sent) == 0 {
		f.owedSince = now
	}
	f.sent = append(f.sent, frame...)
	l.unanswered.Add(int64(len(frame)))
	if len(l.ready) == 0 { // No gap follows a full frame.
		l.sentAt, l.frameSize = now, len(frame)
	}
	return frame
}

func (l *lane) noteTrip(trip time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.door.noteTrip(trip)
}

// tend ends the proposals that are no longer wanted. Those that the log has been sent keep their room until it answers.
func (l *lane) tend() {
	l.mu.Lock()
	defer l.unlock()
	now := time.Now()
	mustLeave := func(p *proposal) bool { return p.waitedTooLong(now) || l.door.sheds(p, now) }
	l.sweep(now, func(p *proposal) {
		if p.sent && now.Sub(p.admittedAt) < leastTripTime && now.Before(p.expiry) {
			return // Its answer is not late yet. Asking the waiters of thousands like it took milliseconds.
		}
		waiting := p.admittedAt.IsZero()
		refused := waiting && mustLeave(p)
		if refused || (!p.wanted(now) && !p.awaitsVerdict(now)) {
			l.due.giveUp(p, now)
		}
	})
	l.advance(now)
}

// close ends every proposal, and refuses any more.
func (l *lane) close() {
	l.standby.set("", nil)
	l.mu.Lock()
	defer l.unlock()
	l.closed = true
	l.sweep(time.Now(), func(p *proposal) { l.due.add(p, change.Receipt{}, errStopping()) })
}

// sweep shows every proposal to a function that may settle it, and forgets those that are settled and in no flight.
func (l *lane) sweep(now time.Time, visit func(*proposal)) {
	l.door.remove(func(p *proposal) bool {
		visit(p)
		return p.waiter == nil
	})
	dropped := func(p *proposal) bool {
		visit(p)
		if p.waiter == nil {
			l.drop(p, now)
		}
		return p.waiter == nil
	}
	l.ready, l.returned = slices.DeleteFunc(l.ready, dropped), slices.DeleteFunc(l.returned, dropped)
	for _, f := range l.flights {
		for _, p := range f.sent {
			if p != nil {
				visit(p)
			}
		}
	}
}
