package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// Span is the range of revisions that a transfer is exact for.
type Span struct{ Oldest, Applied tuple.Revision }

// Export sends the slots with their history, as frames for Ingest. Send must not keep a frame.
func (s *Store) Export(ctx context.Context, slots ident.SlotSet, send func(frame []byte) error) (Span, error) {
	all := func(v *Layers) []*layer { return v.all }
	c, err := s.open(selection{at: s.Applied(), slots: &slots, delta: true, history: true, layers: all})
	if err != nil {
		return Span{}, err
	}
	span := Span{Oldest: s.Oldest(), Applied: c.at}
	w := s.newFrameWriter(ctx, exportFrameBytes, send)
	var key []byte
	for c.seek(deltaStart); w.err == nil && c.gather(); {
		for _, v := range c.versions {
			key = appendVersion(append(key[:0], c.position...), v.revision)
			w.add(key, v.value)
		}
	}
	if err := c.close(); err != nil {
		return Span{}, err
	}
	return span, w.finish(span)
}

// ExportTimeline sends the times, schemas and placements of past revisions, as frames for IngestTimeline.
func (s *Store) ExportTimeline(ctx context.Context, send func(frame []byte) error) (Span, error) {
	span := Span{Applied: s.Applied()}
	w := s.newFrameWriter(ctx, exportFrameBytes, send)
	err := s.iterate(within(timelineStart, times.end()), func(it *pebble.Iterator) {
		span.Oldest = s.Oldest()
		for valid := it.First(); valid && w.err == nil; valid = it.Next() {
			w.add(it.Key(), it.Value())
		}
	})
	if err != nil {
		return Span{}, err
	}
	return span, w.finish(span)
}

// Ingest durably gives slots the base and the history that an Export of them sent, and raises Oldest to the sender's.
//
// To fill slots: Drop them, Hold them as filling, then ingest an export whose Applied is at least what
// Advanced was by then. A record that arrives both ways does no harm. After an error the slots must be dropped.
func (s *Store) Ingest(ctx context.Context, slots ident.SlotSet, recv func() ([]byte, error)) (span Span, _ error) {
	if err := s.enter(); err != nil {
		return Span{}, err
	}
	defer s.gate.leave()
	base, err := s.writeSegment(slots, true, func(w *segment.Writer) (err error) {
		rows := versionGrouper{archiver: archiver{store: s, out: w}}
		span, err = receive(ctx, recv, func(key, value []byte) error {
			if !isVersioned(key) {
				return errBadTransfer
			}
			position, revision := splitVersion(key)
			if revision >= firstTag || !row.IsSound(position, value, &slots) {
				return errBadTransfer
			}
			return rows.add(position, revision, value)
		})
		return cmp.Or(err, rows.finish())
	})
	if err != nil {
		return Span{}, err
	}
	s.removeMu.Lock()
	err = s.raiseOldest(span.Oldest)
	s.removeMu.Unlock()
	if base.Last = span.Applied; err != nil {
		return Span{}, errors.Join(err, s.discard(base))
	}
	return span, s.installBase(ctx, base, s.pacer(needed))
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
