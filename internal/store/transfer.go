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

	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/tuple"
)

// A transfer is a series of frames. Each starts with the format and its kind. Frames of rows hold keys
// and values in increasing order of key; the last frame holds the Span.
const (
	frameRows byte = iota
	frameEnd

	frameBytes = 256 << 10
)

var errBadTransfer = errors.New("the transfer from another node is malformed or cut short")

// Span is the range of revisions that a transfer is exact for.
type Span struct{ Oldest, Applied tuple.Revision }

// Export sends the slots with their history, as frames for Ingest. Send must not keep a frame.
func (s *Store) Export(ctx context.Context, slots ident.SlotSet, send func(frame []byte) error) (Span, error) {
	return s.export(ctx, rowsStart, rowsEnd, send, func(c *cursor, w *frameWriter) {
		c.slots = &slots
		var versions []storedVersion
		for more := true; more && w.err == nil; {
			versions, more = c.history(versions)
			for _, v := range versions {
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
	c, err := s.read(s.Applied(), lower, upper)
	if err != nil {
		return Span{}, err
	}
	span := Span{Oldest: s.Oldest(), Applied: c.at}
	w := frameWriter{frame: []byte{format, frameRows}, send: func(frame []byte) error {
		if err := cmp.Or(ctx.Err(), s.Err()); err != nil {
			return err
		}
		return send(frame)
	}}
	c.seek(lower)
	fill(c, &w)
	if err := c.close(); err != nil {
		return Span{}, err
	}
	if w.flush(); w.err != nil {
		return Span{}, w.err
	}
	return span, w.send(binary.AppendUvarint(binary.AppendUvarint([]byte{format, frameEnd}, uint64(span.Oldest)), uint64(span.Applied)))
}

type frameWriter struct {
	frame []byte
	send  func([]byte) error
	err   error
}

func (w *frameWriter) add(key, value []byte) {
	if w.frame = appendRow(w.frame, key, value); len(w.frame) >= frameBytes {
		w.flush()
	}
}

func (w *frameWriter) flush() {
	if w.err == nil {
		w.err = w.send(w.frame)
	}
	w.frame = w.frame[:2]
}

func appendRow(b, key, value []byte) []byte {
	return tuple.AppendString(tuple.AppendString(b, key), value)
}

func cutRow(b []byte) (key, value, rest []byte, ok bool) {
	if key, rest, ok = cutString(b); ok {
		value, rest, ok = cutString(rest)
	}
	return key, value, rest, ok
}

// Ingest durably replaces the slots with what an Export of the same slots sent, and raises Oldest to the
// sender's. The slots are then whole up to the span's Applied. After an error they hold anything.
func (s *Store) Ingest(ctx context.Context, slots ident.SlotSet, recv func() ([]byte, error)) (_ Span, err error) {
	if err := s.enter(); err != nil {
		return Span{}, err
	}
	defer s.gate.leave()
	if err := s.Drop(slots); err != nil {
		return Span{}, err
	}
	tables := tableWriter{store: s, newPath: s.scratchPath}
	defer func() { err = cmp.Or(err, tables.discard()) }()
	span, err := receive(ctx, recv, func(key, value []byte) error {
		if !isRow(key) || !slots.Has(anchorOf(key).Slot()) {
			return errBadTransfer
		}
		if _, v := splitVersion(key); v.isTag() {
			return errBadTransfer
		}
		return tables.add(key, value)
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

// receive passes each row of a transfer to add.
func receive(ctx context.Context, recv func() ([]byte, error), add func(key, value []byte) error) (Span, error) {
	var previous []byte
	for ctx.Err() == nil {
		frame, err := recv()
		switch {
		case errors.Is(err, io.EOF) || err == nil && len(frame) < 2:
			return Span{}, errBadTransfer
		case err != nil:
			return Span{}, fmt.Errorf("receive from another node: %w", err)
		case frame[0] != format:
			return Span{}, checkFormat(uint64(frame[0]))
		case frame[1] == frameEnd:
			d := tuple.NewDecoder(string(frame[2:]))
			return Span{Oldest: tuple.Revision(d.Uvarint()), Applied: tuple.Revision(d.Uvarint())}, d.Finish()
		}
		for rest := frame[2:]; len(rest) > 0; {
			key, value, after, ok := cutRow(rest)
			if !ok || bytes.Compare(key, previous) <= 0 {
				return Span{}, errBadTransfer
			}
			if err := add(key, value); err != nil {
				return Span{}, err
			}
			previous, rest = key, after
		}
	}
	return Span{}, ctx.Err()
}
