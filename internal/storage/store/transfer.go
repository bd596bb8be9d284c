package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// Span is the range of revisions that a transfer is exact for.
type Span struct{ Oldest, Applied tuple.Revision }

// Export sends the slots as frames for Ingest: their present as one finished segment, and their history as rows.
// Most of the segment is copied from the slots' base as it lies. Send must not keep a frame.
func (s *Store) Export(ctx context.Context, slots ident.SlotSet, send func(frame []byte) error) (Span, error) {
	all := func(v *Layers) []*layer { return v.all }
	history := func(v *Layers) []*layer { return v.historyAfter(s.Oldest(), slots) }
	c, err := s.open(selection{at: s.Applied(), slots: &slots, delta: true, layers: all, history: history})
	if err != nil {
		return Span{}, err
	}
	span := Span{Oldest: s.Oldest(), Applied: c.at}
	w := s.newFrameWriter(ctx, send)
	var key, value []byte
	a := archiver{oldest: span.Oldest, history: func(position row.Position, v row.Version) error {
		key, value = encodeVersion(key[:0], value[:0], position, v)
		w.add(key, value)
		return w.err
	}}
	err = finish(s.newWriter(w), func(out *segment.Writer) error {
		return c.divide(ctx, out, a, pace.Pacer(ctx))
	})
	if err := cmp.Or(c.close(), err); err != nil {
		return Span{}, err
	}
	return span, w.finish(span)
}

// ExportTimeline sends the times, schemas, placements and loads of past revisions, as frames for IngestTimeline.
func (s *Store) ExportTimeline(ctx context.Context, send func(frame []byte) error) (Span, error) {
	span := Span{Applied: s.Applied()}
	w := s.newFrameWriter(ctx, send)
	err := s.iterate(within(timelineStart, times.end()), func(it *pebble.Iterator) {
		span.Oldest, w.err = s.Oldest(), checkLoadsKnown(it)
		for valid := it.First(); valid && w.err == nil; valid = it.Next() {
			w.add(it.Key(), it.Value())
		}
	})
	if err := cmp.Or(err, w.err); err != nil {
		return Span{}, err
	}
	return span, w.finish(span)
}

// Reach waits until the store has durably applied a revision of the history that a copy comes from.
//
// A sender may be ahead of its receiver, and the log may yet lose the difference and use those revisions again. A start
// compares only the applied revision with the log. So nothing later than that is kept.
type Reach func(tuple.Revision) error

// Ingest durably gives slots the base and the history that an Export of them sent, and raises Oldest to the sender's.
//
// To fill slots: Drop them, Hold them as filling, then ingest an export whose Applied is at least what
// Advanced was by then. A record that arrives both ways does no harm. After an error the slots must be dropped.
func (s *Store) Ingest(ctx context.Context, slots ident.SlotSet, recv func() ([]byte, error), reach Reach) (span Span, _ error) {
	if err := s.enter(); err != nil {
		return Span{}, err
	}
	defer s.gate.leave()
	base, err := s.writeWithHistory(forUpkeep, func(history versionSink) (*layer, error) {
		base, err := s.writeFile(slots, forUpkeep, func(out io.Writer) (err error) {
			span, err = receive(ctx, recv, out, func(key, value []byte) error {
				position, v, ok := decodeVersion(key, value, &slots)
				if !ok {
					return errBadTransfer
				}
				return history(position, v)
			})
			return err
		})
		if err != nil {
			return nil, err
		}
		base.Last = span.Applied
		if err := s.openSegment(base, &s.layers.Load().cluster, false, base.admit); err != nil {
			return nil, errors.Join(s.checkCopy(err), s.fs.Remove(s.pathOf(base)))
		}
		return base, s.checkCopy(base.segment.Verify(ctx))
	})
	if err != nil {
		return Span{}, err
	}
	if err = reach(span.Applied); err == nil {
		s.oldestMu.Lock()
		err = s.raiseOldest(span.Oldest)
		s.oldestMu.Unlock()
	}
	if err != nil {
		return Span{}, errors.Join(err, s.discard(base.files()...))
	}
	return span, s.installBase(ctx, base, s.pacerOf(ctx))
}

// checkCopy does not take damage to a file that has just arrived for damage to the store.
func (s *Store) checkCopy(err error) error {
	if disk.IsCorrupt(err) {
		return fmt.Errorf("%w: %s", errBadTransfer, err.Error())
	}
	return err
}

// historyMark starts the key of a version that is sent. Its value starts with the revision that replaced it.
const historyMark = 'x'

// encodeVersion appends a version's key and value.
func encodeVersion(key, value []byte, position row.Position, v row.Version) (_, _ []byte) {
	key = row.AppendVersion(append(append(key, historyMark), position...), v.Revision)
	return key, append(binary.AppendUvarint(value, uint64(v.Until)), v.Value...)
}

// decodeVersion reports false unless the version is well formed, and in one of the slots.
func decodeVersion(key, value []byte, slots *ident.SlotSet) (_ row.Position, _ row.Version, ok bool) {
	until, n := binary.Uvarint(value)
	if len(key) == 0 || key[0] != historyMark || !row.IsVersioned(key) || n <= 0 {
		return nil, row.Version{}, false
	}
	position, revision := row.SplitVersion(key[1:])
	v := row.Version{Revision: revision, Until: tuple.Revision(until), Value: value[n:]}
	return position, v, v.Revision < v.Until && row.IsSound(position, v.Value, slots)
}

// IngestTimeline durably adds what ExportTimeline sent, so that snapshots from before a Reset can be read.
func (s *Store) IngestTimeline(ctx context.Context, recv func() ([]byte, error), reach Reach) (Span, error) {
	unknownThrough, err := s.getNumber(unknownLoadsKey)
	if err != nil {
		return Span{}, err
	}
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
	span, err := receive(ctx, recv, io.Discard, func(key, value []byte) error {
		if len(key) != len(times.key(0)) || key[0] < byte(placements) || key[0] > byte(times) || bytes.Equal(key, unknownLoadsKey) {
			return errBadTransfer
		}
		if key[0] != byte(authors) { // The others are numbered by revision.
			if err := reach(tuple.Revision(numberOf(key))); err != nil {
				return err
			}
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
	if err == nil {
		err = reach(span.Applied)
	}
	if err != nil {
		return Span{}, err
	}
	s.oldestMu.Lock()
	defer s.oldestMu.Unlock()
	if err := cmp.Or(commit(pebble.NoSync), s.raiseOldest(span.Oldest)); err != nil {
		return Span{}, err
	}
	// Another Reset would have removed what had arrived by then.
	if now, err := s.getNumber(unknownLoadsKey); err != nil || now != unknownThrough || uint64(span.Applied) < now {
		return Span{}, cmp.Or(err, ErrLoadsUnknown)
	}
	return span, s.write(pebble.Sync, func(b *batch) { b.delete(unknownLoadsKey) })
}
