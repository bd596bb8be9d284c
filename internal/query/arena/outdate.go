package arena

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// SuffixBits is how many of a key's low bits the index needs to find it.
const SuffixBits = 40

// Outdate gives a Stale version to every key that ends with one of the suffixes, unless its current version is one.
func (t *Table) Outdate(suffixes []uint64, from tuple.Revision) {
	var found []ident.ID
	for _, suffix := range suffixes {
		loaded := t.shard(ident.ID{Lo: suffix}).cells.Load()
		for i := suffix & hashMask; loaded != nil; i++ {
			word := (*loaded)[i&uint64(len(*loaded)-1)].Load()
			if word == 0 {
				break
			}
			if hashOf(word) != suffix&hashMask {
				continue
			}
			if r, _ := t.record(word & positionMask); r != nil && r.key().Lo%(1<<SuffixBits) == suffix {
				found = append(found, r.key())
			}
		}
	}
	// A Put may move cells, and evict keys.
	for _, key := range found {
		if v, ok := t.Newest(key); ok && !v.Stale {
			t.Put(key, Version{From: from, Stale: true})
		}
	}
}
