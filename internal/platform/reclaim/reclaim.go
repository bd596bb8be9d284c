// Package reclaim lets a writer reuse memory that readers read without a lock. It is epoch-based reclamation.
//
// A reader holds a Pin from before it loads any pointer to such memory until its last use of that memory. The writer
// first makes a piece unreachable, and then retires it to a Queue. The queue hands the piece back once every pin that
// was held at that moment has been released.
//
// Reuse is only ever declined, never forced. A queue whose readers are slow fills up and refuses further pieces, which
// the writer leaves to the garbage collector. So a slow reader, or a pin that is never released, costs only garbage.
//
// Whoever reuses memory must call invariants.Poison on it first, so that a test notices a reader that has no pin.
package reclaim

import (
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/invariants"
)

const cacheLineBytes = 64

// Domain counts the readers of one structure. The zero value is ready for use.
//
// Invariant: every pin was taken in the present epoch or in the one before.
type Domain struct {
	_     [cacheLineBytes]byte
	epoch atomic.Uint64
	// readers counts the pins of the even epochs, and those of the odd ones.
	readers [2]atomic.Int64
	_       [cacheLineBytes]byte
}

// Pin keeps whatever its holder can reach from being reused. The zero value holds nothing. It must not be copied.
type Pin struct{ readers *atomic.Int64 }

// Pin begins a read.
func (d *Domain) Pin() Pin {
	for {
		epoch := d.epoch.Load()
		readers := &d.readers[epoch%2]
		readers.Add(1)
		if d.epoch.Load() == epoch {
			return Pin{readers}
		}
		readers.Add(-1) // A writer may have found that count at zero in between.
	}
}

// IsHeld reports whether the pin has yet to be released.
func (p *Pin) IsHeld() bool { return p.readers != nil }

// Release ends the read. It may be repeated.
func (p *Pin) Release() {
	if p.readers == nil {
		return
	}
	left := p.readers.Add(-1)
	p.readers = nil
	if invariants.Enabled {
		invariants.Assert(left >= 0, "a copy of a pin has been released too")
	}
}

// Pins returns the number of pins that are held.
func (d *Domain) Pins() int { return int(d.readers[0].Load() + d.readers[1].Load()) }

// reach advances the epoch as far as the readers allow, and reports whether it has reached a target.
func (d *Domain) reach(target uint64) bool {
	for epoch := d.epoch.Load(); epoch < target; epoch = d.epoch.Load() {
		if d.readers[(epoch+1)%2].Load() != 0 {
			return false
		}
		d.epoch.CompareAndSwap(epoch, epoch+1)
	}
	return true
}

// Queue holds the pieces that one writer has retired. The zero value is empty.
type Queue[T any] struct {
	// No reader can hold the pieces in waiting once the domain has reached the epoch safeAt. Those in filling came later.
	waiting, filling []T
	safeAt           uint64
}

// Retire takes a piece that no new reader can reach, unless the queue has so many already.
func (q *Queue[T]) Retire(piece T, limit int) {
	if len(q.waiting)+len(q.filling) < limit {
		q.filling = append(q.filling, piece)
	}
}

// Collect hands back the pieces that no reader of the domain can still hold. It never waits. Reuse must not call the queue.
func (q *Queue[T]) Collect(d *Domain, reuse func(T)) {
	for len(q.waiting)+len(q.filling) > 0 {
		if len(q.waiting) == 0 {
			q.waiting, q.filling, q.safeAt = q.filling, q.waiting, d.epoch.Load()+2
		}
		if !d.reach(q.safeAt) {
			return
		}
		for _, piece := range q.waiting {
			reuse(piece)
		}
		clear(q.waiting)
		q.waiting = q.waiting[:0]
	}
}
