// Package relay passes committed records down a region's tree. Each voter and node keeps the newest in a Window, and
// pushes them to its subscribers. Upstreams gives a node its place in the tree.
package relay

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// WindowBytes holds a few seconds of the log at its peak rate, beside the largest write.
	WindowBytes = 32 << 20
	// nearWindowBytes is enough where the voter's own memory is as near, and no relay depends on the window.
	nearWindowBytes = 2 << 20
	// windowBatches bounds a window of small batches.
	windowBatches = 8192
)

// Batch is the encoded records after one revision, through another. An empty one only marks a position.
type Batch struct {
	After, Last tuple.Revision
	Records     []byte
	// AppliedBy is when nodes beside a voter should have applied the batch. It is set only in the voter's window.
	AppliedBy time.Time
	// Packed, unless it is nil, is Records as a block of S2. A window keeps it only for its newest batch.
	Packed []byte
	// shared is set in a window, on a batch that has not been joined with another.
	shared *sharedFrame
}

// large reports whether the batch is one large record.
func (b Batch) large() bool { return len(b.Records) > message.BatchBytes }

// Window holds the newest stretch of the log for any number of readers, which cost it no memory
// however slow they are: one that falls out of the window reads from a voter's disk instead.
//
// Batches come from several upstreams, which cut them differently, so neighbours may overlap.
// They never leave a gap: batches[i+1].After <= batches[i].Last < batches[i+1].Last.
type Window struct {
	near atomic.Bool

	mu      sync.Mutex // guards the fields below
	batches []Batch
	bytes   int
	grown   chan struct{} // if not nil, closed by the next add
}

// SetNear says whether the voter's own memory is as near, and no relay depends on the window.
func (w *Window) SetNear(near bool) { w.near.Store(near) }

// SizeBytes returns the size of the records that it holds.
func (w *Window) SizeBytes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.bytes
}

// Add extends the window. Old news is ignored, and after a gap the window starts again.
func (w *Window) Add(b Batch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b.Last <= w.headLocked() {
		return
	}
	if b.After > w.headLocked() {
		w.batches, w.bytes = nil, 0
	}
	if !w.near.Load() || b.large() {
		b.shared = new(sharedFrame)
	}
	if n := len(w.batches); n > 0 {
		w.batches[n-1].Packed = nil
	}
	w.batches = append(w.batches, b)
	w.bytes += len(b.Records)
	most := WindowBytes
	if w.near.Load() {
		most = nearWindowBytes
	}
	tooLarge := func() bool { return w.bytes > most && len(w.batches) > 1 }
	for len(w.batches) > windowBatches || tooLarge() {
		w.bytes -= len(w.batches[0].Records)
		w.batches[0], w.batches = Batch{}, w.batches[1:]
	}
	if w.grown != nil {
		close(w.grown)
		w.grown = nil
	}
}

// Head returns the newest revision that the window has reached.
func (w *Window) Head() tuple.Revision {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.headLocked()
}

func (w *Window) headLocked() tuple.Revision {
	if len(w.batches) == 0 {
		return 0
	}
	return w.batches[len(w.batches)-1].Last
}

// next waits until the window reaches past a revision, and returns its earliest records that do.
// These may begin before the revision or, if the window no longer holds what follows it, later.
func (w *Window) next(ctx context.Context, after tuple.Revision) (Batch, error) {
	return w.Await(ctx, after, message.BatchBytes)
}

// Await waits as next does, and joins batches only up to maxBytes.
func (w *Window) Await(ctx context.Context, after tuple.Revision, maxBytes int) (Batch, error) {
	for ctx.Err() == nil {
		b, grown := w.peek(after, maxBytes)
		if grown == nil {
			return b, nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
		}
	}
	return Batch{}, ctx.Err()
}

func (w *Window) peek(after tuple.Revision, maxBytes int) (Batch, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := sort.Search(len(w.batches), func(i int) bool { return w.batches[i].Last > after })
	if i == len(w.batches) {
		if w.grown == nil {
			w.grown = make(chan struct{})
		}
		return Batch{}, w.grown
	}
	joined := w.batches[i]
	joined.Records = joined.Records[:len(joined.Records):len(joined.Records)] // So that append copies.
	for _, b := range w.batches[i+1:] {
		if b.After != joined.Last || len(joined.Records)+len(b.Records) > maxBytes {
			break
		}
		joined.Last, joined.Records = b.Last, append(joined.Records, b.Records...)
		joined.Packed, joined.shared = nil, nil
	}
	return joined, nil
}

// Mark returns the message.MarkOf the newest record, or nil if the window has none.
func (w *Window) Mark() []byte {
	var b Batch
	w.mu.Lock()
	if len(w.batches) > 0 {
		b = w.batches[len(w.batches)-1]
	}
	w.mu.Unlock()
	if b.Last == b.After {
		return nil
	}
	return message.MarkOf(b.Last, change.SkipRecords(b.Records, int(b.Last-b.After-1)))
}
