package voter

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// maxPendingBytes bounds the requests that a voter holds for its callers in one lane.
	maxPendingBytes = 128 << 20
)

// lostTicks is how long a request goes unanswered before it is taken for lost. A new leader or a broken link says so
// at once, and little else loses one. Short of that the log is only slow, and a second copy would slow it more.
var lostTicks = [Lanes]int{Small: int(8 * time.Second / tickInterval), Medium: int(time.Minute / 2 / tickInterval), Large: int(time.Minute / 2 / tickInterval)}

// request is what a voter asks the leader to put in the log. One field is set.
type request struct {
	Proposal []byte `cbor:"1,keyasint,omitempty"`
	Trim     *trim  `cbor:"2,keyasint,omitempty"`

	// isWrite is set for the only kind that is refused for the nodes' limit.
	isWrite     bool
	author      string
	weightBytes int
	// prepared is set on the leader for a proposal that is not small, which would otherwise hold up the heartbeats.
	prepared *sequence.Prepared
}

// weigh decodes the proposal, and sets the fields that do not travel. It is called outside the core.
func (r *request) weigh(d *change.ProposalDecoder, leading bool) (*change.Proposal, error) {
	if LaneOf(len(r.Proposal)) != Small {
		d = new(change.ProposalDecoder) // One that is kept would keep the proposal's memory too.
	}
	p, err := d.Decode(r.Proposal)
	if err != nil {
		return nil, err
	}
	r.isWrite, r.author, r.weightBytes = p.Kind == change.Write, p.Author, WeightBytes(p)
	if leading && r.lane() != Small {
		r.prepared = sequence.Prepare(p.Clone())
		r.prepared.SizeBytes = len(r.Proposal)
	}
	return p, nil
}

var decoders = sync.Pool{New: func() any { return new(change.ProposalDecoder) }}

type trim struct {
	ID                 change.RequestID
	Through, Placement tuple.Revision
}

func (r request) footprint() int { return max(r.weightBytes, 256) }

func (r request) lane() Lane { return LaneOf(r.weightBytes) }

// requests holds the requests of this voter's callers until their outcome is committed.
// They are resent whenever they may have been lost, which their ids make safe.
type requests struct {
	core        *core
	pending     map[change.RequestID]*pending
	outboxes    [Lanes]outbox
	forwardedAt time.Duration
	submitted   int
	// answered lists the callers that have had outcomes in this round.
	answered []*Caller
	// sentTo is the last leader that was known, and sentInTerm its term.
	sentTo, sentInTerm uint64
}

// outbox is one lane of a voter's pending requests.
type outbox struct {
	unsent []*pending
	// sentBytes is the part of pendingBytes that the leader has been sent.
	pendingBytes, sentBytes int
	// authorsBytes divides pendingBytes among the clients' keys.
	authorsBytes map[string]int
}

// count adds a request to the pending ones, or with a sign of -1 takes it away.
func (o *outbox) count(r request, sign int) {
	if o.authorsBytes == nil {
		o.authorsBytes = map[string]int{}
	}
	o.pendingBytes += sign * r.footprint()
	o.authorsBytes[r.author] += sign * r.footprint()
	if o.authorsBytes[r.author] == 0 {
		delete(o.authorsBytes, r.author)
	}
}

// pending is a request of one of this voter's callers.
type pending struct {
	request
	summary
	id     change.RequestID
	caller *Caller
	number uint64
	// expiry, unless it is zero, is when its caller stops waiting.
	expiry time.Time
	// copy is a later request with the same id, which shares this one's outcome.
	copy *pending
	// place is how many were submitted before it.
	place int
	// resendAt is the tick at which to send the request again, or zero while it is in unsent.
	resendAt int
	settled  bool
	// hedged is set once the leader has been sent it by a second link. See hedge.go.
	hedged bool
	// repeated is set once the log may meet it more than once.
	repeated bool
	// skipped is set once a snapshot has stood in for batches that may have committed it.
	skipped bool
}

// abandoned returns why nobody waits for a request or for any copy of it, or else nil.
func (p *pending) abandoned(now time.Time) (cause error) {
	for each := p; each != nil; each = each.copy {
		cause = each.caller.ctx.Err()
		if !each.expiry.IsZero() && now.After(each.expiry) {
			cause = context.DeadlineExceeded
		}
		if cause == nil {
			return nil
		}
	}
	return cause
}

func (rs *requests) submit(batch []*pending) {
	refusal := rs.core.refusal()
	for _, p := range batch {
		first, o := rs.pending[p.id], &rs.outboxes[p.lane()]
		switch err := cmp.Or(rs.core.checkFormat(p.level), refusal); {
		case err != nil:
			rs.answer(p, change.Receipt{}, err)
		case first != nil:
			p.request, p.copy, first.copy = request{}, first.copy, p
		case o.pendingBytes+p.footprint() > maxPendingBytes, p.isWrite && p.caller.unwindowed && rs.overLimit(p.request):
			rs.answer(p, change.Receipt{}, change.ErrBusy)
		default:
			p.place, rs.submitted = rs.submitted, rs.submitted+1
			rs.pending[p.id], o.unsent = p, append(o.unsent, p)
			o.count(p.request, 1)
		}
	}
}

