package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Watched checks are made again and again on the ordinary path, in rounds, and the client is sent the differences.
// So whatever can change an answer is noticed, and nothing here knows what those things are.

const (
	maxWatchedChecks = 100_000
	// roundInterval leaves half of the promised second to the round itself.
	roundInterval = 500 * time.Millisecond
	// checksPerStep are evaluated together, and their changes sent before the next.
	checksPerStep = 1024
	// watchedBytes is a check's memory without its strings and context, with the room that growing slices leave.
	watchedBytes = 640
	// changesBytes is where a message of changes is cut.
	changesBytes = 256 << 10
)

// watchedService tells clients when the answers of their checks change.
type watchedService struct {
	watching.UnimplementedWatchedCheckServiceServer
	*gate
}

// WatchChecks watches the checks of one request.
func (s *watchedService) WatchChecks(req *watching.WatchChecksRequest, stream grpc.ServerStreamingServer[watching.WatchChecksResponse]) error {
	return s.watch(stream, func() (next *watching.WatchChecksRequest, _ error) {
		if next, req = req, nil; next == nil {
			return nil, io.EOF
		}
		return next, nil
	})
}

// WatchChecksBidi watches the checks that a stream of requests adds, until it removes them.
func (s *watchedService) WatchChecksBidi(stream grpc.BidiStreamingServer[watching.WatchChecksRequest, watching.WatchChecksResponse]) error {
	return s.watch(stream, stream.Recv)
}

// watchSet is the checks of one stream.
type watchSet struct {
	*gate
	stream grpc.ServerStream
	caller *caller
	grant  *budget.Grant
	// requests and checks are in step, and in the order of their indexes.
	requests []check.Request
	checks   []watchedCheck
	// added counts all the checks that the stream has had, and live those that it has not removed.
	added, live int
	// least is the oldest revision that may answer, so that no answer goes back.
	least tuple.Revision
}

type watchedCheck struct {
	index     uint32
	sizeBytes int32
	removed   bool
	// told stands for the last answer that was sent, and is empty before the first.
	told string
	// context is encoded, for the decision log.
	context string
}

// watchEdit is a request that has been validated and paid for.
type watchEdit struct {
	requests []check.Request
	checks   []watchedCheck
	remove   []uint32
	least    tuple.Revision
}

func (s *watchedService) watch(stream grpc.ServerStream, receive func() (*watching.WatchChecksRequest, error)) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	defer context.AfterFunc(s.node.draining, func() { end(errStopping()) })()
	w := &watchSet{gate: s.gate, stream: stream, caller: callerOf(ctx), grant: budget.FromContext(ctx)}
	edits := make(chan watchEdit)
	go func() {
		if err := w.read(ctx, receive, edits); err != nil {
			end(err)
		}
	}()
	err := w.run(ctx, edits)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// read has a goroutine of its own, so that a request which waits, as for its token, delays no round. It uses none of the set's checks.
func (w *watchSet) read(ctx context.Context, receive func() (*watching.WatchChecksRequest, error), edits chan<- watchEdit) (err error) {
	defer fault.Contain(&err)
	for first := true; ; first = false {
		req, err := receive()
		switch ended := errors.Is(err, io.EOF); {
		case ended && first:
			return invalidf("the stream has no request")
		case ended:
			return nil
		case err != nil:
			return err
		}
		edit, err := w.editOf(ctx, req)
		if err != nil {
			return err
		}
		select {
		case edits <- edit:
		case <-ctx.Done():
			return nil
		}
	}
}

func tooManyWatched(count int) error {
	return exceeds("TOO_MANY_CHECKS_IN_REQUEST", "the number of watched checks", count, maxWatchedChecks, "check_count", "maximum_checks_allowed")
}

