package randomcase

import (
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
)

// Numbering is a list.Numbering that numbers objects in the order that it is asked about them. The zero value is ready for use.
type Numbering struct {
	// One in Lacks of the objects gets no number, unless that is zero.
	Lacks uint64
	// First is added to every number.
	First uint32

	mu      sync.Mutex
	numbers map[ident.ID]uint32
	ids     []ident.ID
}

// Number implements list.Numbering.
func (n *Numbering) Number(numbers []uint32, ids []ident.ID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.numbers == nil {
		n.numbers = map[ident.ID]uint32{}
	}
	for i, id := range ids {
		if lacked := n.Lacks != 0 && id.Lo%n.Lacks == 0; !lacked && n.numbers[id] == 0 {
			n.ids = append(n.ids, id)
			n.numbers[id] = n.First + uint32(len(n.ids))
		}
		numbers[i] = n.numbers[id]
	}
}

// ID implements list.Numbering.
func (n *Numbering) ID(number uint32) ident.ID {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ids[number-n.First-1]
}
