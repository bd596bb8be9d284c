package voter

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// maxPendingBytes bounds the requests that a voter holds for its callers in one lane. Nodes send far less.
	maxPendingBytes = 128 << 20
	// Every sweepTicks a voter gives up the unsent requests that nobody awaits, and any that is over maxPendingTicks old.
	sweepTicks      = 10
	maxPendingTicks = int(2 * time.Minute / tickInterval)
)

// ErrGivenUp is the outcome of a request that has had no other in time.
var ErrGivenUp = fault.Unavailable("the log did not confirm the write in time, so it may or may not be saved: a majority of regions may be out of reach")

// request is what a voter asks the leader to put in the log. One field is set.
type request struct {
	Proposal []byte `cbor:"1,keyasint,omitempty"`
	Trim     *trim  `cbor:"2,keyasint,omitempty"`

	weightBytes int
	author      string
	// prepared is set on the leader for a proposal that is not small, which would otherwise hold up the core.
	prepared *sequence.Prepared
}

// weigh decodes the proposal, and sets the fields that do not travel.
func (r *request) weigh(d *change.ProposalDecoder, leading bool) (*change.Proposal, error) {
	p, err := d.Decode(r.Proposal)
	if err != nil {
		return nil, err
	}
	r.weightBytes, r.author = WeightBytes(p), p.Author
	if leading && r.lane() != Small {
		r.prepared = sequence.Prepare(p.Clone())
		r.prepared.SizeBytes = len(r.Proposal)
	}
	return p, nil
}

var decoders = sync.Pool{New: func() any { return new(change.ProposalDecoder) }}

func withDecoder(use func(*change.ProposalDecoder) error) error {
	d := decoders.Get().(*change.ProposalDecoder)
	defer decoders.Put(d)
	return use(d)
}

type trim struct {
	ID                 change.RequestID
	Through, Placement tuple.Revision
}

func (r *request) footprint() int { return max(r.weightBytes, 256) }

func (r *request) lane() Lane { return LaneOf(r.weightBytes) }

// proposing holds the requests of this voter's callers until their outcome is committed.
//
// A request is sent again only if its leader or its link is gone, which its id makes safe. Nothing else loses one,
// and a second copy of one that is merely slow would slow the log more.
type proposing struct {
	pending     map[change.RequestID]*pending
	submitted   int
	outboxes    [Lanes]outbox
	forwardedAt time.Duration
	// sentTo is who has the requests that have been sent.
	sentTo struct{ term, leader uint64 }
	// answered lists the callers that have had outcomes in this round.
	answered []*Caller
	// limit is the cluster's. See limit.go.
	limit int
}

// outbox is one lane of a voter's pending requests.
type outbox struct {
	unsent []*pending
	// sentBytes is the part of pendingBytes that the leader has been sent.
	pendingBytes, sentBytes int
}

type pending struct {
	request
	id     change.RequestID
	caller *Caller
	number uint64
	expiry time.Time
	// copy is a later request with the same id, which shares this one's outcome.
	copy *pending
	// invalid, if set, is why the log cannot take the proposal. The next two are the proposal's.
	invalid error
	result  uint32
	level   format.Level

	sent, settled bool
	// since is the tick at which it was submitted, and place how many were before it.
	since, place int
}

func (p *pending) awaited() bool {
	return p != nil && (p.caller.ctx.Err() == nil && (p.expiry.IsZero() || time.Now().Before(p.expiry)) || p.copy.awaited())
}

// admitRequest submits a request unless there is a reason against it, such as the given refusal.
func (c *core) admitRequest(p *pending, refusal error) {
	if err := cmp.Or(p.invalid, refusal, c.checkFormat(p.level)); err != nil {
		c.answer(p, change.Receipt{}, err)
	} else {
		c.submit(p)
	}
}

func (c *core) submit(p *pending) {
	switch first, o := c.pending[p.id], &c.outboxes[p.lane()]; {
	case first != nil:
		p.copy, first.copy = first.copy, p
	case o.pendingBytes+p.footprint() > maxPendingBytes:
		c.answer(p, change.Receipt{}, change.ErrBusy)
	default:
		p.since, p.place, c.pending[p.id] = c.ticks, c.submitted, p
		c.submitted++
		o.unsent, o.pendingBytes = append(o.unsent, p), o.pendingBytes+p.footprint()
	}
}

// settle ends a request, which may still be in its outbox.
func (c *core) settle(p *pending, receipt change.Receipt, err error) {
	for each := p; each != nil; each = each.copy {
		c.answer(each, receipt, err)
	}
	o := &c.outboxes[p.lane()]
	o.pendingBytes -= p.footprint()
	if p.sent {
		o.sentBytes -= p.footprint()
	}
	p.request, p.settled = request{}, true
	delete(c.pending, p.id)
}

// sendRequests hands the leader as many unsent requests as the lanes admit, or returns how soon it will.
func (c *core) sendRequests() time.Duration {
	for lane := Large; lane >= Small; lane-- {
		if len(c.outboxes[lane].unsent) == 0 || c.leader == raft.None {
			continue
		}
		if wait := c.forwardedAt + c.cadence.get()/2 - c.uptime(); wait > 0 && c.leader != c.id && lane == Small {
			return wait
		}
		c.sendLane(lane)
	}
	return 0
}

func (c *core) sendLane(lane Lane) {
	o, taken := &c.outboxes[lane], 0
	for ; taken < len(o.unsent); taken++ {
		p := o.unsent[taken]
		if p.settled {
			continue
		}
		if !lane.admits(o.sentBytes, p.footprint()) {
			break
		}
		p.sent, o.sentBytes = true, o.sentBytes+p.footprint()
		if c.leader == c.id {
			c.enqueue(p.request)
		} else {
			c.sendRequest(c.leader, p.request)
		}
	}
	if taken > 0 {
		o.unsent, c.forwardedAt = slices.Delete(o.unsent, 0, taken), c.uptime()
	}
}

// followLeader sends every request again if the leader is another than has them. One that was only silent for a while is not.
func (c *core) followLeader() {
	if c.leader != raft.None && c.term != c.sentTo.term {
		c.sentTo.term, c.sentTo.leader = c.term, c.leader
		c.resendRequests(everyRequest)
	}
}

func everyRequest(*pending) bool { return true }

// resendRequests sends again the requests that may have been lost, oldest first, unless nobody awaits them.
func (c *core) resendRequests(lost func(*pending) bool) {
	for _, p := range c.pending {
		switch o := &c.outboxes[p.lane()]; {
		case p.sent && !lost(p): // Even if nobody waits for it, the leader holds it, so it keeps its room.
		case !p.awaited():
			c.settle(p, change.Receipt{}, ErrGivenUp)
		case p.sent:
			p.sent, o.unsent, o.sentBytes = false, append(o.unsent, p), o.sentBytes-p.footprint()
		}
	}
	for lane := range c.outboxes {
		slices.SortFunc(c.outboxes[lane].unsent, func(a, b *pending) int { return cmp.Compare(a.place, b.place) })
	}
}

func (c *core) tickRequests() {
	if c.ticks%sweepTicks != 0 {
		return
	}
	for _, p := range c.pending {
		if !p.sent && !p.awaited() || c.ticks-p.since > maxPendingTicks {
			c.settle(p, change.Receipt{}, ErrGivenUp)
		}
	}
}
