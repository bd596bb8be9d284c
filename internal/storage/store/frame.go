package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"unique"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/unsorted"
)

// A transfer is a series of frames. Each starts with the format and its kind. Frames of rows hold keys
// and values in increasing order of key. Frames of a segment, which may come between them, hold the next
// bytes of its file. The last frame holds the Span.
//
// A part of an import is frames of bundles (see package unsorted), and its last frame holds their shapes.
const (
	frameRows byte = iota
	frameEnd
	frameSegment
	frameBundles

	frameFormat = 1

	// An export runs beside checks, so each of its frames takes either end a fraction of a millisecond.
	exportFrameBytes = 32 << 10
)

var errBadTransfer = errors.New("the transfer from another node is malformed or cut short")

type frameWriter struct {
	frame, part []byte
	send        func([]byte) error
	err         error
}

func (s *Store) newFrameWriter(ctx context.Context, send func([]byte) error) *frameWriter {
	return &frameWriter{frame: []byte{frameFormat, frameRows}, send: func(frame []byte) error {
		if err := cmp.Or(ctx.Err(), s.Err()); err != nil {
			return err
		}
		return send(frame)
	}}
}

func (w *frameWriter) add(key, value []byte) {
	if w.frame = appendRow(w.frame, key, value); len(w.frame) >= exportFrameBytes {
		w.flush()
	}
}

// Write sends the next bytes of a segment.
func (w *frameWriter) Write(file []byte) (int, error) {
	for part := range slices.Chunk(file, exportFrameBytes) {
		if w.part = append(append(w.part[:0], frameFormat, frameSegment), part...); w.err == nil {
			w.err = w.send(w.part)
		}
	}
	return len(file), w.err
}

func (w *frameWriter) flush() {
	if w.err == nil {
		w.err = w.send(w.frame)
	}
	w.frame = w.frame[:2]
}

func (w *frameWriter) finish(span Span) error {
	if w.flush(); w.err != nil {
		return w.err
	}
	return w.send(binary.AppendUvarint(binary.AppendUvarint([]byte{frameFormat, frameEnd}, uint64(span.Oldest)), uint64(span.Applied)))
}

// IsLastFrame reports whether a frame ends its transfer.
func IsLastFrame(frame []byte) bool { return len(frame) >= 2 && frame[1] == frameEnd }

// SlotRuns is a frame, indexed so that cutting it to a set of slots costs little more than a copy.
type SlotRuns struct {
	// head is what every cut starts with: all of a frame that has no rows.
	head []byte
	// The bundle of a slot is bundles[starts[slot]:starts[slot+1]].
	bundles []byte
	starts  []int32
}

// IndexFrame finds the bundles of a frame of an import. The result refers to the frame.
func IndexFrame(frame []byte) (SlotRuns, error) {
	if len(frame) < 2 || frame[1] != frameBundles {
		return SlotRuns{head: frame}, nil
	}
	index := SlotRuns{head: frame[:2], bundles: frame[2:], starts: make([]int32, 0, ident.Slots+1)}
	var end int32
	reach := func(slot ident.Slot) {
		for len(index.starts) <= int(slot) {
			index.starts = append(index.starts, end)
		}
	}
	err := unsorted.EachBundle(index.bundles, func(b unsorted.Bundle) error {
		if int(b.Slot) < len(index.starts) {
			return errBadTransfer
		}
		reach(b.Slot)
		end += int32(len(b.Encoded))
		return nil
	})
	reach(ident.Slots)
	return index, err
}

// Select appends to b the frame with only the rows of the slots left in it.
func (f SlotRuns) Select(b []byte, slots *ident.SlotSet) []byte {
	b = append(b, f.head...)
	if f.starts == nil {
		return b
	}
	for slot := range slots.All() {
		b = append(b, f.bundles[f.starts[slot]:f.starts[slot+1]]...)
	}
	return b
}

// receiveBundles passes each bundle of a part of an import to add, and returns their shapes.
func receiveBundles(ctx context.Context, recv func() ([]byte, error), add func(unsorted.Bundle) error) (shapes []unsorted.Shape, _ error) {
	for ctx.Err() == nil {
		frame, err := nextFrame(recv)
		switch {
		case err != nil:
		case frame[1] == frameBundles:
			err = unsorted.EachBundle(frame[2:], add)
		case frame[1] == frameEnd:
			d := tuple.NewDecoder(string(frame[2:]))
			for d.Len() > 0 {
				shapes = append(shapes, unique.Make(unsorted.Shape(d.Text())).Value())
			}
			return shapes, d.Finish()
		default:
			err = errBadTransfer
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// nextFrame returns a frame that has the format and a kind.
func nextFrame(recv func() ([]byte, error)) ([]byte, error) {
	frame, err := recv()
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, fmt.Errorf("receive from another node: %w", err)
	case err != nil || len(frame) < 2:
		return nil, errBadTransfer
	case frame[0] != frameFormat:
		return nil, errFormat(uint64(frame[0]), frameFormat)
	}
	return frame, nil
}

func appendRow(b, key, value []byte) []byte {
	return tuple.AppendString(tuple.AppendString(b, key), value)
}

func cutRow(b []byte) (key, value, rest []byte, ok bool) {
	if key, rest, ok = row.Cut(b); ok {
		value, rest, ok = row.Cut(rest)
	}
	return key, value, rest, ok
}

// receive passes each row of a transfer to add, and its segment to file.
func receive(ctx context.Context, recv func() ([]byte, error), file io.Writer, add func(key, value []byte) error) (Span, error) {
	var previous []byte
	for ctx.Err() == nil {
		frame, err := nextFrame(recv)
		switch {
		case err != nil:
			return Span{}, err
		case frame[1] == frameSegment:
			if _, err := file.Write(frame[2:]); err != nil {
				return Span{}, err
			}
			continue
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
