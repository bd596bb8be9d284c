package feed

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// proposeTimeouts outlast an election or two. A large proposal may also wait for those of every other node.
var proposeTimeouts = [voter.Lanes]time.Duration{voter.Small: 15 * time.Second, voter.Medium: 15 * time.Second, voter.Large: time.Minute}

// proposal is one on its way through a lane.
type proposal struct {
	encoded           []byte
	idAt, weightBytes int
	// key is the name of the client key that made it.
	key   string
	named change.Idempotency
	// waiter is nil once it has been told the outcome.
	waiter change.Waiter
	// deadline is the caller's, or zero. The lane gives up at expiry, which is no later.
	deadline, expiry time.Time

	next  *proposal
	sends int
	departure
}

var spareProposals = sync.Pool{New: func() any { return new(proposal) }}

func (p *proposal) recycle() {
	const spareBytes = 1 << 10
	if cap(p.encoded) <= spareBytes {
		*p = proposal{encoded: p.encoded[:0]}
		spareProposals.Put(p)
	}
}

// idSource gives the proposals of one frame their ids, unless they came with one: a random stem, and a last byte that
// counts up. Those compress to nearly nothing, and a voter remembers them as one.
type idSource struct{ next change.RequestID }

func (s *idSource) assign(p *proposal) {
	const last = len(change.RequestID{}) - 1
	id := (*change.RequestID)(p.encoded[p.idAt:])
	if *id != (change.RequestID{}) {
		return
	}
	if s.next[last] == 0 {
		rand.Read(s.next[:last])
	}
	*id = s.next
	s.next[last]++
}

// Submit sends a proposal to the log, and tells the waiter its outcome once nodes everywhere should have it, or soon
// after the deadline if that is not zero. It neither waits nor keeps the proposal. If it returns an error, such as
// change.ErrBusy, nothing was sent and the waiter hears nothing.
//
// After change.ErrConflict or change.ErrTooOld the proposal has not been and never will be committed.
// After a timeout or UNAVAILABLE it may be. Sending it again meanwhile is safe because of its id.
func (c *Client) Submit(proposed change.Proposal, deadline time.Time, waiter change.Waiter) error {
	p := spareProposals.Get().(*proposal)
	p.encoded, p.idAt = change.AppendProposalWithID(p.encoded, &proposed)
	p.weightBytes = voter.WeightBytes(&proposed)
	p.key, p.named, p.waiter, p.deadline = proposed.Author, proposed.Idempotency, waiter, deadline
	if len(p.encoded) > change.MaxProposalBytes {
		return change.TooLarge(len(p.encoded))
	}
	err := c.lanes[voter.LaneOf(p.weightBytes)].submit(p)
	if err != nil {
		p.recycle()
	}
	return err
}

// Commit is Submit, for a caller that waits.
func (c *Client) Commit(ctx context.Context, p change.Proposal) (change.Receipt, error) {
	if err := ctx.Err(); err != nil {
		return change.Receipt{}, err
	}
	deadline, _ := ctx.Deadline()
	w := &blocked{ctx: ctx, settled: make(chan struct{})}
	if err := c.Submit(p, deadline, w); err != nil {
		return change.Receipt{}, err
	}
	select {
	case <-w.settled:
		return w.receipt, w.err
	case <-ctx.Done():
		return change.Receipt{}, ctx.Err()
	}
}

// Propose is Commit, for a caller that needs only the revision.
func (c *Client) Propose(ctx context.Context, p change.Proposal) (tuple.Revision, error) {
	receipt, err := c.Commit(ctx, p)
	return receipt.Revision, err
}

// blocked is a goroutine that waits in Commit.
type blocked struct {
	ctx     context.Context
	settled chan struct{}
	receipt change.Receipt
	err     error
}

func (b *blocked) Abandoned() bool { return b.ctx.Err() != nil }

func (b *blocked) Settle(receipt change.Receipt, err error) {
	b.receipt, b.err = receipt, err
	close(b.settled)
}

// settlement is an outcome that a waiter is about to be told, outside its lane's lock.
type settlement struct {
	waiter  change.Waiter
	receipt change.Receipt
	err     error
}

// settle takes a proposal's waiter, if it still has one, and adds it to a list.
func (p *proposal) settle(to []settlement, receipt change.Receipt, err error) []settlement {
	if p.waiter != nil {
		to, p.waiter = append(to, settlement{p.waiter, receipt, err}), nil
	}
	return to
}

func tell(settled []settlement) {
	for _, s := range settled {
		s.waiter.Settle(s.receipt, s.err)
	}
}

// overdue returns the error for a proposal that has not been answered by its expiry, or has been abandoned.
func (p *proposal) overdue(now time.Time) error {
	switch {
	case !p.deadline.IsZero() && !now.Before(p.deadline):
		return context.DeadlineExceeded
	case p.sends > 0:
		return voter.ErrGivenUp
	default:
		return fault.Unavailable("%s: it waited too long behind other writes, or for a voter", p.named.Unwritten())
	}
}
