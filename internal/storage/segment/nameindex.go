package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// nameIndex finds the blocks whose anchors' ids start with a prefix. Anchors lie in order of hash, so without it every block is read.
//
// It is never stored: sorting the ids would slow every merge, and few applications read by prefix (journal/filters.md).
// It has the ids in order, each cut to the *stem* that tells it from its neighbours, and so takes about 5 bytes for each.
type nameIndex struct {
	// An entry is: how much of the stem is the one's before | the rest, with its size | the anchor's first block.
	// An anchor of many blocks has an entry for each.
	entries []byte
	// restarts holds the offset of every entriesPerRestart-th entry, which shares nothing.
	restarts []uint32
}

const entriesPerRestart = 32

// blocksOf appends, in order, the blocks that may have an id with the prefix. It reports false if such ids may be far more than most.
func (x *nameIndex) blocksOf(blocks []uint32, prefix string, most int) (_ []uint32, few bool) {
	restartStem := func(i int) []byte {
		stem, _, _ := row.Cut(x.entries[x.restarts[i]+1:])
		return stem[:min(len(stem), len(prefix))]
	}
	// The entry before those that start with the prefix may be a shorter stem of an id that does.
	first := max(0, sort.Search(len(x.restarts), func(i int) bool { return string(restartStem(i)) >= prefix })-1)
	end := sort.Search(len(x.restarts), func(i int) bool { return string(restartStem(i)) > prefix })
	if (end-first-2)*entriesPerRestart > most {
		return blocks, false
	}
	stem, rest := make([]byte, 0, 64), x.entries[x.restarts[first]:]
	for n := (end - first) * entriesPerRestart; n > 0 && len(rest) > 0; n-- {
		shared, size := binary.Uvarint(rest)
		tail, after, _ := row.Cut(rest[size:])
		block, size := binary.Uvarint(after)
		stem, rest = append(stem[:shared], tail...), after[size:]
		if row.HasPrefix(stem, prefix[:min(len(stem), len(prefix))]) {
			blocks = append(blocks, uint32(block))
		}
	}
	slices.Sort(blocks)
	return slices.Compact(blocks), true
}

// placedName is an anchor's id, as a part of some text, and one of its blocks.
type placedName struct{ start, end, block uint32 }

const placedNameBytes = 12

func newNameIndex(text []byte, names []placedName, pace func()) *nameIndex {
	id := func(n placedName) []byte { return text[n.start:n.end] }
	compared := 0
	slices.SortFunc(names, func(a, b placedName) int {
		if compared++; compared%(8*rowsPerPace) == 0 {
			pace()
		}
		return bytes.Compare(id(a), id(b))
	})
	x, withPrevious := new(nameIndex), 0
	for i, n := range names {
		withNext := 0
		if i+1 < len(names) {
			withNext = sharedLen(id(n), id(names[i+1]))
		}
		stem := id(n)[:min(len(id(n)), max(withPrevious, withNext)+1)]
		if i%entriesPerRestart == 0 {
			x.restarts, withPrevious = append(x.restarts, uint32(len(x.entries))), 0
		}
		if i%rowsPerPace == 0 {
			pace()
		}
		x.entries = tuple.AppendString(binary.AppendUvarint(x.entries, uint64(withPrevious)), stem[withPrevious:])
		x.entries, withPrevious = binary.AppendUvarint(x.entries, uint64(n.block)), withNext
	}
	x.entries = slices.Clone(x.entries)
	return x
}

func sharedLen(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// searchesBeforeIndex is how often reads by prefix pass over a table before it is worth an index.
const searchesBeforeIndex = 2

// WantsNameIndex reports whether IndexNames would probably pay, and has not been tried.
func (t *Table) WantsNameIndex() bool {
	return t.rows.len() > 1 && t.blocksSearched.Load() >= int64(searchesBeforeIndex*t.rows.len())
}

// NameIndexBytes returns the memory that IndexNames has taken.
func (t *Table) NameIndexBytes() int {
	if x := t.names.Load(); x != nil {
		return len(x.entries) + 4*cap(x.restarts)
	}
	return 0
}

// IndexNames lets a Sifter find the table's anchors by prefix, unless sorting them takes over maxBytes. The caller keeps the segment open.
func (t *Table) IndexNames(ctx context.Context, maxBytes int, pace func()) error {
	t.blocksSearched.Store(math.MinInt64)
	var c Cursor
	var text []byte
	var names []placedName
	c.Reset(t.segment)
	number, _ := t.segment.findTable(t.Prefix)
	c.standBefore(number, 0)
	for block := 0; c.openRecord() && c.table == t; block = c.block {
		if block != c.block {
			if pace(); ctx.Err() != nil || len(text)+len(names)*placedNameBytes > min(maxBytes, math.MaxInt32) {
				return ctx.Err()
			}
		}
		names = append(names, placedName{uint32(len(text)), uint32(len(text) + len(c.name)), uint32(c.block)})
		text = append(text, c.name...)
	}
	if c.err == nil {
		t.names.Store(newNameIndex(text, names, pace))
	}
	return c.err
}
