package arena

import (
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/hugepage"
)

// The index is split into shards so that growing one is a short pause. Each is probed linearly.
// A cell is: used 1 bit | long 1 | hash 22 | position 40. The hash also gives the cell's home, so a
// shard grows without reading records. Long tells the prefetcher that a record is over a cache line.
const (
	shardCount = 256
	hashMask   = 1<<22 - 1
	usedFlag   = 1 << 63
	longFlag   = 1 << 62
	cellBytes  = 8
	firstCells = 4
)

type shard struct {
	cells atomic.Pointer[[]atomic.Uint64]
	// address and mask tell where the cells are without a wait for their header. They may be of different moments, so
	// they are only for prefetching.
	address, mask atomic.Uintptr
	count         int // Only the writer reads it.
}

func (t *Table) shard(key ident.ID) *shard { return &t.shards[key.Lo>>32%shardCount] }

func hashOf(word uint64) uint64 { return word >> positionBits & hashMask }

func cellOf(key ident.ID, v Version, position uint64) uint64 {
	word := key.Lo&hashMask<<positionBits | position
	if recordBytes(v.Value) > cacheLineBytes {
		word |= longFlag
	}
	return word
}

// find returns the key's cell, what it held, and the record there; or a nil record. A reader may
// miss a key whose record is being moved.
func (t *Table) find(key ident.ID) (*atomic.Uint64, uint64, record) {
	loaded := t.shard(key).cells.Load()
	if loaded == nil {
		return nil, 0, nil
	}
	cells, hash := *loaded, key.Lo&hashMask
	for i := hash; ; i++ {
		cell := &cells[i&uint64(len(cells)-1)]
		word := cell.Load()
		if word == 0 {
			return nil, 0, nil
		}
		if hashOf(word) == hash {
			if r, _ := t.record(word & positionMask); r != nil && r.key() == key {
				return cell, word, r
			}
		}
	}
}

func (t *Table) insert(key ident.ID, word uint64) {
	s := t.shard(key)
	var cells []atomic.Uint64
	if loaded := s.cells.Load(); loaded != nil {
		cells = *loaded
	}
	if s.count++; s.count*4 > len(cells)*3 {
		cells = t.resize(s, cells, max(2*len(cells), firstCells))
	}
	settle(cells, word)
}

// evict empties a cell of the key's shard. The shard shrinks too, or after the table's limit had been
// lowered the index might take all of it.
func (t *Table) evict(key ident.ID, cells []atomic.Uint64, index uint64) {
	vacate(cells, index)
	s := t.shard(key)
	if s.count--; s.count*16 < len(cells)*3 && len(cells) > firstCells {
		t.resize(s, cells, len(cells)/2)
	}
}

func (t *Table) resize(s *shard, cells []atomic.Uint64, count int) []atomic.Uint64 {
	resized := t.cells.Cut(&t.supply, count, min(t.maxBytes/64, hugepage.BlockBytes))
	for i := range cells {
		if word := cells[i].Load(); word != 0 {
			settle(resized, word)
		}
	}
	t.usage.Bytes += (len(resized) - len(cells)) * cellBytes
	s.cells.Store(&resized)
	s.address.Store(uintptr(unsafe.Pointer(&resized[0])))
	s.mask.Store(uintptr(count - 1))
	return resized
}

func settle(cells []atomic.Uint64, word uint64) {
	i, mask := hashOf(word), uint64(len(cells)-1)
	for cells[i&mask].Load() != 0 {
		i++
	}
	cells[i&mask].Store(word)
}

// cellAt returns the cells of the key's shard and the index of the one that points at position.
func (t *Table) cellAt(key ident.ID, position uint64) (cells []atomic.Uint64, index uint64, ok bool) {
	cells = *t.shard(key).cells.Load()
	mask := uint64(len(cells) - 1)
	for i := key.Lo & hashMask & mask; ; i = (i + 1) & mask {
		if word := cells[i].Load(); word == 0 || word&positionMask == position {
			return cells, i, word != 0
		}
	}
}

// vacate empties a cell, and moves back the cells after it that would otherwise be out of reach.
func vacate(cells []atomic.Uint64, hole uint64) {
	mask := uint64(len(cells) - 1)
	for i := (hole + 1) & mask; ; i = (i + 1) & mask {
		word := cells[i].Load()
		if word == 0 {
			cells[hole].Store(0)
			return
		}
		if (i-hashOf(word))&mask >= (i-hole)&mask {
			cells[hole].Store(word)
			hole = i
		}
	}
}
