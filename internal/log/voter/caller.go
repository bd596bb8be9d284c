package voter

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Caller hands a voter proposals, and takes back their outcomes, both a batch at a time. One goroutine may do each.
type Caller struct {
	voter *Voter
	ctx   context.Context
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

// Outcome is what became of a proposal. A change.Refusal is a rejection. After ErrGivenUp it may or may not be
// committed. Any other UNAVAILABLE says that this voter cannot serve.
type Outcome struct {
	// Number is the proposal's place among its caller's, from zero.
	Number uint64
	change.Receipt
	Err error
}

// NewCaller returns a caller that lasts as long as the context. Its unsent proposals are then dropped.
func (v *Voter) NewCaller(ctx context.Context) *Caller {
	return &Caller{voter: v, ctx: ctx, ready: make(chan struct{}, 1)}
}

// Propose submits proposals, and keeps their bytes. Each gets one outcome.
func (c *Caller) Propose(proposals []Submission) {
	batch, leading := make([]pending, len(proposals)), c.voter.status.Load().Leader == c.voter.config.Name
	now := time.Now()
	_ = withDecoder(func(d *change.ProposalDecoder) error {
		for i, s := range proposals {
			p := &batch[i]
			p.Proposal, p.caller, p.number = s.Encoded, c, c.proposed+uint64(i)
			if s.Timeout != 0 {
				p.expiry = now.Add(s.Timeout)
			}
			p.invalid = p.inspect(d, leading)
		}
		return nil
	})
	c.proposed += uint64(len(batch))
	c.voter.post(c.ctx, func(core *core) {
		refusal := core.refusal()
		for i := range batch {
			core.admitRequest(&batch[i], refusal)
		}
	})
}

// inspect notes what the core needs to know of a proposal, so that a follower's never decodes it.
func (p *pending) inspect(d *change.ProposalDecoder, leading bool) error {
	if len(p.Proposal) > change.MaxProposalBytes {
		return change.TooLarge(len(p.Proposal))
	}
	decoded, err := p.weigh(d, leading)
	switch {
	case err != nil:
		return fault.New(codes.InvalidArgument, "", "%v", err)
	case decoded.Kind <= change.Genesis || decoded.ID == (change.RequestID{}):
		return fault.New(codes.InvalidArgument, "", "the log takes no proposal of kind %d with the id %x", decoded.Kind, decoded.ID)
	}
	p.id, p.result, p.level = decoded.ID, decoded.Result, decoded.Format()
	return nil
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
func (c *core) answer(p *pending, receipt change.Receipt, err error) {
	if len(p.caller.settled) == 0 {
		c.answered = append(c.answered, p.caller)
	}
	p.caller.settled = append(p.caller.settled, Outcome{p.number, receipt, err})
}

func (c *core) flushCallers() {
	for _, caller := range c.answered {
		caller.mu.Lock()
		caller.outcomes = append(caller.outcomes, caller.settled...)
		caller.mu.Unlock()
		caller.settled = caller.settled[:0]
		pause.Wake(caller.ready)
	}
	clear(c.answered)
	c.answered = c.answered[:0]
}
