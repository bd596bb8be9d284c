package hugepage

import (
	"runtime"
	"slices"
	"unsafe"
)

// BlockBytes is the size of the blocks that a Supply has ready.
const BlockBytes = 8 << 20

const smallPageBytes = 4 << 10

// Supply makes blocks for a writer that others wait for. The first touch of a large one can take tens of milliseconds
// in a virtual machine, so the next are made ready in the background. The zero value is ready for use, by one goroutine.
type Supply struct {
	ready chan []uint64
	// taken <= begun <= taken + cap(ready)
	taken, begun int
}

// A supply prepares one more block at a time for each takenPerSpare that it has given, up to one for each core. So a large
// array grows as fast as all the cores can touch memory, and the spare blocks stay a small part of it.
const takenPerSpare = 16

// Take is Make, from a supply unless that is nil. T's size must divide BlockBytes.
func Take[T any](s *Supply, n int) []T {
	if s == nil || n*int(unsafe.Sizeof(*new(T))) != BlockBytes {
		return Make[T](n)
	}
	if s.ready == nil {
		s.ready, s.begun = make(chan []uint64, runtime.GOMAXPROCS(0)), 1
		s.prepare()
	}
	block := <-s.ready
	for s.taken++; s.begun < s.taken+min(1+s.taken/takenPerSpare, cap(s.ready)); s.begun++ {
		go s.prepare()
	}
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
	s.ready <- block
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
