package router

import (
	"hash/maphash"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// rememberedSlots takes 4 MiB, once it has all been used.
const rememberedSlots = 1 << 20

// hints remembers the slots of recent resources. A slot follows from a hash under the cluster's secret,
// so without a routing key a client cannot work it out: it asks along with a resource's first check.
// A resource never changes its slot, and a wrong one would only cost a hop.
//
// Each entry is some bits of a resource's hash, times ident.Slots, plus its slot.
type hints struct {
	seed    maphash.Seed
	entries []atomic.Uint32
	// hot is used instead by a router that has the routing key.
	hot hotResources
}

func newHints() *hints {
	return &hints{seed: maphash.MakeSeed(), entries: make([]atomic.Uint32, rememberedSlots)}
}

// locate finds a check's slots, by the hash key if that is known, and otherwise by a hint.
func locate(check *tuple.Key, r *routes, h *hints) target {
	if r.hasher != nil && r.sharded {
		resource, subject := r.hasher.Of(check.Resource), r.hasher.Of(check.Subject.Object)
		if h.hot.note(resource, subject, max(len(r.usual)/max(len(r.cells), 1), 1)) {
			resource = subject // Every node soon has a copy of what a hot resource needs, so the subject's owner will do.
		}
		// Every router picks the same cell for a subject, so a node that keeps copies of subjects needs only its cell's share.
		return target{hash: subject.Lo, slot: resource.Slot(), located: true, subjectSlot: subject.Slot(), subjectLocated: true}
	}
	t := target{hash: maphash.Comparable(h.seed, check.Resource)}
	if r.sharded {
		t.slot, t.located = h.get(t.hash)
	}
	return t
}

// mark is never zero, which is an empty entry's.
func mark(hash uint64) uint32 { return max(uint32(hash>>32)/ident.Slots, 1) }

func (h *hints) get(hash uint64) (_ ident.Slot, known bool) {
	entry := h.entries[hash%rememberedSlots].Load()
	return ident.Slot(entry % ident.Slots), entry/ident.Slots == mark(hash)
}

func (h *hints) put(hash uint64, slot ident.Slot) {
	h.entries[hash%rememberedSlots].Store(mark(hash)*ident.Slots + uint32(slot))
}
