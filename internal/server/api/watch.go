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
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// watchSilence is how long a watch waits for a record before it takes the node to be cut off from the
// log, which has a record every second even when nothing is written.
const watchSilence = 10 * time.Second

// importMessageBytes is where an import's messages are cut. It would seldom fit one, so they are kept cheap to hold.
const importMessageBytes = 256 << 10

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
		return w.deliver(ctx, records)
	})
	switch {
	case errors.Is(err, change.ErrTrimmed):
		return errWatchTooOld("the log no longer holds the changes")
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return err
}

func errWatchTooOld(cause string) error {
	return fault.New(codes.OutOfRange, "", "%s that this watch needs next; "+
		"read or export the relationships again, and watch from that snapshot's token", cause)
}

type watcher struct {
	server *Server
	stream grpc.ServerStreamingServer[v1.WatchResponse]
	// An update is sent if it matches any of the filters, or if there are none.
	filters []tuple.Filter
	// checked holds the filters that must fit the schema. An object type need not exist yet.
	checked     []tuple.Filter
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
		w.filters = append(w.filters, tuple.Filter{ResourceType: name})
	}
	for i, in := range filters {
		filter, err := filterOf(in)
		if err != nil {
			return nil, inItem("optional_relationship_filters", i, err)
		}
		w.filters = append(w.filters, filter)
		w.checked = w.filters
	}
	return w, nil
}

// start returns the revision to watch from, once the filters are known to fit the schema.
func (w *watcher) start(ctx context.Context, cursor *v1.ZedToken) (after tuple.Revision, err error) {
	if cursor != nil {
		if after, err = w.server.revisionOf(ctx, cursor); err != nil {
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
	for _, filter := range w.checked {
		if err := snap.Schema.CheckFilter(filter); err != nil {
			return err
		}
	}
	return nil
}

func (w *watcher) wants(k tuple.Key) bool {
	return len(w.filters) == 0 || slices.ContainsFunc(w.filters, func(f tuple.Filter) bool { return f.Matches(k) })
}

// authorize is repeated because a watch may outlive the key that began it.
func (w *watcher) authorize() error { return callerOf(w.stream.Context()).check() }

func (w *watcher) deliver(ctx context.Context, records []change.Record) error {
	if err := w.authorize(); err != nil {
		return err
	}
	// Each watcher decodes the records for itself, and holds them while its client stalls.
	sizeBytes := 0
	for i := range records {
		sizeBytes += heldBytes(records[i].Updates)
	}
	held := budget.Part{Grant: budget.FromContext(ctx)}
	if err := held.Resize(ctx, sizeBytes); err != nil {
		return err
	}
	defer held.Release()
	for i := range records {
		var err error
		switch record := &records[i]; {
		case record.Kind == change.Write:
			err = w.sendWrite(record)
		case record.Kind == change.Schema && w.schemas:
			err = w.stream.Send(&v1.WatchResponse{ChangesThrough: w.server.token(record.Revision), SchemaUpdated: true})
		case record.Kind == change.Import:
			err = w.sendImport(ctx, record)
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

// heldBytes estimates the memory of a write's updates, and of the message that is made of some of them.
func heldBytes(updates []tuple.Update) int {
	textBytes := 0
	for i := range updates {
		textBytes += replyBytes(updates[i].Tuple)
	}
	return len(updates)*rowBytes + textBytes + min(textBytes, maxReplyBytes)
}

// commit sends the updates of one revision, as one message if they fit. Of several, only the last names the
// revision, so a client that resumes in the middle gets all of them again.
type commit struct {
	*watcher
	revision tuple.Revision
	metadata []byte
	maxBytes int

	updates   []tuple.Update
	sizeBytes int
}

func (c *commit) add(updates []tuple.Update) error {
	for _, u := range updates {
		if !c.wants(u.Key) {
			continue
		}
		if c.sizeBytes >= c.maxBytes {
			if err := c.send(c.updates, c.revision-1, c.metadata); err != nil {
				return err
			}
			c.updates, c.sizeBytes = nil, 0
		}
		c.updates, c.sizeBytes = append(c.updates, u), c.sizeBytes+replyBytes(u.Tuple)
	}
	return nil
}

func (c *commit) finish() error {
	if len(c.updates) == 0 {
		return nil
	}
	return c.send(c.updates, c.revision, c.metadata)
}

func (w *watcher) sendWrite(record *change.Record) error {
	c := commit{watcher: w, revision: record.Revision, metadata: record.Metadata, maxBytes: maxReplyBytes}
	if err := c.add(record.Updates); err != nil {
		return err
	}
	return c.finish()
}

// sendImport reads an import's rows from the nodes that hold them, since the log has none.
func (w *watcher) sendImport(ctx context.Context, record *change.Record) error {
	load, err := store.LoadOf(record)
	if err != nil {
		return err
	}
	c := commit{watcher: w, revision: record.Revision, metadata: load.Name().Metadata(), maxBytes: importMessageBytes}
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	err = w.server.Replica.EachImported(ctx, record.Revision, w.filters, func(page []tuple.Update) error {
		if err := w.authorize(); err != nil {
			return err
		}
		if err := held.Resize(ctx, heldBytes(page)+heldBytes(c.updates)); err != nil {
			return err
		}
		return c.add(page)
	})
	if err == nil {
		return c.finish()
	}
	if fault.From(err).Code == codes.OutOfRange {
		return errWatchTooOld("the history no longer holds the rows of the import")
	}
	return err
}

func (w *watcher) send(updates []tuple.Update, through tuple.Revision, metadata []byte) error {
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
