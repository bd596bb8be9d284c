package segment

import (
	"math/bits"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
)

// Filter is a Bloom filter of a table's anchors, with each anchor's bits in one word. IDs are uniform
// hashes already, so a probe is one load. About one absent anchor in a hundred passes.
type Filter []byte

const anchorsPerWord = 5

// makeFilter reuses the memory of another filter. It is given the low half of each anchor's ID.
func makeFilter(old Filter, anchors []uint64, pace func()) Filter {
	size := 8 * (len(anchors)/anchorsPerWord + 1)
	f := slices.Grow(old[:0], size)[:size]
	clear(f)
	for some := range slices.Chunk(anchors, stepBytes/8) {
		for _, lo := range some {
			word, mask := f.probe(lo)
			le.PutUint64(word, le.Uint64(word)|mask)
		}
		pace()
	}
	return f
}

// Anchors returns about how many anchors the table has, and no more than that. It tells from the size of their filter.
func (t *Table) Anchors() int {
	return max(t.Lists, (int(t.description.Filter.Size)/8-1)*anchorsPerWord)
}

func (f Filter) probe(lo uint64) (word []byte, mask uint64) {
	i, _ := bits.Mul64(lo, uint64(len(f)/8))
	return f[i*8:], 1<<(lo&63) | 1<<(lo>>6&63) | 1<<(lo>>12&63) | 1<<(lo>>18&63) | 1<<(lo>>24&63)
}

// MayHold reports false only for an anchor that the table lacks. A nil Filter may hold any.
func (f Filter) MayHold(anchor ident.ID) bool {
	if len(f) < 8 {
		return true
	}
	word, mask := f.probe(anchor.Lo)
	return le.Uint64(word)&mask == mask
}

var noWord byte

// Word returns what MayHold reads, without loading it.
func (f Filter) Word(anchor ident.ID) *byte {
	if len(f) < 8 {
		return &noWord
	}
	word, _ := f.probe(anchor.Lo)
	return &word[0]
}

// Filter reads the table's filter, which then stays in memory.
func (t *Table) Filter() (Filter, error) { return t.filter() }
