package api

import (
	"context"
	"errors"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/model/wire"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// watchSilence is how long a watch waits for a record before it takes the node to be cut off from the
// log, which has a record every second even when nothing is written.
const watchSilence = 10 * time.Second

// Watch streams the changes after a token, in order. It never skips one: where it cannot go on, it ends
// with an error that says what to do.
func (s *Server) Watch(req *v1.WatchRequest, stream grpc.ServerStreamingServer[v1.WatchResponse]) error {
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
	silence := time.AfterFunc(watchSilence, func() {
		cancel(fault.Unavailable("this node has not heard from the log for %v; resume the watch on another", watchSilence))
	})
	defer silence.Stop()

	err = s.Feed.Follow(ctx, after, func(records []change.Record) error {
		silence.Stop()
		defer silence.Reset(watchSilence)
		return w.deliver(records)
	})
	switch {
	case errors.Is(err, change.ErrTrimmed):
		return fault.New(codes.OutOfRange, "", "the log no longer holds the changes that this watch needs next; "+
			"read or export the relationships again, and watch from that snapshot's token")
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return err
}

type watcher struct {
	server *Server
	stream grpc.ServerStreamingServer[v1.WatchResponse]
	// Only one of types and filters is set. An update is sent if it matches any, or if there are none.
	types       []string
	filters     []tuple.Filter
	schemas     bool
	checkpoints bool
}

func (s *Server) newWatcher(req *v1.WatchRequest, stream grpc.ServerStreamingServer[v1.WatchResponse]) (*watcher, error) {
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
		w.types = append(w.types, name)
	}
	for i, in := range filters {
		filter, err := filterOf(in)
		if err != nil {
			return nil, inItem("optional_relationship_filters", i, err)
		}
		w.filters = append(w.filters, filter)
	}
	return w, nil
}

// start returns the revision to watch from, once the filters are known to fit the schema.
func (w *watcher) start(ctx context.Context, cursor *v1.ZedToken) (after tuple.Revision, err error) {
	if cursor.GetToken() != "" {
		if after, err = token.Decode(w.server.Replica.Cluster(), cursor.GetToken()); err != nil {
			return 0, err
		}
		if w.fits(w.server.Replica.Head()) == nil {
			return after, nil
		}
	}
	head, err := w.server.latest(ctx)
	if err != nil {
		return 0, err
	}
	if after == 0 {
		after = head.Revision
	}
	return after, w.fits(head)
}

func (w *watcher) fits(snap *replica.Snapshot) error {
	for _, filter := range w.filters {
		if err := snap.Schema.CheckFilter(filter); err != nil {
			return err
		}
	}
	return nil
}

func (w *watcher) wants(k tuple.Key) bool {
	return len(w.types)+len(w.filters) == 0 || slices.Contains(w.types, k.Resource.Type) ||
		slices.ContainsFunc(w.filters, func(f tuple.Filter) bool { return f.Matches(k) })
}

func (w *watcher) deliver(records []change.Record) error {
	// A watch may outlive the key that began it.
	if err := w.server.authorize(w.stream.Context(), v1.WatchService_Watch_FullMethodName); err != nil {
		return err
	}
	for i := range records {
		var err error
		switch record := &records[i]; {
		case record.Kind == change.Write:
			err = w.sendUpdates(record)
		case record.Kind == change.Schema && w.schemas:
			err = w.stream.Send(&v1.WatchResponse{ChangesThrough: w.server.token(record.Revision), SchemaUpdated: true})
		case record.Kind == change.Import:
			at := w.server.token(record.Revision).GetToken()
			err = fault.New(codes.FailedPrecondition, "UNSPECIFIED", "a bulk import was committed, and the log does not list its relationships; "+
				"read them at the token %s if you need them, and resume the watch from that token", at).With("imported_at", at)
		}
		if err != nil {
			return err
		}
	}
	if !w.checkpoints || len(records) == 0 {
		return nil
	}
	return w.stream.Send(&v1.WatchResponse{ChangesThrough: w.server.token(records[len(records)-1].Revision), IsCheckpoint: true})
}

// sendUpdates sends a write as one message if it fits. Of several, only the last names the write's
// revision, so a client that resumes in the middle gets all of it again.
func (w *watcher) sendUpdates(record *change.Record) error {
	var updates []tuple.Update
	sizeBytes := 0
	for _, u := range record.Updates {
		if !w.wants(u.Key) {
			continue
		}
		if sizeBytes >= maxReplyBytes {
			if err := w.send(updates, record.Revision-1, record.Metadata); err != nil {
				return err
			}
			updates, sizeBytes = nil, 0
		}
		updates, sizeBytes = append(updates, u), sizeBytes+replyBytes(u.Tuple)
	}
	if len(updates) == 0 {
		return nil
	}
	return w.send(updates, record.Revision, record.Metadata)
}

func (w *watcher) send(updates []tuple.Update, through tuple.Revision, metadata []byte) error {
	ctx, sizeBytes := w.stream.Context(), 0
	for i := range updates {
		sizeBytes += rowBytes + replyBytes(updates[i].Tuple)
	}
	message := budget.Part{Grant: budget.FromContext(ctx)}
	if err := message.Resize(ctx, sizeBytes); err != nil {
		return err
	}
	defer message.Release()
	messages, err := wire.Updates(updates)
	if err != nil {
		return err
	}
	response := &v1.WatchResponse{Updates: messages, ChangesThrough: w.server.token(through)}
	if len(metadata) > 0 {
		fields, err := tuple.DecodeContext(string(metadata))
		if err != nil {
			return err
		}
		response.OptionalTransactionMetadata, response.FullRevisionMetadata = fields, []*structpb.Struct{fields}
	}
	return w.stream.Send(response)
}
