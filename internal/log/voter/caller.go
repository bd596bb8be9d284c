package voter

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Caller hands a voter proposals, and takes back their outcomes, both a batch at a time. One goroutine may do each.
// It is the only way into the log.
type Caller struct {
	voter *Voter
	ctx   context.Context
	// unwindowed is set for a single call, which has waited in no lane of a node.
	unwindowed bool
	// proposed counts the proposals so far.
	proposed uint64
	// settled holds the outcomes of the core's current round. Only the core uses it.
	settled []Outcome

	mu       sync.Mutex // guards outcomes
	outcomes []Outcome
	ready    chan struct{}
}

// Submission is an encoded proposal, which has an id.
type Submission struct {
	Encoded []byte
	// Timeout, unless it is zero, is how long it may be sent to a leader for. A write that its client has long
	// given up must not be committed when a partition heals, since it might undo a later one.
	Timeout time.Duration
}

// Outcome is what became of a proposal. The receipt for an id or a key that is already committed is the first one.
// A change.Refusal is a rejection. After any other error the proposal may or may not be committed.
type Outcome struct {
	// Number is the proposal's place among its caller's, from zero.
	Number uint64
	change.Receipt
	Err error
}

// summary is what a voter must know of a proposal to admit it, so that it is decoded once.
type summary struct {
	level     format.Level
	need      change.Need
	sizeBytes int
	named     change.Idempotency
	readAt    tuple.Revision
}

// NewCaller returns a caller that lasts as long as the context. Its unsent proposals are then dropped.
func (v *Voter) NewCaller(ctx context.Context) *Caller {
	return &Caller{voter: v, ctx: ctx, ready: make(chan struct{}, 1)}
}

// Propose submits proposals, and keeps their bytes. Each gets one outcome. It waits for no disk and no other voter.
func (c *Caller) Propose(proposals []Submission) {
	v, now := c.voter, time.Now()
	batch, leading := make([]pending, len(proposals)), v.status.Load().Leader == v.config.Name
	var unkeyed, keyed []*pending
	d := decoders.Get().(*change.ProposalDecoder)
	defer decoders.Put(d)
	for i, s := range proposals {
		p := &batch[i]
		p.Proposal, p.caller, p.number = s.Encoded, c, c.proposed
		c.proposed++
		if s.Timeout != 0 {
			p.expiry = now.Add(s.Timeout)
		}
		switch err := p.inspect(d, leading); {
		case err != nil:
			c.deliver(Outcome{Number: p.number, Err: err})
		case !p.named.Keyed():
			unkeyed = append(unkeyed, p)
		case v.hasKeysAsOf(p.readAt):
			keyed = append(keyed, p)
		default: // It needs a trip to other voters, which no other proposal should wait for.
			go c.admitKeyed([]*pending{p})
		}
	}
	if len(keyed) > 0 {
		go c.admitKeyed(keyed)
	}
	c.admit(unkeyed)
}

// Refuse gives the next few proposals an error, unseen.
func (c *Caller) Refuse(count int, err error) {
	refused := make([]Outcome, count)
	for i := range refused {
		refused[i] = Outcome{Number: c.proposed, Err: err}
		c.proposed++
	}
	c.deliver(refused...)
}

func (p *pending) inspect(d *change.ProposalDecoder, leading bool) error {
	if err := change.CheckSize(p.Proposal); err != nil {
		return err
	}
	decoded, err := p.weigh(d, leading)
	switch {
	case err != nil:
		return fault.New(codes.InvalidArgument, "", "%v", err)
	case decoded.Kind <= change.Genesis || decoded.ID == (change.RequestID{}):
		return fault.New(codes.InvalidArgument, "", "the log takes no proposal of kind %d with the id %x", decoded.Kind, decoded.ID)
	}
	p.id = decoded.ID
	p.summary = summary{level: decoded.Format(), need: decoded.Need(), sizeBytes: decoded.SizeBytes(), named: decoded.Idempotency, readAt: decoded.ReadAt}
	return nil
}

