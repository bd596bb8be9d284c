package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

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

type frameWriter struct {
	frame []byte
	send  func([]byte) error
	err   error
}

func (s *Store) newFrameWriter(ctx context.Context, send func([]byte) error) *frameWriter {
	return &frameWriter{frame: []byte{format, frameRows}, send: func(frame []byte) error {
		if err := cmp.Or(ctx.Err(), s.Err()); err != nil {
			return err
		}
		return send(frame)
	}}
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

func (w *frameWriter) finish(span Span) error {
	if w.flush(); w.err != nil {
		return w.err
	}
	return w.send(binary.AppendUvarint(binary.AppendUvarint([]byte{format, frameEnd}, uint64(span.Oldest)), uint64(span.Applied)))
}

// SelectRows appends to b the frame with only the rows of the slots left in it.
func SelectRows(b, frame []byte, slots *ident.SlotSet) ([]byte, error) {
	if len(frame) < 2 || frame[1] != frameRows {
		return append(b, frame...), nil
	}
	b = append(b, frame[:2]...)
	for rows := frame[2:]; len(rows) > 0; {
		key, _, rest, ok := cutRow(rows)
		if !ok || !isRow(key) {
			return nil, errBadTransfer
		}
		if slots.Has(anchorOf(key).Slot()) {
			b = append(b, rows[:len(rows)-len(rest)]...)
		}
		rows = rest
	}
	return b, nil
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
