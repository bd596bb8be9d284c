package hugepage

import (
	"slices"
	"unsafe"
)

// BlockBytes is the size of the blocks that a Supply has ready.
const BlockBytes = 8 << 20

const smallPageBytes = 4 << 10

// Supply makes blocks for a writer that others wait for. The first touch of a large one can take tens of milliseconds
// in a virtual machine, so the next is made ready in the background. The zero value is ready for use, by one goroutine.
type Supply struct{ next chan []uint64 }

// Take is Make, from a supply. T's size must divide BlockBytes.
func Take[T any](s *Supply, n int) []T {
	if n*int(unsafe.Sizeof(*new(T))) != BlockBytes {
		return Make[T](n)
	}
	if s.next == nil {
		s.next = make(chan []uint64, 1)
		s.prepare()
	}
	block := <-s.next
	go s.prepare()
	return unsafe.Slice((*T)(unsafe.Pointer(&block[0])), n)
}

func (s *Supply) prepare() {
	const wordBytes = 8
	block := Make[uint64](BlockBytes / wordBytes)
	for page := range slices.Chunk(block, pageBytes/wordBytes) {
		newPages.take(func() {
			for i := 0; i < len(page); i += smallPageBytes / wordBytes {
				page[i] = 0
			}
		})
	}
	s.next <- block
}

// Cutter lets small arrays share blocks, and so get huge pages. A block is freed only with the last of its arrays, so
// they should last about equally long. The zero value is ready for use.
type Cutter[T any] struct {
	rest []T
	cut  int
}

// Cut returns n zeros. Each block is as large as all before it, up to maxBytes.
func (c *Cutter[T]) Cut(s *Supply, n, maxBytes int) []T {
	if len(c.rest) < n {
		c.rest = Take[T](s, max(n, min(c.cut, maxBytes/int(unsafe.Sizeof(*new(T))))))
	}
	piece := c.rest[:n:n]
	c.rest, c.cut = c.rest[n:], c.cut+n
	return piece
}
