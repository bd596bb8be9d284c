package api

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/log/feed"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// updatesPerStep take some microseconds to sift.
	updatesPerStep = 256
	// eventBytes is an event without its updates and metadata.
	eventBytes = 128
	// besidePackedBytes is what a watcher needs beside a packed record: for what it copies out, or for one of the record's messages.
	besidePackedBytes = 8 << 20
)

// event is what a watcher wants of one record. It is compact, and keeps none of the record in memory unless a copy would be large too,
// since a client may stall.
type event struct {
	kind     change.Kind
	revision tuple.Revision
	metadata []byte
	// updates holds those of a write, as tuple.AppendUpdate wrote them.
	updates string
	// unsifted is set if they are a packed record's own, with those that the watcher does not want.
	unsifted bool
}

// siftBytes is what deliver needs for a batch: the batch, the decoder's copy, the events, and the decoded updates.
//
// A packed one is held only once, so the smallest node has room for the largest change beside a watcher on each connection that it admits.
func siftBytes(batchBytes int) int {
	if batchBytes > feed.PackedBytes {
		return batchBytes + besidePackedBytes
	}
	return budget.Copies * batchBytes
}

// deliver sends what the watcher wants of a stretch, or returns errNoRoom before it has sent any. It lets go of
// the stretch before it sends. The silence timer stops meanwhile.
func (w *watcher) deliver(ctx context.Context, held *budget.Part, s stretch) error {
	sizeBytes, last := s.encodedBytes, s.last()
	if err := cmp.Or(ctx.Err(), grow(held, siftBytes(sizeBytes))); err != nil {
		return err
	}
	w.silence.Stop()
	defer w.silence.Reset(watchSilence)
	defer held.Release()
	if err := held.Resize(ctx, siftBytes(sizeBytes)); err != nil { // It holds at least that, so this does not wait.
		return err
	}
	pace.Yield(ctx)
	events, err := w.eventsOf(s.records, pace.Pacer(ctx))
	if err != nil {
		return err
	}
	if sizeBytes > feed.PackedBytes && !slices.ContainsFunc(events, func(e event) bool { return e.unsifted }) {
		sizeBytes = 0 // Nothing keeps the batch, and a whole message may need its room.
	}
	for _, e := range events {
		if sizeBytes += eventBytes + len(e.metadata); !e.unsifted {
			sizeBytes += len(e.updates)
		}
	}
	if err := held.Resize(ctx, sizeBytes); err != nil {
		return err
	}
	return w.sendEvents(ctx, events, last)
}

func (w *watcher) eventsOf(records []change.Record, step func()) (events []event, _ error) {
	var wanted []*tuple.Update
	examined := 0
	for i := range records {
		r := &records[i]
		wanted = wanted[:0]
		for j := range r.Updates {
			if examined++; examined%updatesPerStep == 0 {
				step()
			}
			if u := &r.Updates[j]; w.wants(&u.Key) {
				wanted = append(wanted, u)
			}
		}
		switch {
		case r.Packed != "":
			events = append(events, w.eventOfPacked(r, step))
		case r.Kind == change.Write && len(wanted) > 0:
			events = append(events, event{kind: r.Kind, revision: r.Revision, metadata: bytes.Clone(r.Metadata), updates: encodeUpdates(wanted)})
		case r.Kind == change.Schema && w.schemas:
			events = append(events, event{kind: r.Kind, revision: r.Revision})
		case r.Kind == change.Import:
			load, err := store.LoadOf(r)
			if err != nil {
				return nil, err
			}
			events = append(events, event{kind: r.Kind, revision: r.Revision, metadata: load.Name().Metadata()})
		}
	}
	return events, nil
}

// eventOfPacked copies the updates that the watcher wants, unless they are too many for one message.
func (w *watcher) eventOfPacked(r *change.Record, step func()) event {
	e := event{kind: r.Kind, revision: r.Revision, metadata: bytes.Clone(r.Metadata)}
	var wanted []byte
	for u := range w.wantedOf(r.Packed, step) {
		if len(wanted) >= maxReplyBytes {
			e.updates, e.unsifted = r.Packed, true
			return e
		}
		wanted = tuple.AppendUpdate(wanted, u)
	}
	e.updates = string(wanted)
	return e
}

func (w *watcher) wantedOf(encoded string, step func()) iter.Seq[tuple.Update] {
	return func(yield func(tuple.Update) bool) {
		updates := tuple.NewDecoder(encoded)
		for examined := 1; updates.Len() > 0; examined++ {
			if examined%updatesPerStep == 0 {
				step()
			}
			if u := updates.Update(); w.wants(&u.Key) && !yield(u) {
				return
			}
		}
	}
}

// encodeUpdates measures first, so that it allocates nothing large but its result.
func encodeUpdates(updates []*tuple.Update) string {
	var one []byte
	var sizeBytes int
	for _, u := range updates {
		one = tuple.AppendUpdate(one[:0], *u)
		sizeBytes += len(one)
	}
	var all strings.Builder
	all.Grow(sizeBytes)
	for _, u := range updates {
		one = tuple.AppendUpdate(one[:0], *u)
		all.Write(one)
	}
	return all.String()
}