// settleBatch ends those of this voter's requests that a batch which has just been applied decides.
func (rs *requests) settleBatch(batch *sequence.Batch) {
	for i, id := range batch.IDs {
		if p := rs.pending[id]; p != nil {
			rs.settle(p, batch.Receipt(i), nil)
		}
	}
	for _, verdict := range batch.Verdicts {
		p, err := rs.pending[verdict.ID], verdict.Err()
		if p == nil {
			continue
		}
		switch {
		case errors.Is(err, change.ErrConflict):
			err = change.ConflictError{Revision: rs.core.machine.Revision}
		case err != nil && p.skipped: // The log forgets ids and keys.
			err = fault.Unavailable("the write may or may not be saved: its voter fell behind the log and missed the outcome")
		case errors.Is(err, change.ErrKeysFull) && p.repeated: // Every other verdict holds for a later copy too.
			err = fault.Unavailable("the log had no room for the write's idempotency key, but may yet commit a second copy of the write")
		}
		rs.settle(p, verdict.Receipt, err)
	}
}

// skipBatches is told that the voter will never apply some batches.
func (rs *requests) skipBatches() {
	for _, p := range rs.pending {
		p.skipped = p.resendAt != 0 || p.repeated
	}
}

// settle ends a request, which may still be in unsent.
func (rs *requests) settle(p *pending, receipt change.Receipt, err error) {
	for each := p; each != nil; each = each.copy {
		rs.answer(each, receipt, err)
	}
	o := &rs.outboxes[p.lane()]
	o.count(p.request, -1)
	if p.resendAt != 0 {
		o.sentBytes -= p.footprint()
	}
	p.request, p.settled = request{}, true
	delete(rs.pending, p.id)
}

// send hands the leader as many unsent requests as the lanes admit, or returns how soon it will.
func (rs *requests) send() time.Duration {
	for lane := Large; lane >= Small; lane-- {
		if !rs.outboxes[lane].ready(lane) || rs.core.leader == raft.None {
			continue
		}
		if wait := rs.forwardedAt + rs.core.haste().Shorten(rs.core.cadence.get()/2) - rs.core.uptime(); wait > 0 && rs.core.leader != rs.core.id && lane == Small {
			return wait
		}
		rs.sendLane(lane)
	}
	return 0
}

// ready reports whether the next request may be sent.
func (o *outbox) ready(lane Lane) bool {
	for len(o.unsent) > 0 && o.unsent[0].settled {
		o.unsent = o.unsent[1:]
	}
	return len(o.unsent) > 0 && lane.admits(o.sentBytes, o.unsent[0].footprint())
}

func (rs *requests) sendLane(lane Lane) {
	for o := &rs.outboxes[lane]; o.ready(lane); o.unsent = o.unsent[1:] {
		p := o.unsent[0]
		p.resendAt, o.sentBytes = rs.core.ticks+lostTicks[lane], o.sentBytes+p.footprint()
		p.hedged = false
		if rs.core.leader == rs.core.id {
			rs.core.enqueue(p.request)
		} else if leader := rs.core.peers[rs.core.leader]; leader != nil {
			rs.core.sendRequest(leader, leader.linkFor(p.request), p.request)
		}
	}
	rs.forwardedAt = rs.core.uptime()
}

// redirect sends every request again to a new leader. One that was only late to be heard still has them.
func (rs *requests) redirect() {
	if rs.core.leader != raft.None && rs.core.term != rs.sentInTerm {
		rs.sentTo, rs.sentInTerm = rs.core.leader, rs.core.term
		rs.resend(func(*pending) bool { return true })
	}
}

// resend sends again the requests that may have been lost, oldest first, unless nobody waits for them.
func (rs *requests) resend(lost func(*pending) bool) {
	now, resent := time.Now(), false
	for _, p := range rs.pending {
		if p.resendAt != 0 && !lost(p) {
			continue // Even if nobody waits for it, the leader holds it, so it keeps its room.
		}
		if cause := p.abandoned(now); cause != nil {
			rs.settle(p, change.Receipt{}, cause)
		} else if o := &rs.outboxes[p.lane()]; p.resendAt != 0 {
			p.resendAt, o.unsent, o.sentBytes = 0, append(o.unsent, p), o.sentBytes-p.footprint()
			p.repeated, resent = true, true
		}
	}
	for lane := Small; resent && lane < Lanes; lane++ {
		slices.SortFunc(rs.outboxes[lane].unsent, func(a, b *pending) int { return cmp.Compare(a.place, b.place) })
	}
}

func (rs *requests) tick() {
	rs.resend(func(p *pending) bool { return p.resendAt <= rs.core.ticks })
	rs.hedge()
}
