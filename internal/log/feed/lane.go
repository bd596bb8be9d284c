package feed

import (
	"context"
	"math"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// With busyProposals lately sent or unanswered, more are sure to follow, so a gap is left between frames. It is
	// gapPerProposal for each, from leastGap up to what the voter asks for, so that it slows no loop of few writers much.
	busyProposals  = 12
	leastGap       = 3 * time.Millisecond
	gapPerProposal = 60 * time.Microsecond
	// If a gap gathers nothing, because every writer is waiting for its answer, frames leave at once for eagerTime.
	eagerTime = 100 * time.Millisecond
	// applyPoll is how often a lane whose window is full looks at what this node has applied.
	applyPoll = 4 * time.Millisecond
	// maxSends is the budget for sending one proposal again.
	maxSends = 8
)

// lane carries a node's proposals of one voter.Lane through their door, each to one voter at a time.
//
// A proposal is sent again only when its link has ended (see link.go). So however slow the log is, it has at most
// one window of a lane to work on.
type lane struct {
	client *Client
	// wake has a signal when the sender, which is asleep, may have something to send.
	wake    chan struct{}
	standby standby

	mu     sync.Mutex // guards the rest, and the proposals
	door   door
	asleep bool
	closed bool
	// again holds what an earlier link left unanswered. It is still under way.
	again []*proposal
	// flights has one for each link. All but the last only wait for their answers. unanswered is their sum.
	flights    []*flight
	unanswered int
	// arrivedAt and sentAt are the times of the last proposal and the last frame, which had frameSize proposals.
	arrivedAt, sentAt time.Time
	frameSize         int
	eagerUntil        time.Time
	frameGap          time.Duration
}

func newLane(c *Client, kind voter.Lane) *lane {
	return &lane{client: c, wake: make(chan struct{}, 1), door: door{lane: kind, queues: map[string]*keyQueue{}}}
}

func (l *lane) submit(p *proposal) error {
	now := time.Now()
	p.expiry = now.Add(proposeTimeouts[l.door.lane])
	if !p.deadline.IsZero() && p.deadline.Before(p.expiry) {
		p.expiry = p.deadline
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.closed:
		return errStopping()
	case l.door.refuses(p.key, now):
		return change.ErrBusy
	}
	l.door.add(p, now)
	l.arrivedAt = now
	l.wakeSender()
	return nil
}

func (l *lane) wakeSender() {
	if l.asleep {
		l.asleep = false
		pause.Wake(l.wake)
	}
}

// sleep releases the lock until the sender is woken, and reports whether the context outlived that.
func (l *lane) sleep(ctx context.Context) bool {
	l.asleep = true
	l.mu.Unlock()
	defer l.mu.Lock()
	select {
	case <-l.wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// awaitWork waits until there is something to send, and reports whether the context outlived that.
func (l *lane) awaitWork(ctx context.Context) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.door.empty() && len(l.again) == 0 && l.sleep(ctx) {
	}
	return ctx.Err() == nil
}

// gather waits for the next frame, and adds its proposals to a slice. It adds none only if the context ends.
func (l *lane) gather(ctx context.Context, f *flight, frame []*proposal) []*proposal {
	var dropped []settlement
	defer func() { tell(dropped) }()
	l.mu.Lock()
	defer l.mu.Unlock()
	rest := func(d time.Duration) {
		l.mu.Unlock()
		defer l.mu.Lock()
		time.Sleep(d)
	}
	if gap := l.gap(); time.Since(l.sentAt) < gap {
		rest(gap - time.Since(l.sentAt))
		if l.unanswered == 0 && time.Since(l.arrivedAt) > gap/2 {
			l.eagerUntil = time.Now().Add(eagerTime)
		}
	}
	for ctx.Err() == nil {
		frame, dropped = l.take(frame, dropped)
		switch {
		case len(frame) > 0:
			if len(f.sent) == 0 {
				f.owedSince = time.Now()
			}
			f.sent, l.unanswered = append(f.sent, frame...), l.unanswered+len(frame)
			l.sentAt, l.frameSize = time.Now(), len(frame)
			return frame
		case len(dropped) > 0:
			go tell(dropped)
			dropped = nil
		case l.door.empty() || len(l.door.unapplied) == 0:
			l.sleep(ctx)
		default:
			rest(applyPoll)
		}
	}
	return frame
}

// gap returns the least time from the last frame to the next.
func (l *lane) gap() time.Duration {
	writers := max(l.frameSize, l.unanswered)
	if writers < busyProposals || l.sentAt.Before(l.eagerUntil) {
		return 0
	}
	return min(max(time.Duration(writers)*gapPerProposal, leastGap), l.frameGap)
}

// take adds what may be sent now to a frame, and drops what nobody waits for any longer.
func (l *lane) take(frame []*proposal, dropped []settlement) ([]*proposal, []settlement) {
	now := time.Now()
	l.openWindow(now)
	var ids idSource
	for size := 0; size < batchBytes; {
		p := l.next(now)
		if p == nil {
			break
		}
		if p.waiter == nil || p.sends == maxSends || !now.Before(p.expiry) || p.waiter.Abandoned() {
			l.door.abandon(p)
			dropped = p.settle(dropped, change.Receipt{}, p.overdue(now))
			continue
		}
		ids.assign(p)
		p.sends++
		frame, size = append(frame, p), size+p.weightBytes
	}
	return frame, dropped
}

// next returns the next proposal to send, now under way, or nil.
func (l *lane) next(now time.Time) (p *proposal) {
	if len(l.again) == 0 {
		return l.door.next(now)
	}
	p, l.again[0], l.again = l.again[0], nil, l.again[1:]
	return p
}

// openWindow tells the door what this node has applied. One that is too far behind to answer checks holds back nothing.
func (l *lane) openWindow(now time.Time) {
	if len(l.door.unapplied) == 0 {
		return
	}
	applied := l.client.progress()
	if applied == 0 {
		applied = math.MaxUint64
	}
	l.door.apply(applied, now)
}

func (l *lane) unansweredBytes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.door.unansweredBytes
}

// noteProof tells the door that the log is not stalled.
func (l *lane) noteProof() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.door.provedAt = time.Now()
}

// tend gives the door what it needs to know of the cluster, and ends the proposals that are overdue. Those that the
// log has been sent keep their room until it answers.
func (l *lane) tend(leastDelay time.Duration, nodes int) {
	l.mu.Lock()
	l.door.leastDelay, l.door.nodes = leastDelay, nodes
	now := time.Now()
	ended := l.end(func(p *proposal) bool { return !now.Before(p.expiry) }, func(p *proposal) error { return p.overdue(now) })
	l.mu.Unlock()
	tell(ended)
}

// close ends every proposal, and refuses any more.
func (l *lane) close() {
	l.standby.set("", nil)
	l.mu.Lock()
	l.closed = true
	ended := l.end(func(*proposal) bool { return true }, func(*proposal) error { return errStopping() })
	l.mu.Unlock()
	tell(ended)
}

func (l *lane) end(over func(*proposal) bool, cause func(*proposal) error) (ended []settlement) {
	lists := [][]*proposal{l.again, l.door.remove(over)}
	for _, f := range l.flights {
		lists = append(lists, f.sent)
	}
	for _, proposals := range lists {
		for _, p := range proposals {
			if p != nil && p.waiter != nil && over(p) {
				ended = p.settle(ended, change.Receipt{}, cause(p))
			}
		}
	}
	return ended
}
