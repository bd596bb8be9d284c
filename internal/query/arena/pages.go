package arena

import (
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/platform/hugepage"
)

const pageBytes = 4 << 10

// pages hands out zeroed memory for chunks and for the index. The first touch of a large block can
// take tens of milliseconds in a virtual machine, while the writer holds up the log and every check
// that copies a list. So each large block is made ready in the background, before it is needed.
type pages struct {
	next chan []byte
	// slab is the rest of the block that shards of the index are being cut from.
	slab []byte
}

func (p *pages) take(size int) []byte {
	if size != maxChunkBytes {
		return make([]byte, size)
	}
	if p.next == nil {
		p.next = make(chan []byte, 1)
		p.prepare()
	}
	block := <-p.next
	go p.prepare()
	return block
}

func (p *pages) prepare() {
	block := hugepage.Make[byte](maxChunkBytes)
	for i := 0; i < len(block); i += pageBytes {
		block[i] = 0
	}
	p.next <- block
}

// cells returns a shard of the index. Shards of middling size share blocks, and so get huge pages.
// All shards grow at about the same time, so an old block is soon free.
func (p *pages) cells(count int) []atomic.Uint64 {
	size := count * cellBytes
	if size < maxChunkBytes/64 || size > maxChunkBytes {
		return make([]atomic.Uint64, count)
	}
	if len(p.slab) < size {
		p.slab = p.take(maxChunkBytes)
	}
	cells := unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&p.slab[0])), count)
	p.slab = p.slab[size:]
	return cells
}
