package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
)

// numbering is a graph as a list.Numbering.
type numbering struct{ *Graph }

func (n numbering) ID(number uint32) ident.ID { return n.Graph.ID(Vertex(number)) }

func (n numbering) Number(numbers []uint32, ids []ident.ID) {
	var room [2 * Overlap]Name
	for some := range slices.Chunk(ids, len(room)) {
		names := room[:len(some)]
		for i, id := range some {
			names[i] = Name{ID: id}
		}
		n.findAll(names)
		for i := range names {
			numbers[i] = uint32(names[i].Vertex)
		}
		numbers = numbers[len(some):]
	}
}

// Numbering returns that of the view's objects, or nil if it holds nothing.
func (v *View) Numbering() list.Numbering {
	if v.Graph == nil {
		return nil
	}
	return numbering{v.Graph}
}

// Numbering returns that of the skeleton that serves, or nil.
func (k *Keeper) Numbering() list.Numbering {
	if p := k.published(); p != nil {
		return numbering{p.graph}
	}
	return nil
}
