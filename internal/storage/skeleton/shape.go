package skeleton

import "math/bits"

const (
	// leastLaneBits leaves links of one word numbers for half a billion objects.
	leastLaneBits, mostLaneBits = 3, 22
	mostVertexBits              = WordBits
	mostBankBits                = 8
	edgeBits                    = WordBits + mostLaneBits
)

// shape is how a graph divides an edge between a number and a lane. It is chosen before the first reading, and a graph
// that outgrows it needs a successor. journal/link-widths.md has the other forms, and the way to more numbers.
type shape struct {
	VertexBits, LaneBits int
	// BankBits says how many banks give out the numbers.
	BankBits int
}

// shapeFor returns the narrowest shape that has so many numbers and bits of lane. It gives the bits that are left over
// to numbers, as far as a budget could use them, and the rest to lanes.
func shapeFor(numbers, laneBits, maxBytes int) shape {
	laneBits = min(laneBits, mostLaneBits)
	needed := min(bitsFor(numbers), mostVertexBits)
	all := 8 * int(shape{VertexBits: needed, LaneBits: laneBits}.width())
	vertexBits := min(all-laneBits, max(needed, bitsFor(maxBytes/objectBytes)), mostVertexBits)
	vertexBits = min(max(vertexBits, all-mostLaneBits), mostVertexBits)
	return shape{VertexBits: vertexBits, LaneBits: min(all, edgeBits) - vertexBits}
}

// bankBitsFor gives a graph as many banks as leave its unused numbers under one in a hundred. Each has a block for each type.
func bankBitsFor(numbers, types int) int {
	const blocksPerUnused = 128
	return min(bits.Len(uint(numbers/max(types, 1)/(2*blocksPerUnused*BlockSize))), mostBankBits)
}

// bitsFor allows for the first block, whose numbers no object gets, and for one that is not full.
func bitsFor(objects int) int { return bits.Len(uint(objects + 2*BlockSize)) }

func (s shape) width() width { return max(width(s.VertexBits+s.LaneBits+7)/8, leastWidth) }

func (s shape) isSound() bool {
	hasNumbers := s.VertexBits > blockBits && s.VertexBits <= mostVertexBits
	return hasNumbers && s.BankBits >= 0 && s.BankBits <= mostBankBits && s.LaneBits >= 0 && s.VertexBits+s.LaneBits <= edgeBits
}
