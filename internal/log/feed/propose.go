package feed

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hangup"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/platform/sized"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// A proposal waits at the door only until its expiry is leastTripTime away, or half of its time is gone if that is later.
// While a queue stands in the log, that time is a little more than its key's last delivery took.
// Otherwise a long queue would send only what is about to time out.
const leastTripTime = time.Second

// permitTime is how long a proposal waits before its author is asked again whether it is still permitted.
const permitTime = 100 * time.Millisecond

// proposeTimeouts outlast an election or two. A large proposal may also wait for those of every other node.
var proposeTimeouts = [voter.Lanes]time.Duration{voter.Small: 15 * time.Second, voter.Medium: 15 * time.Second, voter.Large: time.Minute}

// Submit sends a proposal to the log, and tells the waiter its outcome once nodes everywhere should have it, or soon
// after the deadline if that is not zero. It neither waits nor keeps the proposal. If it returns an error, such as
// change.ErrBusy, nothing was sent and the waiter hears nothing.
//
// After change.ErrConflict or change.ErrTooOld the proposal has not been and never will be committed.
// The first may come as a change.ConflictError, which says at which revision to try again.
// After a timeout or UNAVAILABLE it may be. Sending it again meanwhile is safe because of its id.
func (c *Client) Submit(proposed *change.Proposal, deadline time.Time, waiter change.Waiter) error {
	weightBytes := voter.WeightBytes(proposed)
	p := idleProposals.Get(weightBytes)
	prefetch.Slice(p.encoded, 256)
	*p = proposal{
		encoded: p.encoded[:0], weightBytes: weightBytes, key: proposed.Author, named: proposed.Idempotency,
		refusable: proposed.Kind == change.Write, isInquiry: proposed.IsInquiry(), waiter: waiter,
	}
	if b, ok := waiter.(*blocked); ok {
		p.leased = b.leased
	}
	p.encoded, p.idAt = change.AppendProposalWithID(p.encoded, proposed)
	if err := change.CheckSize(p.encoded); err != nil {
		return err
	}
	if observe := c.observer.Load(); observe != nil {
		copied, err := new(change.ProposalDecoder).Decode(bytes.Clone(p.encoded))
		if err != nil {
			return err
		}
		p.watched = true
		p.waiter = observed{Waiter: waiter, proposed: copied, proposal: p, observe: *observe}
	}
	kind := voter.LaneOf(p.weightBytes)
	p.arrivedAt = time.Now()
	p.expiry = p.arrivedAt.Add(proposeTimeouts[kind])
	if !deadline.IsZero() && !deadline.After(p.expiry) {
		p.expiry, p.expiresAtDeadline = deadline, true
	}
	err := c.lanes[kind].submit(p)
	if err != nil {
		p.recycle()
	}
	return err
}

// IsBusy reports whether Submit is likely to refuse a key's write with change.ErrBusy. It is for a write of many
// updates, which costs much more to prepare than to refuse. It reports false for any other.
func (c *Client) IsBusy(key string, updates []tuple.Update) bool {
	weightBytes := voter.WeightBytes(&change.Proposal{Body: change.Body{Updates: updates}})
	if voter.LaneOf(weightBytes) != voter.Medium || weightBytes > syncWriteBytes {
		return false
	}
	l := c.lanes[voter.Medium]
	l.mu.Lock()
	defer l.mu.Unlock()
	q := l.door.queues[key]
	return q != nil && len(q.waiting) > 0 && l.door.refuses(q, time.Now())
}

