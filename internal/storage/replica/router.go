package replica

import (
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pause"
)

// router joins the placement, which follows the head, and the served slots, which follow the disk.
type router struct {
	mu      sync.Mutex // orders changes to current
	current atomic.Pointer[Routes]
	changed pause.Signal
	// withdrawn holds, for each slot, the version of the routes that last stopped serving it.
	withdrawn [ident.Slots]atomic.Uint64
}

func (r *router) place(next *Routes) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.current.Load()
	next.version, next.served = old.version, old.served
	r.current.Store(next)
	r.changed.Notify()
}

func (r *router) serve(slots ident.SlotSet) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.current.Load()
	if old.served == slots {
		return
	}
	next := *old
	next.version, next.served = old.version+1, slots
	for slot := range old.served.Minus(slots).All() {
		r.withdrawn[slot].Store(next.version)
	}
	r.current.Store(&next)
	r.changed.Notify()
}

// kept reports whether the slot has been served without a break since the given routes were current.
func (r *router) kept(since *Routes, slot ident.Slot) bool {
	return since.Serves(slot) && r.withdrawn[slot].Load() <= since.version
}

// keptAll is kept for a set of slots.
func (r *router) keptAll(since *Routes, slots ident.SlotSet) bool {
	for slot := range slots.All() {
		if !r.kept(since, slot) {
			return false
		}
	}
	return true
}
