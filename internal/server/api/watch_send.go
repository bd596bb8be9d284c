package api

import (
	"bytes"
	"cmp"
	"context"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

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
	// mostUpdatesBytes is the decoded updates of the largest deletion, without their text.
	mostUpdatesBytes = 16 << 20
)

// event is what a watcher wants of one record. It is compact, and keeps none of the record in memory, since a client may stall.
type event struct {
	kind     change.Kind
	revision tuple.Revision
	metadata []byte
	// updates holds those of a write, as tuple.AppendUpdate wrote them.
	updates string
}

// siftBytes is what deliver needs for a batch: the batch, the decoder's copy, the events, and the decoded updates, whose number has a limit.
//
// The batch is let go before the events are made, so a large record is charged for only two copies. The largest write then takes
// 40 MiB, which the smallest node has room for beside all the watchers that it admits.
func siftBytes(batchBytes int) int {
	const largeBytes = 16 << 20
	return min(budget.Copies*batchBytes, 3*batchBytes+mostUpdatesBytes, 2*max(batchBytes, largeBytes)+mostUpdatesBytes/2)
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
	for _, e := range events {
		sizeBytes += eventBytes + len(e.metadata) + len(e.updates)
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
	if err := w.authorize(); err != nil {
		return err
	}
	step := pace.Pacer(ctx)
	for _, e := range events {
		step()
		var err error
		switch e.kind {
		case change.Write:
			err = w.sendWrite(ctx, e)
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

func (w *watcher) sendWrite(ctx context.Context, e event) error {
	c := commit{watcher: w, event: e, maxBytes: maxReplyBytes}
	for updates := tuple.NewDecoder(e.updates); updates.Len() > 0; {
		if err := c.add(ctx, updates.Update()); err != nil {
			return err
		}
	}
	return c.send(ctx, e.revision)
}

// sendImport reads an import's rows from the nodes that hold them, since the log has none.
func (w *watcher) sendImport(ctx context.Context, e event) error {
	c := commit{watcher: w, event: e, maxBytes: importMessageBytes}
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
		err := w.authorize()
		if err == nil {
			err = held.Resize(ctx, heldBytes(page))
		}
		for i := 0; err == nil && i < len(page); i++ {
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
