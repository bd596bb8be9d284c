package skeleton

import (
	"unsafe"
)

// A saved skeleton is its description, its blocks, and a stamp. A block is
//
//	IDs | which pages it has u16 | labels | for each direction, its pieces
//	piece: number of vertices u16 | size in words u32 | each vertex's links
//	links: number of plain edges, times two, plus one if some are guarded | number of those, if so | edges, padded | guarded links
//
// A vertex that has more links than fit in a piece has several to itself. All but its last count no vertices.
// Arrays are in the machine's own byte order. Records and the dictionary are made afresh, so the file holds no garbage.
//
// The number in magic is the file's format, which outlasts versions of the program. It must rise whenever a file would be
// read differently, and with the fix of any bug that could have left a wrong one. testdata/saved pins it.
const magic = "pemba skeleton 5\n"

// labelsPage follows the directions in a block's set of pages.
const labelsPage = directions

func (d *description) isSound() bool {
	if !d.Shape.isSound() || len(d.Banks) != 1<<d.Shape.BankBits {
		return false
	}
	for i, b := range d.Banks {
		if b.Blocks < 1 || b.Blocks-1 > min(d.Usage.Bytes/idPageBytes, shelves*shelfSize/len(d.Banks)) {
			return false
		}
		for _, next := range b.Next {
			block := int(next / BlockSize)
			if next%BlockSize == 0 || block%len(d.Banks) != i || block < len(d.Banks) || block/len(d.Banks) >= b.Blocks {
				return false
			}
		}
	}
	return true
}

// census holds how many numbers of each block had been given out. That is zero only for one that had not been made.
type census []uint16

func (d *description) census() (c census) {
	for i, b := range d.Banks {
		c = append(c, make(census, max(b.Blocks*len(d.Banks)-len(c), 0))...)
		for row := 1; row < b.Blocks; row++ {
			c[row*len(d.Banks)+i] = BlockSize
		}
		for _, next := range b.Next {
			c[next/BlockSize] = uint16(next % BlockSize)
		}
	}
	return c
}

// blocks is for range, over those that had been made.
func (c census) blocks(yield func(int) bool) {
	for block, count := range c {
		if count > 0 && !yield(block) {
			return
		}
	}
}

func (c census) has(v Vertex) bool {
	return int(v/BlockSize) < len(c) && uint16(v%BlockSize) < c[v/BlockSize]
}

// span returns a block's first number, and the one after its last.
func (c census) span(block int) (first, end Vertex) {
	return Vertex(block * BlockSize), Vertex(block*BlockSize + int(c[block]))
}

func (g *Graph) idBytes(first, end Vertex) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(g.IDPlace(first))), int(end-first)*idPageBytes/BlockSize)
}

func (g *Graph) pagesOf(first Vertex, subjects bool) (pages DirectionSet) {
	for d := range directions {
		if isSaved := d != Member || subjects; isSaved && g.entryPage(first, d).Load() != nil {
			pages = pages.with(d)
		}
	}
	if g.labelPage(first).Load() != nil {
		pages = pages.with(labelsPage)
	}
	return pages
}
