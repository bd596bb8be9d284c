// Package ahead sends the body of a large write to every voter and node before the write enters the log, on
// connections of its own. The frames that later carry its record leave the body out, so they hold up no others.
//
// A body follows the streams that its record will. The sender gives notice of it, and the receiver fetches it, passes
// it on in the same way, and then says whether it has it. Nothing that is stored changes.
package ahead

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/mesh"
)

const (
	// LeastBytes is the size from which a body is sent ahead.
	LeastBytes = 2 << 20
	// maxWait ends before a voter takes its request for lost.
	maxWait     = 25 * time.Second
	fetchMethod = "log.ahead"
)

// These begin the frames that this package adds to a stream. A digest follows each.
const (
	noticeMark  = "\xffahead-notice"
	presentMark = "\xffahead-present"
	absentMark  = "\xffahead-absent"
	elidedMark  = "\xffahead-elided"
)

type body struct {
	digest [sha256.Size]byte
	bytes  []byte
}

func (b *body) frame(mark string) []byte { return append([]byte(mark), b.digest[:]...) }

type fetch struct{ Digest []byte }

func (fetch) ExpectsBulk() {}

// Shelf is one process's part. The zero value is ready for use.
type Shelf struct {
	latest atomic.Pointer[body]

	mu      sync.Mutex // guards outlets
	outlets map[*Outlet]struct{}
}

// Serve lets those who are given notice of a body fetch it.
func (s *Shelf) Serve(e *mesh.Endpoint) {
	mesh.Handle(e, fetchMethod, func(_ context.Context, f fetch) ([]byte, error) {
		if b := s.latest.Load(); b != nil && bytes.Equal(b.digest[:], f.Digest) {
			return b.bytes, nil
		}
		return nil, fault.Unavailable("that write is no longer being sent ahead")
	})
}

// Spread returns once all that this process feeds have a body, or have failed to get it.
func (s *Shelf) Spread(ctx context.Context, data []byte) {
	s.spread(ctx, &body{sha256.Sum256(data), data})
}

func (s *Shelf) spread(ctx context.Context, b *body) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	s.latest.Store(b)
	defer s.latest.CompareAndSwap(b, nil)
	s.mu.Lock()
	outlets := slices.Collect(maps.Keys(s.outlets))
	s.mu.Unlock()
	var offers sync.WaitGroup
	for _, o := range outlets {
		offers.Go(func() { o.offer(ctx, b) })
	}
	offers.Wait()
}

// Outlet is the sending end of a stream that carries records.
type Outlet struct {
	stream  *mesh.Stream
	answers chan []byte
	// present is the body that the other end has, until a frame has left it out.
	present atomic.Pointer[body]
}

// Outlet has bodies follow a stream until that ends.
func (s *Shelf) Outlet(stream *mesh.Stream) *Outlet {
	o := &Outlet{stream: stream, answers: make(chan []byte, 4)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.outlets == nil {
		s.outlets = map[*Outlet]struct{}{}
	}
	s.outlets[o] = struct{}{}
	context.AfterFunc(stream.Context(), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.outlets, o)
	})
	return o
}

// Listen takes the other end's answers until the stream ends.
func (o *Outlet) Listen() {
	for frame, err := o.stream.Recv(); err == nil; frame, err = o.stream.Recv() {
		select {
		case o.answers <- frame:
		default:
		}
	}
}

func (o *Outlet) offer(ctx context.Context, b *body) {
	o.present.Store(nil)
	for err := o.stream.Send(b.frame(noticeMark)); err == nil; {
		select {
		case answer := <-o.answers:
			if bytes.Equal(answer, b.frame(presentMark)) {
				o.present.Store(b)
			}
			if bytes.HasSuffix(answer, b.digest[:]) {
				return
			}
		case <-ctx.Done():
			return
		case <-o.stream.Context().Done():
			return
		}
	}
}

// Primed reports whether the other end has a body.
func (o *Outlet) Primed() bool { return o.present.Load() != nil }

// Elide returns what to send for a frame.
func (o *Outlet) Elide(frame []byte) []byte {
	if b := o.present.Load(); b != nil {
		if head, tail, found := bytes.Cut(frame, b.bytes); found {
			o.present.CompareAndSwap(b, nil)
			return slices.Concat(binary.BigEndian.AppendUint32(b.frame(elidedMark), uint32(len(head))), head, tail)
		}
	}
	return frame
}

// Inlet is the receiving end of such a stream, from the process at Addr.
type Inlet struct {
	Shelf    *Shelf
	Endpoint *mesh.Endpoint
	Addr     string
	Stream   *mesh.Stream

	held     atomic.Pointer[body]
	fetching sync.WaitGroup
}

// Close ends the stream.
func (in *Inlet) Close() {
	in.Stream.Close()
	in.fetching.Wait()
}

// RecvInto is that of the stream, but gives each frame whole.
func (in *Inlet) RecvInto(buffer []byte) ([]byte, error) {
	for {
		frame, err := in.Stream.RecvInto(buffer)
		if digest, isNotice := bytes.CutPrefix(frame, []byte(noticeMark)); isNotice && len(digest) == sha256.Size {
			b := &body{digest: [sha256.Size]byte(digest)}
			in.fetching.Go(func() { _ = in.Stream.Send(b.frame(in.fetch(b))) }) // The next receive meets any error.
		} else if bytes.HasPrefix(frame, []byte(elidedMark)) {
			return in.restore(frame)
		} else {
			return frame, err
		}
	}
}

func (in *Inlet) fetch(b *body) (answer string) {
	ctx, cancel := context.WithTimeout(in.Stream.Context(), maxWait)
	defer cancel()
	if known := in.Shelf.latest.Load(); known != nil && known.digest == b.digest {
		in.held.Store(known)
		return presentMark
	}
	var err error
	if b.bytes, err = mesh.Call[fetch, []byte](ctx, in.Endpoint, in.Addr, fetchMethod, fetch{b.digest[:]}); err != nil {
		return absentMark
	}
	in.held.Store(b)
	in.Shelf.spread(ctx, b)
	return presentMark
}

func (in *Inlet) restore(frame []byte) ([]byte, error) {
	if b := in.held.Swap(nil); b != nil {
		if rest, same := bytes.CutPrefix(frame, b.frame(elidedMark)); same && len(rest) >= 4 {
			if at, rest := int(binary.BigEndian.Uint32(rest)), rest[4:]; at <= len(rest) {
				return slices.Concat(rest[:at], b.bytes, rest[at:]), nil
			}
		}
	}
	return nil, errors.New("a frame leaves out a write that was not sent ahead")
}
