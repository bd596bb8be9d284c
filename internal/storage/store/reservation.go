package store

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A reservation goes in steps, of which a budget has so many.
	reservationSteps = 128
	// A skeleton's edits pile up and are folded all the time, and their slabs are freed whole.
	// So under writes its size ripples, by up to rippleSteps and well within rippleTime.
	rippleSteps, rippleTime = 4, time.Minute
)

// reservation follows the crests of a size. Lists would otherwise be loaded in each trough,
// which takes their rows from the disk, and be thrown away a few seconds later.
type reservation struct {
	bytes atomic.Int64
	mu    sync.Mutex // guards neededAt, and changes of bytes
	// neededAt is when the size last took all of it.
	neededAt time.Time
}

// Load returns what is reserved.
func (r *reservation) Load() int64 { return r.bytes.Load() }

// follow takes the present size, and reports whether that has changed what is reserved.
func (r *reservation) follow(sizeBytes, budgetBytes int) (changed bool) {
	step := int64(budgetBytes/reservationSteps + 1)
	needed, now := (int64(sizeBytes)+step/2)/step*step, time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	spare := r.Load() - needed
	if needed > 0 && 0 < spare && spare <= rippleSteps*step && now.Sub(r.neededAt) < rippleTime {
		return false
	}
	r.bytes.Store(needed)
	r.neededAt = now
	return spare != 0
}
