package api

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

// watchSilence is how long a watch waits for a record before it takes the node to be cut off from the
// log, which has a record every second even when nothing is written.
const watchSilence = 10 * time.Second

// shortMessageBytes is where the messages of an import or an unsifted event are cut. It would seldom fit one, so they are kept cheap to hold.
const shortMessageBytes = 256 << 10

// turnBytes is what a watcher holds while it reads something of unknown size: a batch from a voter, or an import's page.
// A batch is up to 4 MiB, as it arrives and once more, unless it is one larger record.
const turnBytes = 8 << 20

// watchService streams changes.
type watchService struct {
	v1.UnimplementedWatchServiceServer
	*readiness
	stretches *stretches
}

// Watch streams the changes after a token, in order. It never skips one: where it cannot go on, it ends
// with an error that says what to do.
func (s *watchService) Watch(req *v1.WatchRequest, stream grpc.ServerStreamingServer[v1.WatchResponse]) error {
	w, err := s.newWatcher(req, stream)
	if err != nil {
		return err
	}
	after, err := w.start(stream.Context(), req.GetOptionalStartCursor())
	if err != nil {
		return err
	}
	// The header tells a client with no token that every write from now on will be seen.
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	defer context.AfterFunc(s.draining, func() { cancel(errStopping()) })()
	w.silence = time.AfterFunc(watchSilence, func() {
		cancel(fault.Unavailable("this node has not heard from the log for %v; resume the watch on another", watchSilence))
	})
	defer w.silence.Stop()

	err = w.follow(ctx, after)
	switch {
	case errors.Is(err, change.ErrTrimmed):
		return errWatchTooOld("the log no longer holds the changes")
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return err
}

// errNoRoom says that a watcher must wait for memory. It does so without its batch, which it reads again in its turn.
var errNoRoom = errors.New("no room for the batch")

// follow delivers each stretch of the log after a revision.
func (w *watcher) follow(ctx context.Context, after tuple.Revision) error {
	defer w.server.stretches.join()()
	held := budget.Part{Grant: budget.FromContext(ctx)}
	held.Grant.TakeTurns()
	defer held.Release()
	for {
		s, err := w.server.stretches.after(ctx, after, func() (stretch, error) { return w.read(ctx, &held, after) })
		decodeBytes := siftBytes(s.encodedBytes)
		if err == nil {
			last := s.last()
			if err = w.deliver(ctx, &held, s); err == nil {
				after = last
				continue
			}
		}
		if !errors.Is(err, errNoRoom) {
			return err
		}
		stop := w.server.resetOnRecords(ctx, w.silence)
		// A batch may have grown by then, unless it is one larger record.
		err = held.AwaitTurn(ctx, max(decodeBytes, min(decodeBytes+turnBytes, siftBytes(turnBytes/2))))
		stop()
		if err != nil {
			return err
		}
	}
}

// read decodes a batch of the log. If it has no room for that, it returns only the batch's size.
func (w *watcher) read(ctx context.Context, held *budget.Part, after tuple.Revision) (stretch, error) {
	sizeBytes, decode, err := w.server.Feed.ReadEncoded(ctx, after, func() error { return grow(held, turnBytes) })
	if err != nil {
		return stretch{}, err
	}
	// All is charged in one step. Watchers that waited for more with a batch in hand would wait for each other.
	s := stretch{encodedBytes: sizeBytes}
	if err := grow(held, siftBytes(sizeBytes)); err != nil {
		return s, err
	}
	pace.Yield(ctx)
	s.records, err = decode()
	return s, err
}

// grow makes a part at least a size, or returns errNoRoom.
func grow(held *budget.Part, sizeBytes int) error {
	if !held.TryGrow(sizeBytes) {
		return errNoRoom
	}
	return nil
}

// resetOnRecords keeps a watch's silence timer from firing while the node applies records, so that one
// that waits for memory still learns when the node is cut off.
func (s *watchService) resetOnRecords(ctx context.Context, silence *time.Timer) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var looking sync.WaitGroup
	looking.Go(func() {
		for last := s.Replica.Head().Revision; pause.For(ctx, time.Second); {
			if now := s.Replica.Head().Revision; now > last {
				last = now
				silence.Reset(watchSilence)
			}
		}
	})
	return func() {
		cancel()
		looking.Wait()
	}
}