// Commit is Submit, for a caller that waits. It proposes nothing for a client that has hung up,
// and keeps up the proposal's lease, if its author gives it one.
func (c *Client) Commit(ctx context.Context, p change.Proposal) (change.Receipt, error) {
	leases := change.AuthorIn(ctx).Leases(&p)
	lease := takeLease(&p, leases)
	if err := hangup.Check(ctx); err != nil {
		return change.Receipt{}, err
	}
	deadline, _ := ctx.Deadline()
	w := &blocked{ctx: ctx, settled: make(chan struct{}), leased: lease}
	if err := c.Submit(&p, deadline, w); err != nil {
		return change.Receipt{}, err
	}
	if lease != nil {
		c.keepLease(p.ID, leases, w)
	}
	select {
	case <-w.settled:
		if w.err == nil || ctx.Err() == nil {
			return w.receipt, w.err
		}
	case <-ctx.Done():
	}
	return change.Receipt{}, ctx.Err()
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
	// leased is nil unless the proposal has a lease.
	leased *leased
}

func (b *blocked) Abandoned() bool { return b.ctx.Err() != nil }

func (b *blocked) Permitted() error { return change.Permitted(b.ctx) }

func (b *blocked) Settle(receipt change.Receipt, err error) {
	b.receipt, b.err = receipt, err
	close(b.settled)
}

// Attempt is a proposal that has passed the door, and what became of it.
type Attempt struct {
	change.Proposal
	Sent, Answered time.Time
	Err            error
}

// Observe shows every attempt from now on to a test that must tell why a write was slow.
func (c *Client) Observe(observe func(Attempt)) { c.observer.Store(&observe) }

type observed struct {
	change.Waiter
	proposed *change.Proposal
	proposal *proposal
	observe  func(Attempt)
}

func (o observed) Settle(receipt change.Receipt, err error) {
	if o.proposal.sent {
		o.observe(Attempt{Proposal: *o.proposed, Sent: o.proposal.admittedAt, Answered: time.Now(), Err: err})
	}
	o.Waiter.Settle(receipt, err)
}

// proposal is one on its way through a lane, whose lock guards it.
type proposal struct {
	// encoded has the id at idAt. It does not change once it has been sent.
	encoded           []byte
	idAt, weightBytes int
	// key is the name of the client key that made it.
	key                  string
	named                change.Idempotency
	refusable, isInquiry bool
	// expiresAtDeadline says that expiry, when the lane gives up, is the caller's own deadline.
	expiresAtDeadline             bool
	arrivedAt, admittedAt, expiry time.Time
	// waiter is nil once it has been told the outcome.
	waiter change.Waiter
	queue  *keyQueue
	// leased is that of its waiter, or nil.
	leased *leased
	// inFlood is set if it came while its key was being refused for a flood.
	inFlood bool
	// copied is set once more than one copy may have been sent.
	sent, copied bool
	// hedgedWith is the last voter that has been left a copy, if any. See hedge.go.
	hedgedWith string
	// watched is set if something beside the lane refers to it.
	watched bool
}

// idleProposals holds committed ones for their memory.
var idleProposals sized.Pool[proposal]

// recycle is told of a proposal that has been refused at the door, or committed, and is not in its lane. A link may still be sending a copy.
func (p *proposal) recycle() {
	if !p.copied && !p.watched {
		idleProposals.Put(p, p.weightBytes)
	}
}

// wanted reports whether anybody still waits for the outcome.
func (p *proposal) wanted(now time.Time) bool {
	return p.waiter != nil && now.Before(p.expiry) && !p.waiter.Abandoned() && p.withdrawal(now) == nil
}

// awaitsVerdict reports whether a proposal that is no longer wanted is only late. No further copy of it is sent, but the
// leader judges the same limit, so the answer to one that has left tells its caller for certain what became of it.
func (p *proposal) awaitsVerdict(now time.Time) bool {
	if !p.sent || p.waiter == nil || !now.Before(p.expiry) || p.waiter.Abandoned() {
		return false
	}
	withdrawn := p.withdrawal(now)
	return withdrawn != nil && fault.From(withdrawn).Reason == wire.TooLate
}

