package nest

import "slices"

// bitmap is a set of vertices, as its words that are in use, in order. A hierarchy's vertices are
// numbered as they are first walked, so they share words, and a copy is small however large the graph is.
type bitmap []word

type word struct {
	index int32
	bits  uint64
}

const wordBytes = 16

func (b bitmap) find(n int32) (int, bool) {
	low, high := 0, len(b)
	for low < high {
		if middle := (low + high) / 2; b[middle].index < n>>6 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(b) && b[low].index == n>>6
}

func (b bitmap) has(n int32) bool {
	i, found := b.find(n)
	return found && b[i].bits&(1<<(n&63)) != 0
}

func (b bitmap) remove(n int32) {
	if i, found := b.find(n); found {
		b[i].bits &^= 1 << (n & 63)
	}
}

func (b *bitmap) add(n int32) {
	i, found := b.find(n)
	if !found {
		*b = slices.Insert(*b, i, word{index: n >> 6})
	}
	(*b)[i].bits |= 1 << (n & 63)
}
