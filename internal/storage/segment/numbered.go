package segment

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
)

// Numbers is what a table's lists in memory are numbered by. The zero value leaves them all with IDs.
type Numbers struct {
	list.Numbering
	// Edition rises whenever the numbering has gained many objects. It is at least one.
	Edition int
}

const (
	// A table is numbered again by a later edition if over an unnumberedShare of its lists have IDs.
	unnumberedShare = 32
	// listsNumberedTogether is enough for their waits for memory to overlap.
	listsNumberedTogether = 64
)

// Numbering returns what its numbered lists are numbered by, or nil.
func (r *Resident) Numbering() list.Numbering { return r.numbers.Numbering }

// NeedsNumbers reports whether the table's lists are in memory, and Number would change them by much.
func (t *Table) NeedsNumbers(by Numbers) bool {
	r := t.Resident()
	if r == nil || r.numbers == by {
		return false
	}
	return r.Numbering() != by.Numbering || r.unnumbered*unnumberedShare > t.Lists
}

// Number replaces the lists in memory with ones that are numbered wherever they can be. It calls pace now and then.
func (t *Table) Number(by Numbers, pace func()) {
	old := t.Resident()
	if old == nil {
		return
	}
	if made := numbered(old.records, old.Numbering(), by, pace); made != nil && t.resident.CompareAndSwap(old, made) {
		t.savedBytes.Store(int64(t.ListBytes - len(made.records)))
	}
}

// numbered returns the lists of some records, whose numbers are those of one numbering, with the numbers of another or
// of the same. It returns nil if they are too large.
func numbered(records []byte, from list.Numbering, by Numbers, pace func()) *Resident {
	n := numberer{from: from, made: takeBuilder(by, len(records))}
	for ; len(records) > 0; pace() {
		records = n.read(records)
		n.write()
	}
	return n.made.finishTaken(pace)
}

// numberer copies lists, a few at a time.
type numberer struct {
	from list.Numbering
	made *residentBuilder

	lists []pendingList
	// ids holds those of all the lists, in order, and numbers is in step with it.
	ids      []ident.ID
	numbers  []uint32
	spelt    list.List
	numbered list.Numbered
}

type pendingList struct {
	anchor ident.ID
	stored list.Stored
	// ids is how many it has to be numbered. With none it is copied as it is.
	ids int
}

func (n *numberer) read(records []byte) (rest []byte) {
	n.lists, n.ids, n.spelt = n.lists[:0], n.ids[:0], n.spelt[:0]
	for len(records) > 0 && len(n.lists) < listsNumberedTogether {
		var next pendingList
		next.anchor, next.stored, records = cutList(records)
		if next.stored.IsNumbered() && n.from != n.made.numbers.Numbering {
			start := len(n.spelt)
			n.spelt = list.Numbered(next.stored).AppendList(n.spelt, n.from)
			next.stored = list.Stored(n.spelt[start:])
		}
		if !next.stored.IsNumbered() && n.made.numbers.Numbering != nil {
			before := len(n.ids)
			n.ids, _ = list.List(next.stored).AppendIDs(n.ids)
			next.ids = len(n.ids) - before
		}
		n.lists = append(n.lists, next)
	}
	return records
}

func (n *numberer) write() {
	n.numbers = slices.Grow(n.numbers[:0], len(n.ids))[:len(n.ids)]
	if len(n.ids) > 0 {
		n.made.numbers.Number(n.numbers, n.ids)
	}
	rest := n.numbers
	for _, l := range n.lists {
		if numbers := rest[:l.ids]; l.ids > 0 && !slices.Contains(numbers, 0) {
			n.numbered = list.List(l.stored).AppendNumbered(n.numbered[:0], numbers)
			l.stored = list.Stored(n.numbered)
		}
		n.made.add(l.anchor, l.stored)
		rest = rest[l.ids:]
	}
}
