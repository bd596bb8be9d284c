package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// maxPendingBytes bounds the requests that a voter holds for its callers, and those that a leader queues.
	maxPendingBytes = 128 << 20
	// forwardInterval is the least time between two frames of requests, so that a busy voter batches them.
	forwardInterval = 4 * time.Millisecond
	// resendTicks is how long a request or a read goes unanswered before it is sent again.
	resendTicks = 30
)

// request is what a voter asks the leader to put in the log. One field is set.
type request struct {
	Proposal []byte `cbor:"1,keyasint,omitempty"`
	Trim     *trim  `cbor:"2,keyasint,omitempty"`

	prepared *sequence.Prepared
	// result is the proposal's Result, on the voter that it was made at.
	result uint32
}

// prepare decodes the proposal, unless that has been done. It is called before the request reaches the leader's
// core wherever that is possible, since a large one would hold up the heartbeats.
func (r *request) prepare() error {
	if r.Trim != nil || r.prepared != nil {
		return nil
	}
	p, err := change.DecodeProposal(r.Proposal)
	if err == nil {
		r.prepared = sequence.Prepare(&p)
		r.prepared.SizeBytes = len(r.Proposal)
	}
	return err
}

type trim struct {
	ID                 change.RequestID
	Through, Placement tuple.Revision
}

func (r request) footprint() int { return len(r.Proposal) + 256 }

// proposing holds the requests of this voter's callers until their outcome is committed.
// They are resent whenever they may have been lost, which their ids make safe.
type proposing struct {
	pending      map[change.RequestID]*pending
	pendingBytes int
	unsent       []*pending
	forwardedAt  time.Duration
}

type pending struct {
	request request
	waiters []waiter
	// resendAt is the tick at which to send the request again, or zero while it is in unsent.
	resendAt int
}

func (c *core) submit(id change.RequestID, r request, w waiter) {
	switch p := c.pending[id]; {
	case c.refuse(w):
	case p != nil:
		p.waiters = append(p.waiters, w)
	case c.pendingBytes+r.footprint() > maxPendingBytes:
		w.answer(0, fault.Unavailable("the log has %d MiB of writes waiting already", c.pendingBytes>>20))
	default:
		p = &pending{request: r, waiters: []waiter{w}}
		c.pending[id], c.unsent = p, append(c.unsent, p)
		c.pendingBytes += r.footprint()
	}
}

// settle ends a request, if it is this voter's.
func (c *core) settle(id change.RequestID, outcome result) {
	p := c.pending[id]
	if p == nil {
		return
	}
	for _, w := range p.waiters {
		w.results <- outcome
	}
	p.waiters = nil
	c.pendingBytes -= p.request.footprint()
	delete(c.pending, id)
}

// sendRequests hands the unsent requests to the leader, or returns how soon it will.
func (c *core) sendRequests() time.Duration {
	if len(c.unsent) == 0 || c.leader == raft.None {
		return 0
	}
	if wait := c.forwardedAt + forwardInterval - c.uptime(); wait > 0 && c.leader != c.id {
		return wait
	}
	for _, p := range c.unsent {
		// A large request takes longer to carry, and sending it again would only add to that.
		p.resendAt = c.ticks + resendTicks + 4*p.request.footprint()/maxMessageBytes
		if len(p.waiters) == 0 {
			continue
		}
		if c.leader == c.id {
			c.enqueue(p.request)
		} else {
			c.sendRequest(c.leader, p.request)
		}
	}
	c.unsent, c.forwardedAt = nil, c.uptime()
	return 0
}

func (c *core) resendRequests() {
	for _, p := range c.pending {
		c.resend(p)
	}
}

func (c *core) resend(p *pending) {
	if p.resendAt != 0 {
		p.resendAt, c.unsent = 0, append(c.unsent, p)
	}
}

func (c *core) tickRequests() {
	for id, p := range c.pending {
		if p.waiters = slices.DeleteFunc(p.waiters, waiter.abandoned); len(p.waiters) == 0 {
			c.settle(id, result{})
		} else if p.resendAt <= c.ticks {
			c.resend(p)
		}
	}
	c.unsent = slices.DeleteFunc(c.unsent, func(p *pending) bool { return len(p.waiters) == 0 })
}