func errWatchTooOld(cause string) error {
	return fault.New(codes.OutOfRange, "", "%s that this watch needs next; "+
		"read or export the relationships again, and watch from that snapshot's token", cause)
}

type watcher struct {
	server *watchService
	stream grpc.ServerStreamingServer[v1.WatchResponse]
	// An update is sent if it matches any of the filters, or if there are none.
	filters []tuple.Filter
	index   tuple.FilterSet
	// unchecked holds the filters that have yet to fit a schema. An object type need not exist yet.
	unchecked   []tuple.Filter
	schemas     bool
	checkpoints bool
	// silence ends the watch if it fires.
	silence *time.Timer
}

func (s *watchService) newWatcher(req *v1.WatchRequest, stream grpc.ServerStreamingServer[v1.WatchResponse]) (*watcher, error) {
	types, filters, kinds := req.GetOptionalObjectTypes(), req.GetOptionalRelationshipFilters(), req.GetOptionalUpdateKinds()
	if len(types) > 0 && len(filters) > 0 {
		return nil, invalidf("a watch takes object types or relationship filters, not both")
	}
	if n := len(types) + len(filters); n > maxWatchFilters {
		return nil, invalidf("the watch has %d filters, but the maximum is %d", n, maxWatchFilters)
	}
	w := &watcher{
		server: s, stream: stream,
		schemas:     slices.Contains(kinds, v1.WatchKind_WATCH_KIND_INCLUDE_SCHEMA_UPDATES),
		checkpoints: slices.Contains(kinds, v1.WatchKind_WATCH_KIND_INCLUDE_CHECKPOINTS),
	}
	for _, name := range types {
		if err := tuple.ValidateType("object type", name); err != nil {
			return nil, invalid(err)
		}
		w.filters = append(w.filters, tuple.Filter{ResourceType: name})
	}
	for i, in := range filters {
		filter, err := filterOf(in)
		if err != nil {
			return nil, inItem("optional_relationship_filters", i, err)
		}
		w.filters = append(w.filters, filter)
		w.unchecked = append(w.unchecked, filter)
	}
	w.index = tuple.NewFilterSet(w.filters)
	return w, nil
}

// start returns the revision to watch from, once each filter is known to fit some schema from the cursor on.
func (w *watcher) start(ctx context.Context, cursor *v1.ZedToken) (after tuple.Revision, err error) {
	if cursor != nil {
		if after, err = w.server.revisionOf(ctx, cursor); err != nil {
			return 0, err
		}
		if err := w.server.checkAfterRestore(ctx, after); err != nil {
			return 0, err
		}
		if w.checkFilters(w.server.Replica.Head()) == nil {
			return after, nil
		}
	}
	present, err := w.server.proved.Latest(ctx)
	if err != nil {
		return 0, err
	}
	head := present.Timeless()
	if after == 0 {
		after = head.Revision
	}
	return after, w.checkFiltersSince(ctx, after, head)
}

// checkFiltersSince goes back through the schemas from a snapshot's to a revision's, until each filter has fitted one.
// A relation that has been dropped since that revision may have changes that the watcher has yet to see.
func (w *watcher) checkFiltersSince(ctx context.Context, after tuple.Revision, snap *replica.Snapshot) (err error) {
	for {
		if unfit := w.checkFilters(snap); unfit == nil || after >= snap.SchemaRevision {
			return unfit
		}
		switch snap, err = w.server.Replica.At(ctx, snap.SchemaRevision-1); {
		case err != nil && fault.From(err).Code == codes.OutOfRange: // The log's tail may be longer than the history.
			return nil
		case err != nil:
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

// checkFilters forgets the unchecked filters that fit a snapshot's schema, and returns the fault of the first that is left.
func (w *watcher) checkFilters(snap *replica.Snapshot) error {
	w.unchecked = slices.DeleteFunc(w.unchecked, func(f tuple.Filter) bool { return checkFilter(w.stream.Context(), snap.Schema, f) == nil })
	if len(w.unchecked) == 0 {
		return nil
	}
	return checkFilter(w.stream.Context(), snap.Schema, w.unchecked[0])
}

func (w *watcher) wants(k *tuple.Key) bool {
	return len(w.filters) == 0 || w.index.Matches(k)
}
