package arena

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

const (
	cacheLineBytes = 64
	// A long record gets prefetchLines. To learn its length would mean waiting for it.
	prefetchLines = 4
)

// AppendCell adds to a burst the first of a lookup's two waits for memory: that for the index.
func (t *Table) AppendCell(burst prefetch.Burst, key ident.ID) prefetch.Burst {
	s := t.shard(key)
	if header := s.cells.Load(); header != nil {
		return append(prefetch.Append(burst, header), s.address.Load()+uintptr(key.Lo&hashMask)&s.mask.Load()*cellBytes)
	}
	return burst
}

// AppendValue adds the second, for the first record that the index files under the key's hash. It reports whether there is one.
func (t *Table) AppendValue(burst prefetch.Burst, key ident.ID) (_ prefetch.Burst, found bool) {
	loaded := t.shard(key).cells.Load()
	for i := key.Lo & hashMask; loaded != nil; i++ {
		word := (*loaded)[i&uint64(len(*loaded)-1)].Load()
		if word == 0 {
			break
		}
		if hashOf(word) == key.Lo&hashMask {
			r, _ := t.record(word & positionMask)
			if word&longFlag == 0 {
				return prefetch.AppendSlice(burst, r, cacheLineBytes), true
			}
			return prefetch.AppendSlice(burst, r, prefetchLines*cacheLineBytes), true
		}
	}
	return burst, false
}
