package audit

import (
	"context"
	"errors"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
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
)

// exporter gathers changes into chunks.
type exporter struct {
	*Trail
	head  *replica.Snapshot
	terms token.Terms
	// last is the stamp of the last change that has been added.
	last      token.Stamp
	send      func(*trail.Chunk) error
	chunk     trail.Chunk
	sizeBytes int
	sentAt    time.Time
	ahead     ahead
	// latest is the last record's Latest.
	latest tuple.Time
}

// Export sends the changes after a token, up to a snapshot or less, for a backup. It ends with a whole change.
// The terms must cover the snapshot.
func (t *Trail) Export(ctx context.Context, after token.Stamp, head *replica.Snapshot, terms token.Terms, send func(*trail.Chunk) error) error {
	if !terms.Has(after) {
		return token.ErrLost
	}
	if err := budget.FromContext(ctx).Await(ctx, replayBytes+budget.Copies*chunkBytes); err != nil {
		return err
	}
	began, step := time.Now(), pace.Pacer(ctx)
	e := &exporter{Trail: t, head: head, terms: terms, last: after, send: send, sentAt: began}
	e.ahead.held.Grant = budget.FromContext(ctx)
	defer e.ahead.held.Release()
	e.chunk.After = head.Lineage.Encode(t.Replica.Cluster(), after)
	err := t.Log.Replay(ctx, after.Revision, head.Revision, func(records []change.Record) error {
		last := records[len(records)-1].Revision
		keys, err := t.Log.Keys(ctx, records[0].Revision-1, last)
		for i := 0; err == nil && i < len(records); i++ {
			step()
			r := &records[i]
			var key *trail.Key
			if len(keys) > 0 && keys[0].Revision == r.Revision {
				key, keys = &trail.Key{Key: keys[0].Key, Digest: keys[0].Digest, Result: keys[0].Result}, keys[1:]
			}
			err = e.add(ctx, r, key, r.Revision == last)
		}
		if err == nil && time.Since(began) > exportTime && len(e.ahead.rows) == 0 {
			return errDone
		}
		return err
	})
	switch unsent := e.flush(); { // After a failure too: the caller may never get further.
	case err == nil, errors.Is(err, errDone):
		return unsent
	case errors.Is(err, change.ErrTrimmed):
		return errForgotten()
	}
	return err
}

func (e *exporter) add(ctx context.Context, r *change.Record, key *trail.Key, last bool) (err error) {
	c := trail.Change{Time: r.Time, Latest: r.Latest, Kind: r.Kind, Author: r.Author, Metadata: r.Metadata}
	// A tick is sent if a doubt begins or ends with it, or if it is the first that is ahead, or the first that is not.
	sameDoubt := (r.Latest == 0) == (e.latest == 0) && (r.Latest == change.Ahead) == (e.latest == change.Ahead)
	e.latest = r.Latest
	switch r.Kind {
	case change.Write, change.Import:
		if r.Filter != nil {
			c.Filter = tuple.AppendFilter(nil, *r.Filter)
		}
		for _, f := range r.Cleared {
			c.Cleared = tuple.AppendFilter(c.Cleared, f)
		}
	case change.Schema:
		stored := change.UnmarkSchema(r.Text).Text
		if _, c.Schema, err = change.SplitSchema(stored); err != nil {
			return err
		}
	default:
		if !last && sameDoubt {
			return nil
		}
		c.Kind = change.Tick
	}
	e.name(&c, r.Revision)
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
		err = e.eachImported(ctx, r.Revision, gather)
	} else {
		err = gather(r.Updates)
	}
	if err != nil {
		return err
	}
	if c.Load, err = loadOf(r); err != nil {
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

// name gives a change its token, and tells of a new term.
func (e *exporter) name(c *trail.Change, revision tuple.Revision) {
	cluster, stamp := e.Replica.Cluster(), e.terms.Stamp(revision)
	c.Token = e.head.Lineage.Encode(cluster, stamp)
	if stamp.Epoch != e.last.Epoch {
		c.Lineage = []byte(e.head.Lineage.With(cluster, e.terms, revision))
	}
	e.last = stamp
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
