package client

import (
	"hash/maphash"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// rememberedSlots takes 4 MiB, once it has all been used.
const rememberedSlots = 1 << 20

// slots remembers the slots of recent resources. A slot follows from a hash under the cluster's secret,
// so a client cannot work it out: it asks along with a resource's first check. A resource never
// changes its slot, and a wrong one would only cost a hop.
//
// Each entry is some bits of a resource's hash, times ident.Slots, plus its slot.
type slots struct {
	seed    maphash.Seed
	entries []atomic.Uint32
}

func newSlots() slots { return slots{maphash.MakeSeed(), make([]atomic.Uint32, rememberedSlots)} }

func (s *slots) hash(resource tuple.Object) uint64 { return maphash.Comparable(s.seed, resource) }

// mark is never zero, which is an empty entry's.
func mark(hash uint64) uint32 { return max(uint32(hash>>32)/ident.Slots, 1) }

func (s *slots) get(hash uint64) (_ ident.Slot, known bool) {
	entry := s.entries[hash%rememberedSlots].Load()
	return ident.Slot(entry % ident.Slots), entry/ident.Slots == mark(hash)
}

func (s *slots) put(hash uint64, slot ident.Slot) {
	s.entries[hash%rememberedSlots].Store(mark(hash)*ident.Slots + uint32(slot))
}