// withdrawal returns why a proposal that has been waiting may no longer be made, or nil.
func (p *proposal) withdrawal(now time.Time) error {
	if now.Sub(p.arrivedAt) < permitTime {
		return nil
	}
	return p.waiter.Permitted()
}

func (p *proposal) waitedTooLong(now time.Time) bool {
	trip := leastTripTime
	if p.queue.standing() {
		trip = max(trip, p.queue.lastTook*5/4)
	}
	noTimeForTrip := p.expiry.Sub(now) < min(p.expiry.Sub(p.arrivedAt)/2, trip)
	stuckInFlood := p.inFlood && now.Sub(p.arrivedAt) > floodWait
	return noTimeForTrip || stuckInFlood
}

// errGivenUp returns the error for a proposal that the lane ends without an answer.
func (p *proposal) errGivenUp(now time.Time) error {
	switch withdrawn := p.withdrawal(now); {
	case p.expiresAtDeadline && !now.Before(p.expiry):
		return context.DeadlineExceeded
	case p.sent:
		return errUnconfirmed()
	case withdrawn != nil:
		return withdrawn
	case now.Before(p.expiry):
		return fault.Unavailable("%s: other writes of this size kept this one waiting", p.named.Unwritten())
	default:
		return fault.Unavailable("%s: no voter could be reached in time: a majority of regions may be out of reach", p.named.Unwritten())
	}
}

func errUnconfirmed() error {
	return fault.Unavailable("the log did not confirm the write in time, so it may or may not be saved: a majority of regions may be out of reach")
}

// errRefused returns the error for a proposal whose last copy has had a definite one.
func (p *proposal) errRefused(err error) error {
	noRoom := errors.Is(err, change.ErrNoRoom)
	// Only a conflict holds for every copy. The log forgets ids and keys, and one voter may take what another turns away.
	onlyThisCopy := !errors.Is(err, change.ErrConflict)
	switch {
	case p.copied && onlyThisCopy:
		return errUnconfirmed()
	case p.isInquiry && noRoom: // Its answer would take room in the log.
		return fault.Unavailable("%s: %v", p.named.Unwritten(), err)
	default:
		return err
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

// settlements are outcomes that waiters are about to be told, outside their lane's lock.
type settlements []settlement

type settlement struct {
	waiter  change.Waiter
	receipt change.Receipt
	err     error
}

// add takes a proposal's waiter, if it still has one.
func (s *settlements) add(p *proposal, receipt change.Receipt, err error) {
	if p.waiter != nil {
		*s, p.waiter = append(*s, settlement{p.waiter, receipt, err}), nil
	}
}

func (s *settlements) giveUp(p *proposal, now time.Time) {
	if p.waiter != nil {
		s.add(p, change.Receipt{}, p.errGivenUp(now))
	}
}

func (s settlements) tell() {
	const atOnce = 8
	for some := range slices.Chunk(s, atOnce) {
		some.prefetch()
		for _, each := range some {
			each.waiter.Settle(each.receipt, each.err)
		}
	}
}

var idleBursts = sync.Pool{New: func() any { return new(prefetch.Burst) }}

func (s settlements) prefetch() {
	burst := idleBursts.Get().(*prefetch.Burst)
	defer idleBursts.Put(burst)
	for _, appendTo := range [...]func(change.Prefetcher, []uintptr) []uintptr{change.Prefetcher.AppendOwn, change.Prefetcher.AppendReached} {
		for _, each := range s {
			if waiter, ok := each.waiter.(change.Prefetcher); ok {
				*burst = appendTo(waiter, *burst)
			}
		}
		*burst = burst.Start()
	}
}

// commits are the settlements of one frame of answers. They are pooled, since every write has one.
type commits struct{ settlements }

var idleCommits = sync.Pool{New: func() any { return new(commits) }}

// tellAndFree may be called only once.
func (c *commits) tellAndFree() {
	c.tell()
	clear(c.settlements)
	c.settlements = c.settlements[:0]
	idleCommits.Put(c)
}
