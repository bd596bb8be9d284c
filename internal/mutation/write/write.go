// Package write turns a client's change into a proposal that the log can commit.
//
// Voters hold no graph, so a node evaluates whatever the change depends on at its own newest snapshot,
// and the proposal says what that was. The log rejects it if a later record changed any of that, and
// the node tries again at a newer snapshot. So a change that commits was valid where it committed,
// however stale the node was, and one that depends only on the schema costs one trip and no reads.
//
// Later attempts carry a ticket. If one of those is rejected too, the log holds back the writes that
// would spoil the next, so no change loses for ever to a relationship that is written all the time.
//
// The log cannot vouch for a refusal, so the node confirms each one at a fully consistent snapshot.
// If the request has an idempotency key, it also asks the log whether it has been committed before.
package write

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// A request gives up only after minAttempts and contendTime. Rivals go in turn, so the last of many needs as many.
	minAttempts = 24
	contendTime = 2 * time.Minute
	// The pause before a retry is random, up to a bound that doubles between these two.
	firstBackoff = time.Millisecond
	maxBackoff   = 250 * time.Millisecond
	// A later attempt rests on matches that outlast lastingFactor times what the request has taken so far.
	lastingFactor = 4
	// syncTimeout bounds the wait for a current snapshot. It is long enough for an election or two.
	syncTimeout   = 15 * time.Second
	replayTimeout = 5 * time.Minute
)

// Graph reads relationships at snapshots. *replica.Replica implements it.
type Graph interface {
	Head() *replica.Snapshot
	Fresh() bool
	Await(context.Context, tuple.Revision) (*replica.Snapshot, error)
	Sync(context.Context) (*replica.Snapshot, error)
	Pin(tuple.Revision) (release func())
	Probe(context.Context, *replica.Snapshot, []tuple.Key) ([]replica.Found, error)
	Scan(context.Context, *replica.Snapshot, tuple.Filter, replica.Cursor, int) ([]tuple.Tuple, replica.Cursor, error)
	EachImported(context.Context, tuple.Revision, []tuple.Filter, func([]tuple.Update) error) error
	CursorAfter(tuple.Filter, tuple.Key) replica.Cursor
	IsLarge(typeName string) bool
	KnowsRoom() bool
	CheckRoom(*change.Proposal) error
	WorthMeasuring(*replica.Snapshot, []tuple.Update) bool
	LimitGrowth(context.Context, *replica.Snapshot, *change.Proposal) error
}

// Log is a node's end of the log. *feed.Client implements it.
type Log interface {
	// Commit returns change.ErrConflict or change.ErrTooOld only if the proposal will never commit.
	Commit(context.Context, change.Proposal) (change.Receipt, error)
	// Submit is Commit, with a waiter in place of a goroutine. The waiter is not told an error that it returns.
	Submit(p *change.Proposal, deadline time.Time, waiter change.Waiter) error
	// IsBusy foretells that Submit would return change.ErrBusy for a key's write.
	IsBusy(key string, updates []tuple.Update) bool
	// CheckTime fails while a snapshot with that time may be far from the true one.
	CheckTime(tuple.Time) error
	Follow(ctx context.Context, after tuple.Revision, apply func([]change.Record) error) error
	Replay(ctx context.Context, after, through tuple.Revision, apply func([]change.Record) error) error
}

// Writer makes changes. It is safe for concurrent use.
type Writer struct {
	graph Graph
	log   Log

	bookmarks bookmarks
}

// New returns a writer that reads from graph and proposes to log.
func New(graph Graph, log Log) *Writer { return &Writer{graph: graph, log: log} }

// attempt is one try at a change.
type attempt struct {
	snap *replica.Snapshot
	// lasting is a time by which the try has probably ended, to judge by those before it.
	lasting tuple.Time
	// judgesByTime is set if whether it may commit depends on what has expired.
	judgesByTime bool
	// proposal is what the try fills in.
	proposal change.Proposal
}

func newAttempt(snap *replica.Snapshot, named change.Idempotency) attempt {
	return attempt{snap: snap, lasting: snap.Time, proposal: change.Proposal{ReadAt: snap.Revision, Idempotency: named}}
}

// commit calls prepare at newer and newer snapshots, until the log commits its proposal or it fails at a
// current one, which is known to hold every write acknowledged before the request arrived.
// An attempt is repeated only after a definite rejection: a write whose outcome is unknown
// could, if repeated, undo a later one.
func (w *Writer) commit(ctx context.Context, key IdempotencyKey, describe func(*digest), prepare func(*attempt) error) (change.Receipt, error) {
	return w.resume(ctx, started{}, key, describe, prepare)
}

