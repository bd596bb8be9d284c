package store

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Span is the range of revisions that a transfer is exact for.
type Span struct{ Oldest, Applied tuple.Revision }

// Export sends the slots with their history, as frames for Ingest. Send must not keep a frame.
func (s *Store) Export(ctx context.Context, slots ident.SlotSet, send func(frame []byte) error) (Span, error) {
	return s.export(ctx, rowsStart, rowsEnd, send, func(c *cursor, w *frameWriter) {
		c.slots = &slots
		var versions []storedVersion
		for more := true; more && w.err == nil; {
			versions, more = c.history(versions)
			for i, v := range versions {
				if i > 0 && v.revision == versions[i-1].revision {
					continue // An import that was both applied and ingested.
				}
				// Tags mean nothing to another node, so every row travels with its revision.
				c.target = appendVersion(append(c.target[:0], c.position...), writtenAt(v.revision))
				w.add(c.target, v.value)
			}
		}
	})
}

// ExportTimeline sends the times, schemas and placements of past revisions, as frames for IngestTimeline.
func (s *Store) ExportTimeline(ctx context.Context, send func(frame []byte) error) (Span, error) {
	return s.export(ctx, timelineStart, times.end(), send, func(c *cursor, w *frameWriter) {
		for ; c.valid && w.err == nil; c.valid = c.it.Next() {
			w.add(c.it.Key(), c.it.Value())
		}
	})
}

func (s *Store) export(ctx context.Context, lower, upper []byte, send func([]byte) error, fill func(*cursor, *frameWriter)) (Span, error) {
	c, err := s.read(s.Applied(), within(lower, upper))
	if err != nil {
		return Span{}, err
	}
	span := Span{Oldest: s.Oldest(), Applied: c.at}
	w := s.newFrameWriter(ctx, exportFrameBytes, send)
	c.seek(lower)
	fill(c, w)
	if err := c.close(); err != nil {
		return Span{}, err
	}
	return span, w.finish(span)
}

// Ingest durably adds what an Export of the same slots sent, and raises Oldest to the sender's.
//
// To fill slots: Drop them, start to give them to Apply, then ingest an export whose Applied is at least
// the revision that Apply had reached by then. A record that arrives both ways does no harm. The
// slots must be kept from CollectGarbage until Ingest returns.
func (s *Store) Ingest(ctx context.Context, slots ident.SlotSet, recv func() ([]byte, error)) (_ Span, err error) {
	if err := s.enter(); err != nil {
		return Span{}, err
	}
	defer s.gate.leave()
	tables := tableWriter{store: s, newPath: s.scratchPath}
	defer func() { err = cmp.Or(err, tables.discard()) }()
	span, err := receive(ctx, recv, func(key, value []byte) error {
		if !isRow(key) {
			return errBadTransfer
		}
		if position, v := splitVersion(key); v.isTag() || !isSound(position, value, &slots) {
			return errBadTransfer
		}
		return tables.addToColumn(key, value)
	})
	if err := cmp.Or(err, tables.finish()); err != nil {
		return Span{}, err
	}
	if err := s.ingestTables(tables.paths); err != nil {
		return Span{}, err
	}
	s.removeMu.Lock()
	defer s.removeMu.Unlock()
	return span, s.raiseOldest(span.Oldest)
}

// IngestTimeline durably adds what ExportTimeline sent, so that snapshots from before a Reset can be read.
func (s *Store) IngestTimeline(ctx context.Context, recv func() ([]byte, error)) (Span, error) {
	var rows [][2][]byte
	commit := func(durability *pebble.WriteOptions) error {
		defer func() { rows = rows[:0] }()
		return s.write(durability, func(b *batch) {
			for _, row := range rows {
				b.set(row[0], row[1])
			}
		})
	}
	// Schemas and placements sort first, so a revision's time never arrives before them.
	span, err := receive(ctx, recv, func(key, value []byte) error {
		if len(key) != len(times.key(0)) || key[0] < byte(placements) || key[0] > byte(times) {
			return errBadTransfer
		}
		if key[0] == byte(times) {
			// Our own batch that ends at the same revision may reach further back than theirs.
			if ours, err := s.get(key); err != nil || batchLen(ours) >= batchLen(value) {
				return err
			}
		}
		if rows = append(rows, [2][]byte{key, value}); len(rows) < 1024 {
			return nil
		}
		return commit(pebble.NoSync)
	})
	if err != nil {
		return Span{}, err
	}
	s.removeMu.Lock()
	defer s.removeMu.Unlock()
	return span, cmp.Or(commit(pebble.Sync), s.raiseOldest(span.Oldest))
}
