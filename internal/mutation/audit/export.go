package audit

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema/describe"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// chunkBytes is about where a chunk is cut.
	chunkBytes = 512 << 10
	// exportTime ends an export that has far to go, so that its caller saves what it has, and says so.
	exportTime = 2 * time.Second
	// quietTime is the longest that an import is searched without a word to the caller.
	quietTime = time.Second
	// maxDeclarations is the most that a change of schema lists in a backup, beside its text.
	maxDeclarations = 10_000
)

// exporter gathers changes into chunks.
type exporter struct {
	*Trail
	head      *replica.Snapshot
	send      func(*trail.Chunk) error
	chunk     trail.Chunk
	sizeBytes int
	sentAt    time.Time
}

// Export sends the changes after a revision, up to a snapshot or less, for a backup. It ends with a whole change.
func (t *Trail) Export(ctx context.Context, after tuple.Revision, head *replica.Snapshot, send func(*trail.Chunk) error) error {
	if err := budget.FromContext(ctx).Await(ctx, replayBytes); err != nil {
		return err
	}
	began, step := time.Now(), pace.Pacer(ctx)
	e := &exporter{Trail: t, head: head, send: send, chunk: trail.Chunk{After: t.Replica.Token(after)}, sentAt: began}
	err := t.Log.Replay(ctx, after, head.Revision, func(records []change.Record) error {
		last := records[len(records)-1].Revision
		keys, err := t.Log.Keys(ctx, records[0].Revision-1, last)
		for i := 0; err == nil && i < len(records); i++ {
			step()
			r := &records[i]
			var key *trail.Key
			if len(keys) > 0 && keys[0].Revision == r.Revision {
				key, keys = &trail.Key{Key: keys[0].Key, Digest: keys[0].Digest, Result: write.Portable(keys[0].Result)}, keys[1:]
			}
			err = e.add(ctx, r, key, r.Revision == last)
		}
		if err == nil && time.Since(began) > exportTime {
			return errDone
		}
		return err
	})
	switch {
	case err == nil, errors.Is(err, errDone):
		return e.flush()
	case errors.Is(err, change.ErrTrimmed):
		return errForgotten()
	}
	return err
}

func (e *exporter) add(ctx context.Context, r *change.Record, key *trail.Key, last bool) (err error) {
	c := trail.Change{Time: r.Time, Kind: r.Kind, Author: r.Author, Metadata: r.Metadata}
	switch r.Kind {
	case change.Write, change.Import:
		if r.Filter != nil {
			c.Filter = tuple.AppendFilter(nil, *r.Filter)
		}
	case change.Schema:
		stored, _ := change.UnmarkSchema(r.Text)
		if _, c.Schema, err = change.SplitSchema(stored); err != nil {
			return err
		}
		if c.Removed, c.Added, err = e.ChangedAt(ctx, r.Revision); err != nil {
			return err
		}
		if len(c.Removed)+len(c.Added) > maxDeclarations {
			c.Removed, c.Added = nil, nil
		}
	default:
		if !last && e.head.Epochs.Through(r.Revision+1).Last().First != r.Revision+1 {
			return nil
		}
		c.Kind = change.Tick
	}
	c.Token = e.Replica.Token(r.Revision)
	split := false
	// sendPart gives the updates so far a chunk of their own.
	sendPart := func(more bool) error {
		if err := e.flush(); err != nil {
			return err
		}
		c.More, split = more, true
		e.chunk.Changes = append(e.chunk.Changes, c)
		c.Updates = nil
		return e.flush()
	}
	gather := func(updates []tuple.Update) error {
		for _, u := range updates {
			if len(c.Updates) >= chunkBytes {
				if err := sendPart(true); err != nil {
					return err
				}
			}
			c.Updates = tuple.AppendUpdate(c.Updates, u)
		}
		if r.Kind == change.Import && time.Since(e.sentAt) > quietTime {
			return sendPart(true)
		}
		return nil
	}
	if r.Kind == change.Import {
		err = e.Replica.EachImported(ctx, r.Revision, nil, gather)
	} else {
		err = gather(r.Updates)
	}
	if err != nil {
		return err
	}
	c.Key = key
	if split {
		return sendPart(false)
	}
	e.chunk.Changes = append(e.chunk.Changes, c)
	e.sizeBytes += c.SizeBytes()
	if e.sizeBytes < chunkBytes {
		return nil
	}
	return e.flush()
}

func (e *exporter) flush() error {
	if len(e.chunk.Changes) == 0 {
		return nil
	}
	err := e.send(&e.chunk)
	if last := e.chunk.Last(); !last.More {
		e.chunk.After = last.Token
	}
	e.chunk.Changes, e.sizeBytes, e.sentAt = e.chunk.Changes[:0], 0, time.Now()
	return err
}

// ChangedAt compares a revision's schema with the one before, if the history still has both.
func (t *Trail) ChangedAt(ctx context.Context, revision tuple.Revision) (removed, added []string, _ error) {
	before, err := t.Replica.At(ctx, revision-1)
	if err != nil && fault.From(err).Code == codes.OutOfRange {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	after, err := t.Replica.At(ctx, revision)
	if err != nil {
		return nil, nil, err
	}
	removed, added = describe.Lines(before.Schema, after.Schema)
	return removed, added, nil
}