func (w *watchSet) editOf(ctx context.Context, req *watching.WatchChecksRequest) (edit watchEdit, err error) {
	items := req.GetItems()
	switch {
	case len(items) > maxWatchedChecks:
		return edit, tooManyWatched(len(items))
	case req.GetConsistency().GetAtExactSnapshot() != nil:
		return edit, invalidf("a watched check follows the present, so it cannot be at_exact_snapshot; use at_least_as_fresh")
	}
	if err := w.caller.awaitRate(ctx, len(items)); err != nil {
		return edit, err
	}
	snap, err := w.snapshot(ctx, req.GetConsistency())
	if err != nil {
		return edit, err
	}
	if err := w.grant.Await(ctx, len(items)*watchedBytes); err != nil {
		return edit, err
	}
	edit = watchEdit{make([]check.Request, len(items)), make([]watchedCheck, len(items)), req.GetRemove(), snap.Revision}
	step, moreBytes := pace.Pacer(ctx), 0
	for i, item := range items {
		step()
		r, c := &edit.requests[i], &edit.checks[i]
		if *r, err = checkOf(item); err == nil {
			err = cmp.Or(snap.Schema.CheckIDs(r.Resource.ID, r.Subject.ID), refuseWildcard(r))
		}
		if err != nil {
			return edit, inItem("items", i, err)
		}
		r.Client = w.caller.keyName
		c.context, _ = tuple.EncodeContext(item.GetContext()) // checkOf has validated it.
		sizeBytes := item.SizeVT() + contextValueBytes(c.context)
		c.sizeBytes, moreBytes = int32(watchedBytes+sizeBytes), moreBytes+sizeBytes
	}
	return edit, w.grant.Await(ctx, moreBytes) // Until now the request's own charge has covered these.
}

func (w *watchSet) run(ctx context.Context, edits <-chan watchEdit) error {
	quota := w.caller.newWatchQuota()
	defer quota.release()
	rounds := time.NewTicker(roundInterval)
	defer rounds.Stop()
	var lastCheckpoint, failingSince time.Time
	for started := false; ; started = true {
		from, ticks := 0, rounds.C
		if !started {
			ticks = nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
			pace.Yield(ctx) // Otherwise the wait would be charged as work.
			w.dropRemoved(ctx)
		case edit := <-edits: // Its checks are answered at once, and the next round's checkpoint covers them.
			pace.Yield(ctx)
			if err := w.apply(ctx, edit); err != nil {
				return err
			}
			from = len(w.checks) - len(edit.checks)
		}
		if err := quota.hold(w.live); err != nil {
			return err
		}
		began := time.Now()
		r, err := w.recheck(ctx, from)
		switch {
		case err != nil:
			return err
		case from > 0:
		case r.passing == nil && time.Since(began) < watching.MaxSilence:
			failingSince = time.Time{}
			if r.changed || time.Since(lastCheckpoint) > roundInterval*3/2 {
				if err := w.stream.SendMsg(&watching.WatchChecksResponse{CheckedAt: r.at}); err != nil {
					return err
				}
				lastCheckpoint = time.Now()
			}
		case failingSince.IsZero():
			failingSince = time.Now()
		case time.Since(failingSince) >= watching.MaxSilence:
			return cmp.Or(r.passing, error(fault.Unavailable("this node takes over %v to make the watched checks; watch fewer, or try another", watching.MaxSilence)))
		}
	}
}

func (w *watchSet) apply(ctx context.Context, edit watchEdit) error {
	step := pace.Pacer(ctx)
	for _, index := range edit.remove {
		if step(); int(index) >= w.added {
			return invalidf("remove has the index %d, but earlier requests have added only %d checks", index, w.added)
		}
		i, found := slices.BinarySearchFunc(w.checks, index, func(c watchedCheck, index uint32) int { return cmp.Compare(c.index, index) })
		if found && !w.checks[i].removed {
			w.checks[i].removed = true
			w.live--
		}
	}
	if w.live += len(edit.checks); w.live > maxWatchedChecks {
		return tooManyWatched(w.live)
	}
	if w.added+len(edit.checks) > math.MaxInt32 {
		return fault.Unavailable("the stream has used all its indexes; open another")
	}
	for i := range edit.checks {
		edit.checks[i].index = uint32(w.added + i)
	}
	w.requests, w.checks = append(w.requests, edit.requests...), append(w.checks, edit.checks...)
	w.added, w.least = w.added+len(edit.checks), max(w.least, edit.least)
	return nil
}

