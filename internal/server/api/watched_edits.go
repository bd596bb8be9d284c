package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/storage/replica"
)

// editBytes is the memory of a request that waits, without its checks, removals and token.
const editBytes = 512

// watchEdit is one request of a stream of watched checks.
type watchEdit struct {
	checks      []watchedCheck
	remove      []uint32
	consistency *v1.Consistency
	// sizeBytes is what it has been charged, beside its checks.
	sizeBytes int
	// Once it is ready, least is the revision that it asks for, and head a snapshot that has it.
	least tuple.Revision
	head  *replica.Snapshot
}

// watchEdits holds a stream's requests from their arrival until they are applied, in order.
//
// One goroutine reads them, and another waits for their rates and snapshots. So those waits
// delay no round, and leave no request unseen in the stream's window.
type watchEdits struct {
	*gate
	grant *budget.Grant
	// arrived and readied are woken when a request joins waiting and ready.
	arrived, readied chan struct{}

	mu             sync.Mutex // guards the fields below
	waiting, ready []*watchEdit
	// received counts all the requests that have arrived.
	received int
}

func newWatchEdits(ctx context.Context, g *gate) *watchEdits {
	return &watchEdits{gate: g, grant: budget.FromContext(ctx), arrived: make(chan struct{}, 1), readied: make(chan struct{}, 1)}
}

func (q *watchEdits) count() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.received
}

// take returns the requests that are ready, up to the first that does not fit.
func (q *watchEdits) take(fits func(*watchEdit) bool) (taken []*watchEdit) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.ready) > 0 && fits(q.ready[0]) {
		taken = append(taken, q.ready[0])
		q.ready[0], q.ready = nil, q.ready[1:]
	}
	return taken
}

func (q *watchEdits) read(ctx context.Context, receive func() (*watching.WatchChecksRequest, error)) (err error) {
	defer fault.Contain(&err)
	for {
		req, err := receive()
		switch ended := errors.Is(err, io.EOF); {
		case ended && q.count() == 0:
			return invalidf("the stream has no request")
		case ended:
			return nil
		case err != nil:
			return err
		}
		q.mu.Lock()
		q.received++
		q.mu.Unlock()
		edit, err := q.editOf(ctx, req)
		if err != nil {
			return err
		}
		q.mu.Lock()
		q.waiting = append(q.waiting, edit)
		q.mu.Unlock()
		pause.Wake(q.arrived)
	}
}

func tooManyWatched(count int) error {
	return exceeds("TOO_MANY_CHECKS_IN_REQUEST", "the number of watched checks", count, maxWatchedChecks, "check_count", "maximum_checks_allowed")
}

// editOf validates a request as far as that needs no schema, and pays for it.
func (q *watchEdits) editOf(ctx context.Context, req *watching.WatchChecksRequest) (*watchEdit, error) {
	items := req.GetItems()
	switch {
	case len(items) > maxWatchedChecks:
		return nil, tooManyWatched(len(items))
	case req.GetConsistency().GetAtExactSnapshot() != nil:
		return nil, invalidf("a watched check follows the present, so it cannot be at_exact_snapshot; use at_least_as_fresh")
	}
	edit := &watchEdit{remove: req.GetRemove(), consistency: req.GetConsistency()}
	edit.sizeBytes = editBytes + 4*cap(edit.remove) + edit.consistency.SizeVT()
	if err := q.grant.Await(ctx, edit.sizeBytes+len(items)*watchedBytes); err != nil {
		return nil, err
	}
	edit.checks = make([]watchedCheck, len(items))
	step, keyName, moreBytes := pace.Pacer(ctx), callerOf(ctx).keyName, 0
	for i, item := range items {
		step()
		request, err := checkOf(item)
		if err != nil {
			return nil, inItem("items", i, err)
		}
		c := &edit.checks[i]
		c.Request, c.Client = request, keyName
		c.encodedContext, _ = tuple.EncodeContext(item.GetContext()) // checkOf has validated it.
		sizeBytes := item.SizeVT() + contextValueBytes(c.encodedContext)
		c.sizeBytes, moreBytes = int32(watchedBytes+sizeBytes), moreBytes+sizeBytes
	}
	return edit, q.grant.Await(ctx, moreBytes) // Until now the request's own charge has covered these.
}

// prepare makes each request ready, until the context ends or one fails.
func (q *watchEdits) prepare(ctx context.Context) (err error) {
	defer fault.Contain(&err)
	for {
		select {
		case <-q.arrived:
		case <-ctx.Done():
			return nil
		}
		q.mu.Lock()
		edits := q.waiting
		q.waiting = nil
		q.mu.Unlock()
		var latest *replica.Snapshot // These have all arrived, so they share one trip to the leader.
		for _, edit := range edits {
			if latest, err = q.await(ctx, edit, latest); err != nil {
				return err
			}
			q.mu.Lock()
			q.ready = append(q.ready, edit)
			q.mu.Unlock()
			pause.Wake(q.readied)
		}
	}
}

// await waits for a request's rate and snapshot, and completes its validation. It takes and
// returns the latest snapshot since the request arrived, which is nil until one has been needed.
func (q *watchEdits) await(ctx context.Context, edit *watchEdit, latest *replica.Snapshot) (*replica.Snapshot, error) {
	if err := callerOf(ctx).awaitRate(ctx, len(edit.checks)); err != nil {
		return nil, err
	}
	want, err := q.consistencyOf(ctx, edit.consistency)
	if err != nil {
		return nil, err
	}
	if want.mode == token.FullyConsistent || want.mode == token.AfterSpiceDB {
		if latest == nil {
			if latest, err = q.reach(ctx, want); err != nil {
				return nil, err
			}
		}
		want = consistency{token.AtLeastAsFresh, q.stamp(latest.Revision)}
	}
	edit.least = want.Revision
	if edit.head, err = q.reach(ctx, want); err != nil {
		return nil, err
	}
	step := pace.Pacer(ctx)
	for i := range edit.checks {
		step()
		r := &edit.checks[i].Request
		if err := cmp.Or(edit.head.Schema.CheckIDs(r.Resource.ID, r.Subject.ID), refuseWildcard(r)); err != nil {
			return nil, inItem("items", i, err)
		}
	}
	return latest, nil
}
