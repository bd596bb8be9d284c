package api

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// roundInterval leaves half of the promised second to the round itself.
	roundInterval = 500 * time.Millisecond
	// costlyTime is how long after a checkpoint costly checks may hold back the next.
	costlyTime = watching.MaxSilence - time.Second
	// costlyWork is how much of that they must have worked to be blamed for it.
	costlyWork = costlyTime / 4
)

// watchedService tells clients when the answers of their checks change.
type watchedService struct {
	watching.UnimplementedWatchedCheckServiceServer
	*gate
	checkAll func(context.Context, *replica.Snapshot, []check.Request) ([]check.Outcome, error)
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

// watchStream is one stream of watched checks. They are made again and again on the ordinary path,
// in rounds, and the client is sent the differences. So whatever can change an answer is noticed,
// and nothing here knows what those things are.
//
// Invariants:
//   - No message has an older snapshot than the one before it.
//   - At a checkpoint, every answer that the client holds is right at that checkpoint's snapshot.
//   - A checkpoint follows the first answers of all checks that had arrived when it fell due.
//
// Slow checks hold up a round, but no news: while it waits for them, later rounds make the other
// checks. One that has something to send takes its place, and must make the slow checks afresh.
type watchStream struct {
	*watchedService
	watchSet
	stream grpc.ServerStream
	caller *caller
	quota  *watchQuota
	edits  *watchEdits
	opened time.Time
	// next rings when a round is due.
	next *time.Timer
	// least is the oldest revision at which a new round may be made.
	least tuple.Revision
	// newest is when the newest round of all the quick checks began.
	newest time.Time
	// rounds counts those that have begun, and applied the requests.
	rounds, applied int
	// due is how many requests had arrived when the next checkpoint fell due. It is zero until that
	// checkpoint has been held back for them.
	due int
	// vouched is the time of the last checkpoint, or of the first round until hasVouched is set.
	vouched    time.Time
	hasVouched bool
	// work is that of the slow checks since the last checkpoint.
	work check.WorkMeter
	// trouble is why the last round had no checkpoint, if that is known.
	trouble error
}

func (s *watchedService) watch(stream grpc.ServerStream, receive func() (*watching.WatchChecksRequest, error)) error {
	var preparing sync.WaitGroup
	defer preparing.Wait()
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	defer context.AfterFunc(s.node.draining, func() { end(errStopping()) })()
	w := &watchStream{watchedService: s, stream: stream, caller: callerOf(ctx), edits: newWatchEdits(ctx, s.gate), opened: time.Now()}
	w.grant, w.quota = budget.FromContext(ctx), w.caller.newWatchQuota()
	defer w.quota.release()
	endOn := func(err error) {
		if err != nil {
			end(err)
		}
	}
	go func() { endOn(w.edits.read(ctx, receive)) }()
	preparing.Go(func() { endOn(w.edits.prepare(ctx)) })
	err := w.run(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (w *watchStream) run(ctx context.Context) error {
	select {
	case <-w.edits.readied:
	case <-ctx.Done():
		return ctx.Err()
	}
	w.vouched, w.next = time.Now(), time.NewTimer(0)
	for {
		isDue := false
		select {
		case <-w.next.C:
			isDue = true
		case <-w.edits.readied:
		case <-ctx.Done():
			return ctx.Err()
		}
		before := w.newest
		if err := w.makeRound(ctx, isDue); err != nil {
			return err
		}
		if w.newest.After(before) { // The round has passed over every check, so it pays for one more pass.
			w.dropRemoved(ctx)
		}
	}
}

func (w *watchStream) applyAll(ctx context.Context, edits []*watchEdit) error {
	for _, edit := range edits {
		if err := w.apply(ctx, edit); err != nil {
			return err
		}
		w.applied, w.least = w.applied+1, max(w.least, edit.head.Revision)
	}
	return w.quota.hold(w.live)
}

// begin applies all the requests that are ready, and returns a round that has made their quick checks.
func (w *watchStream) begin(ctx context.Context) (*watchRound, error) {
	pace.Yield(ctx) // Otherwise the wait would be charged as work.
	from := len(w.checks)
	if err := w.applyAll(ctx, w.edits.take(func(*watchEdit) bool { return true })); err != nil {
		return nil, err
	}
	r, err := w.newRound(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.makeQuick(from, nil); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

// makeRound makes every check at one snapshot, and then sends a checkpoint if it may.
// A round that is not yet due ends with the new checks, if those are quickly made.
func (w *watchStream) makeRound(ctx context.Context, isDue bool) error {
	from, due := len(w.checks), cmp.Or(w.due, w.edits.count())
	r, err := w.begin(ctx)
	if err != nil {
		return err
	}
	defer func() { r.close() }()
	if !isDue && len(w.positions(from, r.lacks)) == 0 && time.Since(r.began) < roundInterval/4 {
		return nil
	}
	defer func() {
		if w.applied < w.edits.count() { // The round may have passed over a request that it did not suit.
			pause.Wake(w.edits.readied)
		}
	}()
	if err := r.makeAll(); err != nil {
		return err
	}
	w.newest = r.began
	w.schedule(roundInterval / 2)
	for overdue := time.After(max(time.Until(w.vouched.Add(costlyTime)), roundInterval/2)); r.isBusy(); {
		select {
		case o := <-r.ended:
			err = r.settleSlow(&o)
		case <-w.edits.readied:
			err = r.join()
		case <-w.next.C:
			w.newest = time.Now()
			r, err = w.lookAhead(ctx, r)
			w.schedule(roundInterval / 2)
		case <-overdue:
			var failed bool
			if failed, err = r.failCostly(); failed && err == nil {
				return w.conclude(r, due)
			}
			overdue = time.After(roundInterval / 2)
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
	return w.conclude(r, due)
}

// schedule sets the time of the next round. It leaves at least some time, for slow checks.
func (w *watchStream) schedule(least time.Duration) {
	w.next.Reset(max(roundInterval-time.Since(w.newest), least))
}

// lookAhead makes the other checks at a newer snapshot while a round waits for its slow ones.
// It returns the round that is to go on, even beside an error.
func (w *watchStream) lookAhead(ctx context.Context, slow *watchRound) (*watchRound, error) {
	if err := cmp.Or(w.checkSilence(slow.passing), slow.join()); err != nil {
		return slow, err
	}
	applied := w.applied
	r, err := w.begin(ctx)
	if err != nil {
		return slow, err
	}
	err = r.makeBeside(slow)
	if err != nil || (!r.changed && w.applied == applied) {
		r.close()
		return slow, err
	}
	slow.close()
	r.queue(r.positions(0, r.lacks))
	return r, nil
}

// conclude sends the checkpoint of a round that has made every check, unless a check lacks an answer.
func (w *watchStream) conclude(r *watchRound, due int) error {
	w.schedule(0)
	if w.due = 0; w.applied < due {
		w.due = due
		return w.checkSilence(cmp.Or(r.passing, errRequestWaits))
	}
	if r.passing != nil || time.Since(r.began) >= watching.MaxSilence {
		return w.checkSilence(r.passing)
	}
	if !r.changed && w.hasVouched && time.Since(w.vouched) <= roundInterval*3/2 {
		return nil
	}
	err := w.stream.SendMsg(&watching.WatchChecksResponse{CheckedAt: r.at, SecondsOpen: time.Since(w.opened).Seconds()})
	w.vouched, w.hasVouched, w.trouble = time.Now(), true, nil
	w.work.Reset()
	return err
}

var (
	errRequestWaits error = fault.Unavailable("a request has waited for %v, for its key's rate or for its snapshot; send fewer, or try another node", watching.MaxSilence)
	errRoundIsSlow  error = fault.Unavailable("this node takes over %v to make the watched checks; watch fewer, or try another", watching.MaxSilence)
)

// checkSilence ends a stream whose checkpoint has been held back for so long that its client trusts no answer.
func (w *watchStream) checkSilence(trouble error) error {
	if w.trouble = cmp.Or(trouble, w.trouble); time.Since(w.vouched) < watching.MaxSilence+2*roundInterval {
		return nil
	}
	return cmp.Or(w.trouble, errRoundIsSlow)
}