// resume is commit, for a request that Start may have begun.
func (w *Writer) resume(ctx context.Context, from started, key IdempotencyKey, describe func(*digest), prepare func(*attempt) error) (change.Receipt, error) {
	if from.at == (moment{}) {
		from.at = w.now(key.Key != "")
	}
	snap := w.graph.Head()
	named := key.of(describe)
	err := w.CheckFormer(ctx, key, named)
	if err != nil {
		return change.Receipt{}, err
	}
	began := snap.Time
	var ticket uint64 // that the log has been shown
	current := false
	grace := w.graceOf(ctx, named, from.at)
	defer grace.end()
	try, err := 0, from.rejection
	if err != nil {
		try++
	}
	for ; try < minAttempts || time.Since(from.at.monotonic) < contendTime; try++ {
		if try > 0 {
			conflict, _ := errors.AsType[change.ConflictError](err)
			current = conflict.Revision == 0
			if snap, err = w.newer(ctx, try-1, conflict.Revision, named); err != nil {
				return change.Receipt{}, err
			}
		}
		if grace.over(snap) {
			return change.Receipt{}, fault.Unavailable("the log has not been asked about the request for over %v, and may have forgotten its Idempotency-Key meanwhile", change.KeyGrace)
		}
		a := newAttempt(snap, named)
		a.lasting += lastingFactor * (snap.Time - began)
		err = snap.Usable()
		if err == nil {
			err = prepare(&a)
		}
		if err == nil && (from.measure || w.graph.WorthMeasuring(snap, a.proposal.Updates)) {
			err = w.graph.LimitGrowth(ctx, snap, &a.proposal)
		}
		if err == nil {
			if try > 0 && ticket == 0 {
				ticket = rand.Uint64() | 1
			}
			a.proposal.Ticket, a.proposal.Author = ticket, change.AuthorIn(ctx).KeyName()
			lateAt := change.AuthorIn(ctx).Until(&a.proposal)
			a.proposal.CommitBefore(lateAt)
			w.waiveTime(&a, lateAt)
			var receipt change.Receipt
			receipt, err = w.offer(ctx, &a)
			switch noRoom := errors.Is(err, change.ErrNoRoom); {
			case noRoom && current:
				return w.refuse(ctx, &a, ticket, err)
			case !noRoom && !outdated(err):
				return receipt, err
			}
		} else if current {
			return w.refuse(ctx, &a, ticket, err)
		}
	}
	return change.Receipt{}, fault.New(codes.Aborted, "SERIALIZATION_FAILURE",
		"%s: in each attempt for over %v, another write changed what this one depends on; try again", named.Unwritten(), contendTime)
}

// outdated reports whether the log has rejected a proposal that it might accept from a newer snapshot.
func outdated(err error) bool {
	return errors.Is(err, change.ErrConflict) || errors.Is(err, change.ErrTooOld)
}

// mayPropose is the last question before any attempt goes to the log.
func (w *Writer) mayPropose(p *change.Proposal, author change.Author) error {
	if !p.IsInquiry() { // That makes no record.
		if err := w.graph.CheckRoom(p); err != nil {
			return err
		}
	}
	return author.Permitted()
}

func (w *Writer) propose(ctx context.Context, p change.Proposal) (change.Receipt, error) {
	if err := w.mayPropose(&p, change.AuthorIn(ctx)); err != nil {
		return change.Receipt{}, err
	}
	receipt, err := w.log.Commit(ctx, p)
	if !p.Keyed() {
		receipt.Result = p.Result // The log carries it only for a key.
	}
	return receipt, err
}

// newer returns a snapshot for the attempt after the given one. If the log has not said at which revision it rejected
// that, the snapshot is a current one. Asking for one takes as long as an attempt.
func (w *Writer) newer(ctx context.Context, try int, rejectedAt tuple.Revision, named change.Idempotency) (snap *replica.Snapshot, err error) {
	bounded, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	if try > 0 {
		pause.For(bounded, rand.N(min(firstBackoff<<min(try, minAttempts), maxBackoff)))
	}
	if rejectedAt != 0 {
		snap, err = w.graph.Await(bounded, rejectedAt)
	} else {
		snap, err = w.graph.Sync(bounded)
	}
	if err != nil && ctx.Err() == nil {
		return nil, fault.Unavailable("%s: this node could not catch up with the log: %v", named.Unwritten(), err)
	}
	return snap, err
}
