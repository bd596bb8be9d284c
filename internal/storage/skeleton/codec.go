package skeleton

import (
	"context"
	"slices"
	"unsafe"

	"quillhouse.example/pemba/internal/storage/saved"
)

// A saved skeleton is its description, its blocks, and a stamp. A block is
//
//	IDs | which pages it has u16 | labels | for each direction: size in words u32 | each vertex's links
//	links: number of plain edges, times two, plus one if some are guarded | number of those, if so | edges, padded | guarded links
//
// Arrays are in the machine's own byte order. Records and the dictionary are made afresh, so the file holds no garbage.
//
// The number in magic is the file's format, which outlasts versions of the program. It must rise whenever a file would be
// read differently, and with the fix of any bug that could have left a wrong one. testdata/saved pins it.
const magic = "pemba skeleton 4\n"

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

// encodeBlocks only reads the graph. It stops early if the context ends.
func (g *Graph) encodeBlocks(ctx context.Context, out *saved.Encoder, d *description, pace func()) {
	var words []uint32
	var s Scratch
	numbered := d.census()
	for block := range numbered.blocks {
		if out.Err() != nil || ctx.Err() != nil {
			return
		}
		first, end := numbered.span(block)
		pages := g.pagesOf(first, d.Subjects)
		out.Bytes(g.idBytes(first, end))
		out.Uint16(uint16(pages))
		if words = words[:0]; pages.Has(labelsPage) {
			for v := first; v < end; v++ {
				words = appendWide(words, uint64(g.Label(v)))
			}
			out.Bytes(bytesOf(words))
		}
		for in := range directions {
			if !pages.Has(in) {
				continue
			}
			words = words[:0]
			pin := g.readers.Pin()
			for v := first; v < end; v++ {
				table, at := g.entry(v, in)
				words = g.appendLinks(words, &s, s.Read(table, at, d.Revision), numbered)
				s.Reset()
			}
			pin.Release()
			out.Uint32(uint32(len(words)))
			out.Bytes(bytesOf(words))
			pace()
		}
	}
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

// appendLinks leaves out those that lead to objects which the census lacks.
func (g *Graph) appendLinks(words []uint32, s *Scratch, l Links, numbered census) []uint32 {
	header := len(words)
	if words = append(words, 0); len(l.Guarded) > 0 {
		words = append(words[:header], 1, 0)
	}
	start := len(s.plain)
	for e := range l.Plain.All {
		if numbered.has(g.Target(e)) {
			s.plain = g.width.append(s.plain, e)
		}
	}
	kept := g.width.edgesOf(s.plain[start:])
	words = kept.appendTo(slices.Grow(words, kept.words()))
	words[header] += 2 * uint32(kept.Len())
	for _, link := range l.Guarded {
		if numbered.has(g.Target(link.Edge)) {
			words = appendLink(slices.Grow(words, linkWords(&link)), &Edit{Link: link})
			words[header+1]++
		}
	}
	return words
}
