package subproblem

import "math/bits"

const walkCells, keptCells = 1 << 6, 1 << 16

// visited is a set of numbered sets. A map takes twice as long, and is most of the cost of a search.
type visited struct {
	// cells is probed linearly, and at most half full. Zero is empty.
	cells, spare []uint64
	count        int
}

// reset forgets all sets, and makes room for those of some walks.
func (v *visited) reset(walks int) {
	v.cells, v.count = append(v.cells[:0], make([]uint64, walkCells<<bits.Len(uint(walks-1)))...), 0
}

func (v *visited) cell(key uint64) *uint64 {
	mask := uint64(len(v.cells) - 1)
	for i := key * 0x9e3779b97f4a7c15 >> bits.LeadingZeros64(mask); ; i++ {
		if c := &v.cells[i&mask]; *c == 0 || *c == key {
			return c
		}
	}
}

// add reports whether the set is new.
func (v *visited) add(set numbered) bool {
	key := uint64(set.Number)<<32 | uint64(set.walk)<<relationBits | uint64(set.relation+1)
	c := v.cell(key)
	if *c == key {
		return false
	}
	*c = key
	if v.count++; 2*v.count > len(v.cells) {
		v.cells, v.spare = append(v.spare[:0], make([]uint64, 8*len(v.cells))...), v.cells
		for _, key := range v.spare {
			if key != 0 {
				*v.cell(key) = key
			}
		}
	}
	return true
}