func (w *watcher) sendEvents(ctx context.Context, events []event, last tuple.Revision) error {
	if err := callerOf(ctx).check(); err != nil { // A watch may outlive the key that began it.
		return err
	}
	step := pace.Pacer(ctx)
	for _, e := range events {
		step()
		var err error
		switch e.kind {
		case change.Write:
			err = w.sendWrite(ctx, e, step)
		case change.Import:
			err = w.sendImport(ctx, e)
		default:
			err = w.stream.Send(&v1.WatchResponse{ChangesThrough: w.server.token(e.revision), SchemaUpdated: true})
		}
		if err != nil {
			return err
		}
	}
	if !w.checkpoints {
		return nil
	}
	return w.stream.Send(&v1.WatchResponse{ChangesThrough: w.server.token(last), IsCheckpoint: true})
}

// heldBytes estimates the memory of some updates, and of the message that is made of them but for its contexts' values.
func heldBytes(updates []tuple.Update) (sizeBytes int) {
	for i := range updates {
		sizeBytes += rowBytes + replyBytes(updates[i].Tuple)
	}
	return sizeBytes
}

// commit sends the updates of one revision, as one message if they fit. Of several, only the last names the
// revision, so a client that resumes in the middle gets all of them again.
type commit struct {
	*watcher
	event    event
	maxBytes int

	updates               []tuple.Update
	sizeBytes, valueBytes int
}

func (c *commit) add(ctx context.Context, u tuple.Update) error {
	if c.sizeBytes >= c.maxBytes || c.valueBytes >= maxReplyValueBytes {
		if err := c.send(ctx, c.event.revision-1); err != nil {
			return err
		}
	}
	c.updates, c.sizeBytes = append(c.updates, u), c.sizeBytes+replyBytes(u.Tuple)
	c.valueBytes += contextValueBytes(u.Context)
	return nil
}

// send sends the updates that have gathered, if there are any.
func (c *commit) send(ctx context.Context, through tuple.Revision) error {
	updates, valueBytes := c.updates, c.valueBytes
	c.updates, c.sizeBytes, c.valueBytes = nil, 0, 0
	if len(updates) == 0 {
		return nil
	}
	held := budget.Part{Grant: budget.FromContext(ctx)}
	if err := held.Resize(ctx, heldBytes(updates)+valueBytes+contextValueBytes(string(c.event.metadata))); err != nil {
		return err
	}
	defer held.Release()
	messages, err := wire.Updates(updates)
	if err != nil {
		return err
	}
	response := &v1.WatchResponse{Updates: messages, ChangesThrough: c.server.token(through)}
	if len(c.event.metadata) > 0 {
		fields, err := tuple.DecodeContext(string(c.event.metadata))
		if err != nil {
			return err
		}
		wire.PruneNesting(fields) // An earlier release may have stored it.
		response.OptionalTransactionMetadata, response.FullRevisionMetadata = fields, []*structpb.Struct{fields}
	}
	return c.stream.Send(response)
}

// dropPage leaves the commit with little memory and no part of a page. It keeps the last update, for a message to name the revision.
func (c *commit) dropPage(ctx context.Context) error {
	kept := c.updates
	if last := len(kept) - 1; last > 0 && budget.Excess(heldBytes(kept)) > 0 {
		c.updates, kept = kept[:last], kept[last:]
		if err := c.send(ctx, c.event.revision-1); err != nil {
			return err
		}
	}
	c.updates, c.sizeBytes, c.valueBytes = nil, 0, 0
	for _, u := range kept {
		copied := tuple.NewDecoder(string(tuple.AppendUpdate(nil, u)))
		if err := c.add(ctx, copied.Update()); err != nil {
			return err
		}
	}
	return nil
}

func (w *watcher) sendWrite(ctx context.Context, e event, step func()) error {
	c := commit{watcher: w, event: e, maxBytes: maxReplyBytes}
	if e.unsifted {
		c.maxBytes = shortMessageBytes
	}
	for u := range w.wantedOf(e.updates, step) {
		if err := c.add(ctx, u); err != nil {
			return err
		}
	}
	return c.send(ctx, e.revision)
}

// sendImport reads an import's rows from the nodes that hold them, since the log has none.
func (w *watcher) sendImport(ctx context.Context, e event) error {
	c := commit{watcher: w, event: e, maxBytes: shortMessageBytes}
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	// A turn is for one page, since the whole import may take a steady reader hours.
	awaitTurn := func() error {
		held.Release() // Those that wait go first.
		if held.TryGrow(turnBytes) {
			return nil
		}
		if err := c.dropPage(ctx); err != nil {
			return err
		}
		w.silence.Reset(watchSilence)
		defer w.silence.Stop()
		defer w.server.resetOnRecords(ctx, w.silence)()
		return held.AwaitTurn(ctx, turnBytes)
	}
	err := w.server.Replica.EachImportedInTurns(ctx, e.revision, w.filters, awaitTurn, func(page []tuple.Update) error {
		err := callerOf(ctx).check()
		if err == nil {
			err = held.Resize(ctx, heldBytes(page))
		}
		for i := 0; err == nil && i < len(page); i++ {
			if i%updatesPerStep == 0 {
				pace.Step(ctx)
			}
			if w.wants(&page[i].Key) {
				err = c.add(ctx, page[i])
			}
		}
		return err
	})
	if err == nil {
		return c.send(ctx, e.revision)
	}
	if fault.From(err).Code == codes.OutOfRange {
		return errWatchTooOld("the history no longer holds the rows of the import")
	}
	return err
}
