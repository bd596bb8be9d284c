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

// PrefetchCell begins the first of a lookup's two waits for memory: that for the index.
func (t *Table) PrefetchCell(key ident.ID) {
	if loaded := t.shard(key).cells.Load(); loaded != nil {
		prefetch.One(&(*loaded)[key.Lo&hashMask&uint64(len(*loaded)-1)])
	}
}

// PrefetchValue begins the second, for the first record that the index files under the key's hash. It reports whether there is one.
func (t *Table) PrefetchValue(key ident.ID) bool {
	loaded := t.shard(key).cells.Load()
	for i := key.Lo & hashMask; loaded != nil; i++ {
		word := (*loaded)[i&uint64(len(*loaded)-1)].Load()
		if word == 0 {
			break
		}
		if hashOf(word) == key.Lo&hashMask {
			r, _ := t.record(word & positionMask)
			if word&longFlag == 0 {
				prefetch.Slice(r, cacheLineBytes)
			} else {
				prefetch.Slice(r, prefetchLines*cacheLineBytes)
			}
			return true
		}
	}
	return false
}