// admit hands the core the proposals that the disks have room for.
func (c *Caller) admit(batch []*pending) {
	batch = slices.DeleteFunc(batch, func(p *pending) (answered bool) {
		err := c.voter.checkRoom(p.need, p.sizeBytes)
		if err != nil {
			c.deliver(Outcome{Number: p.number, Err: err})
		}
		return err != nil
	})
	if len(batch) > 0 {
		c.voter.post(c.ctx, func(core *core) { core.requests.submit(batch) })
	}
}

// A search for a key that takes over cachedKeyTime has probably waited for the disk, so the rest of its batch are prefetched.
// Prefetching what the page cache has would add a quarter to the cost of a search.
const cachedKeyTime = 50 * time.Microsecond

// admitKeyed answers the proposals that repeat an idempotency key, and admits the others. It may wait for the disk.
func (c *Caller) admitKeyed(batch []*pending) {
	ctx, cancel := untilLastExpiry(c.ctx, batch)
	defer cancel()
	unfetched := batch
	batch = slices.DeleteFunc(batch, func(p *pending) (answered bool) {
		began := time.Now()
		first, err := c.voter.findKey(ctx, p.named, p.readAt)
		if len(unfetched) > 0 {
			unfetched = unfetched[1:]
		}
		for isCold := time.Since(began) > cachedKeyTime; isCold && len(unfetched) > 0; unfetched = unfetched[1:] {
			c.voter.keys.Prefetch(unfetched[0].named)
		}
		if answered = err != nil || first.Revision != 0; answered {
			c.deliver(Outcome{p.number, first, err})
		}
		return answered
	})
	now := time.Now()
	c.admit(slices.DeleteFunc(batch, func(p *pending) bool {
		cause := p.abandoned(now)
		if cause != nil {
			c.deliver(Outcome{Number: p.number, Err: cause})
		}
		return cause != nil
	}))
}

// untilLastExpiry returns a context that ends once nobody waits for any proposal of a batch.
func untilLastExpiry(ctx context.Context, batch []*pending) (context.Context, context.CancelFunc) {
	var last time.Time
	for _, p := range batch {
		if p.expiry.IsZero() {
			return ctx, func() {}
		}
		if p.expiry.After(last) {
			last = p.expiry
		}
	}
	return context.WithDeadline(ctx, last)
}

func (c *Caller) deliver(outcomes ...Outcome) {
	c.mu.Lock()
	c.outcomes = append(c.outcomes, outcomes...)
	c.mu.Unlock()
	pause.Wake(c.ready)
}

// Outcomes waits for some, and returns all that there are. It takes over the memory of the last that it returned.
func (c *Caller) Outcomes(last []Outcome) ([]Outcome, error) {
	for {
		c.mu.Lock()
		last, c.outcomes = c.outcomes, last[:0]
		c.mu.Unlock()
		if len(last) > 0 {
			return last, nil
		}
		select {
		case <-c.ready:
		case <-c.ctx.Done():
			return nil, c.ctx.Err()
		case <-c.voter.running.Done():
			return nil, errStopped
		}
	}
}

func (c *Caller) onlyOutcome() (change.Receipt, error) {
	outcomes, err := c.Outcomes(nil)
	if err != nil {
		return change.Receipt{}, err
	}
	return outcomes[0].Receipt, outcomes[0].Err
}

// answer gives a request's caller its outcome, at the end of the round.
func (rs *requests) answer(p *pending, receipt change.Receipt, err error) {
	if len(p.caller.settled) == 0 {
		rs.answered = append(rs.answered, p.caller)
	}
	p.caller.settled = append(p.caller.settled, Outcome{p.number, receipt, err})
}

func (rs *requests) flushCallers() {
	for _, caller := range rs.answered {
		caller.deliver(caller.settled...)
		caller.settled = caller.settled[:0]
	}
	clear(rs.answered)
	rs.answered = rs.answered[:0]
}
