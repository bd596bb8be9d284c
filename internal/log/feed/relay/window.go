// Package relay passes committed records down a region's tree. Each voter and node keeps the newest in a Window, and
// pushes them to its subscribers. Upstreams gives a node its place in the tree.
package relay

import (
	"context"
	"slices"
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
	// Only the newest sharedBatches have a sharedFrame. Readers that are further behind join batches, and every object lengthens a collection.
	sharedBatches = 64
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
	// page has the records if a window has copied them. The page before it was left with paddingBytes unused.
	page         *page
	paddingBytes int
}

func (b Batch) heldBytes() int { return len(b.Records) + b.paddingBytes }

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
	pages   pagePool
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

// Add extends the window, which keeps the records. Old news is ignored, and after a gap the window starts again.
func (w *Window) Add(b Batch) { w.add(b, false) }

// AddCopy is Add, and reports whether the caller may reuse the records' memory. It may unless they are large.
func (w *Window) AddCopy(b Batch) (copied bool) {
	w.add(b, !b.large())
	return !b.large()
}

func (w *Window) add(b Batch, copies bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b.Last <= w.headLocked() {
		return
	}
	if b.After > w.headLocked() {
		for len(w.batches) > 0 {
			w.dropOldest()
		}
	}
	if copies {
		w.pages.copyIn(&b)
	}
	if !w.near.Load() || b.large() {
		b.shared = new(sharedFrame)
	}
	if n := len(w.batches); n > 0 {
		w.batches[n-1].Packed = nil
	}
	if old := len(w.batches) - sharedBatches; old >= 0 && !w.batches[old].large() {
		w.batches[old].shared = nil
	}
	w.batches = append(w.batches, b)
	w.bytes += b.heldBytes()
	most := WindowBytes
	if w.near.Load() {
		most = nearWindowBytes
	}
	tooLarge := func() bool { return w.bytes > most && len(w.batches) > 1 }
	for len(w.batches) > windowBatches || tooLarge() {
		w.dropOldest()
	}
	if w.grown != nil {
		close(w.grown)
		w.grown = nil
	}
}

func (w *Window) dropOldest() {
	w.bytes -= w.batches[0].heldBytes()
	w.pages.release(w.batches[0].page)
	w.batches[0], w.batches = Batch{}, w.batches[1:]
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

// Await waits until the window reaches past a revision, and returns its earliest records that do, which never change.
// These may begin before the revision or, if the window no longer holds what follows it, later.
// It joins batches up to maxBytes.
func (w *Window) Await(ctx context.Context, after tuple.Revision, maxBytes int) (Batch, error) {
	b, err := w.Borrow(ctx, after, maxBytes)
	if b.page != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		b.page.kept = true
		w.pages.release(b.page)
		b.page = nil
	}
	return b, err
}

// Borrow is Await, but the records last only until Return.
func (w *Window) Borrow(ctx context.Context, after tuple.Revision, maxBytes int) (Batch, error) {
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

// Return ends the loan of a batch. It does nothing for one that was not borrowed.
func (w *Window) Return(b Batch) {
	if b.page != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.pages.release(b.page)
	}
}

// peek lends a batch, or returns what to wait for.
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
	joined := w.lend(i)
	for _, b := range w.batches[i+1:] {
		size := len(joined.Records) + len(b.Records)
		if b.After != joined.Last || size > maxBytes || b.page != joined.page {
			break
		}
		if b.page != nil {
			joined.Records = joined.Records[:size] // They lie side by side.
		} else {
			joined.Records = append(joined.Records, b.Records...)
		}
		joined.Last, joined.Packed, joined.shared = b.Last, nil, nil
	}
	joined.Records = slices.Clip(joined.Records)
	return joined, nil
}

func (w *Window) lend(index int) Batch {
	b := w.batches[index]
	if b.page != nil {
		b.page.holders++
	} else {
		b.Records = slices.Clip(b.Records) // So that append copies.
	}
	return b
}

// Mark returns the message.MarkOf the newest record, or nil if the window has none.
func (w *Window) Mark() []byte {
	var b Batch
	w.mu.Lock()
	if len(w.batches) > 0 {
		b = w.lend(len(w.batches) - 1)
	}
	w.mu.Unlock()
	defer w.Return(b)
	if b.Last == b.After {
		return nil
	}
	return message.MarkOf(b.Last, change.SkipRecords(b.Records, int(b.Last-b.After-1)))
}