// dropRemoved is left to the next round, since it moves every check.
func (w *watchSet) dropRemoved(ctx context.Context) {
	if w.live == len(w.checks) {
		return
	}
	step, kept, freedBytes := pace.Pacer(ctx), 0, 0
	for i, c := range w.checks {
		if i%checksPerStep == 0 {
			step()
		}
		if c.removed {
			freedBytes += int(c.sizeBytes)
			continue
		}
		w.requests[kept], w.checks[kept] = w.requests[i], c
		kept++
	}
	w.requests, w.checks = slices.Delete(w.requests, kept, len(w.requests)), slices.Delete(w.checks, kept, len(w.checks))
	if kept < cap(w.checks)/2 {
		w.requests, w.checks = slices.Clone(w.requests), slices.Clone(w.checks)
	}
	w.grant.Return(freedBytes)
}

// watchRound is one pass over some checks, at one snapshot.
type watchRound struct {
	at      *v1.ZedToken
	changed bool
	// passing is a failure that a later round may not have. It is no answer, so it is not sent, and nor is a checkpoint.
	passing error
}

// recheck makes the checks from a position on, and sends the answers that have changed.
func (w *watchSet) recheck(ctx context.Context, from int) (r watchRound, _ error) {
	snap, err := w.reach(ctx, consistency{token.AtLeastAsFresh, w.stamp(w.least)})
	if err != nil {
		return r, err
	}
	snap = w.prefer(snap, w.least)
	defer w.Replica.Pin(snap.Revision)()
	w.least, r.at = snap.Revision, w.token(snap.Revision)
	for ; from < len(w.checks) && err == nil; from += checksPerStep {
		err = w.step(ctx, snap, from, &r)
	}
	return r, err
}

func (w *watchSet) step(ctx context.Context, snap *replica.Snapshot, from int, r *watchRound) error {
	outcomes, err := w.checkInReach(ctx, snap, w.requests[from:min(from+checksPerStep, len(w.requests))])
	if err != nil {
		return err
	}
	response, sizeBytes := &watching.WatchChecksResponse{CheckedAt: r.at}, 0
	for i := range outcomes {
		change, passing := w.changeOf(from+i, &outcomes[i], r.at)
		if r.passing = cmp.Or(r.passing, passing); change != nil {
			r.changed, response.Changes, sizeBytes = true, append(response.Changes, change), sizeBytes+change.SizeVT()
		}
		if sizeBytes >= changesBytes || (len(response.Changes) > 0 && i == len(outcomes)-1) {
			if err := w.stream.SendMsg(response); err != nil {
				return err
			}
			response, sizeBytes = &watching.WatchChecksResponse{CheckedAt: r.at}, 0
		}
	}
	return nil
}

// changeOf returns nil if the client has been told of a check's outcome already, or if the outcome is a passing failure.
func (w *watchSet) changeOf(i int, o *check.Outcome, at *v1.ZedToken) (_ *watching.CheckChange, passing error) {
	c, request := &w.checks[i], &w.requests[i]
	told := string(loggedOutcomes[permissionshipOf(o.Answer)]) + strings.Join(o.Missing, ",")
	var failure *status.Status
	if o.Err != nil {
		failure = statusOf(conceal(w.caller.lastKey(), w.caller.name, o.Err))
		if slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, failure.Code()) {
			return nil, o.Err
		}
		told = failure.Code().String() + fault.ReasonOf(failure)
	}
	if told == c.told {
		return nil, nil
	}
	c.told = told
	if w.Decisions != nil {
		d := w.caller.newDecision(w.stream.Context(), incoming{w.stream.Context()}, failure)
		d.Resource, d.Permission, d.Subject, d.Context = request.Resource, request.Permission, request.Subject, c.context
		d.Outcome, d.Missing, d.Token = loggedOutcomes[permissionshipOf(o.Answer)], o.Missing, at.GetToken()
		w.Decisions.Record(&d)
	}
	if failure != nil {
		return &watching.CheckChange{Index: c.index, Answer: &watching.CheckChange_Error{Error: failure.Proto()}}, nil
	}
	answer := &watching.CheckChange_Permissionship{Permissionship: permissionshipOf(o.Answer)}
	return &watching.CheckChange{Index: c.index, Answer: answer, MissingRequiredContext: o.Missing}, nil
}
