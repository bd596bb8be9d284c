package router

import (
	"hash/maphash"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// rememberedSlots takes 4 MiB, once it has all been used.
const rememberedSlots = 1 << 20

// slots finds the slots of resources. A slot follows from a hash under the cluster's hash key. A router
// that lacks the key asks for a hint along with a resource's first check, and remembers it. A resource
// never changes its slot, and a wrong one would only cost a round.
type slots struct {
	// cluster has only its hash key set. It is nil while that is unknown.
	cluster atomic.Pointer[ident.Cluster]
	seed    maphash.Seed
	// Each hint is some bits of a resource's hash, times ident.Slots, plus its slot.
	hints []atomic.Uint32
}

func (s *slots) init() {
	s.seed, s.hints = maphash.MakeSeed(), make([]atomic.Uint32, rememberedSlots)
}

func (s *slots) locate(check *tuple.Key) target {
	if cluster := s.cluster.Load(); cluster != nil {
		resource, subject := cluster.Of(check.Resource), cluster.Of(check.Subject.Object)
		// Every router picks the same cell for a subject, so a node that keeps copies of subjects needs only its cell's share.
		return target{hash: subject.Lo, slot: resource.Slot(), located: true, subjectSlot: subject.Slot(), subjectLocated: true}
	}
	hash := maphash.Comparable(s.seed, check.Resource)
	hint := s.hints[hash%rememberedSlots].Load()
	return target{hash: hash, slot: ident.Slot(hint % ident.Slots), located: hint/ident.Slots == mark(hash)}
}

// mark is never zero, which is an empty hint's.
func mark(hash uint64) uint32 { return max(uint32(hash>>32)/ident.Slots, 1) }

func (s *slots) remember(t *target, slot ident.Slot) {
	s.hints[t.hash%rememberedSlots].Store(mark(t.hash)*ident.Slots + uint32(slot))
}
