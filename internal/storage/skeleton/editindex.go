package skeleton

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// unindexedEdits are quicker to walk than to search for.
	unindexedEdits = 32
	// A chain is indexed once its readers have walked indexCost times as many edits as it has, which is about what sorting takes.
	indexCost = 16
	// indexSlots is how many vertices can have an index at once.
	indexSlots = 1024
)

// editIndex has the edits beneath an entry, in order of their edges. It is immutable.
//
// A busy object gains thousands of edits before any can be folded, and a check needs only those that
// lead to its subject's groups. So readers share an index, and walk only the edits that are newer.
// Under one SlabTable no two edits have the same position, so an index is right for whoever comes to
// its head. It goes with the table, and takes about half as much memory as its edits.
type editIndex struct {
	head, record Entry
	edits        []indexedEdit
}

type indexedEdit struct {
	edge Edge
	at   Entry
	// age is as in Edit.
	age int32
}

type indexSlot struct {
	index atomic.Pointer[editIndex]
	// walked counts the edits that readers have walked since the index was made.
	walked atomic.Int64
}

// indexSlot makes the table's slots when they are first needed.
func (t *SlabTable) indexSlot(at Entry) *indexSlot {
	if t.indexes.Load() == nil {
		t.indexes.CompareAndSwap(nil, new([indexSlots]indexSlot))
	}
	return &t.indexes.Load()[at.hash()%indexSlots]
}

// Chain is a vertex's edits, for a reader that needs only some. It lasts until its scratch opens another.
type Chain struct {
	// Record is the entry beneath the edits.
	Record Entry
	words  *SlabTable
	// recent has the edits that are newer than the sorted ones, newest first.
	recent, sorted []indexedEdit
}

// Walked returns how many edits had to be read to open the chain.
func (c Chain) Walked() int { return len(c.recent) }

// OpenChain reports false if it would have to walk more than so many edits.
func (s *Scratch) OpenChain(words *SlabTable, at Entry, most int) (Chain, bool) {
	if !at.edited() {
		return Chain{Record: at}, true
	}
	var slot *indexSlot
	var index *editIndex
	if at.Cost(words) > unindexedEdits*EditCost {
		slot = words.indexSlot(at)
		index = slot.index.Load()
	}
	c := Chain{Record: at, words: words}
	for s.recent = s.recent[:0]; c.Record.edited(); {
		if index != nil && c.Record == index.head {
			c.Record, c.sorted = index.record, index.edits
			break
		}
		if len(s.recent) == most {
			return Chain{}, false
		}
		before, _, link := c.Record.lastEdit(words)
		s.recent = append(s.recent, indexedEdit{linkEdge(link), c.Record, int32(len(s.recent))})
		c.Record = before
	}
	if c.recent = s.recent; slot != nil && len(c.recent) > unindexedEdits {
		walked := slot.walked.Add(int64(len(c.recent)))
		if walked >= int64(indexCost*(len(c.recent)+len(c.sorted))) && slot.walked.CompareAndSwap(walked, 0) {
			c.recent, c.sorted = nil, c.merged()
			slot.index.Store(&editIndex{at, c.Record, c.sorted})
		}
	}
	return c, true
}

// merged returns all the edits in order. It rearranges the recent ones.
func (c Chain) merged() []indexedEdit {
	slices.SortFunc(c.recent, func(a, b indexedEdit) int { return cmp.Compare(a.edge, b.edge) })
	all, recent := make([]indexedEdit, 0, len(c.recent)+len(c.sorted)), c.recent
	for _, e := range c.sorted {
		for ; len(recent) > 0 && recent[0].edge < e.edge; recent = recent[1:] {
			all = append(all, recent[0])
		}
		e.age += int32(len(c.recent))
		all = append(all, e)
	}
	return append(all, recent...)
}

// between returns the sorted edits from one edge up to another.
func (c Chain) between(first, end Edge) []indexedEdit {
	from := sort.Search(len(c.sorted), func(i int) bool { return c.sorted[i].edge >= first })
	rest := c.sorted[from:]
	if len(rest) == 0 || rest[0].edge >= end {
		return nil
	}
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].edge >= end })]
}

// RunLen returns how many edits a lane has, at any revision.
func (c Chain) RunLen(g *Graph, l Lane) int {
	n := len(c.between(g.Edge(l, 0), g.Edge(l+1, 0)))
	for _, e := range c.recent {
		if g.Lane(e.edge) == l {
			n++
		}
	}
	return n
}

// RunEdits returns a lane's edits that count at a revision. They last until the scratch gathers others.
func (s *Scratch) RunEdits(g *Graph, c Chain, revision tuple.Revision, l Lane) []Edit {
	return s.editsBetween(c, revision, g.Edge(l, 0), g.Edge(l+1, 0))
}

func (s *Scratch) editsBetween(c Chain, revision tuple.Revision, first, end Edge) []Edit {
	s.edits = s.edits[:0]
	for _, e := range c.recent {
		if first <= e.edge && e.edge < end {
			s.gather(c, revision, e, 0)
		}
	}
	for _, e := range c.between(first, end) {
		s.gather(c, revision, e, len(c.recent))
	}
	return s.edits
}

// SelectEdits is RunEdits for the links that lead to any of some vertices, which must be in order.
func (s *Scratch) SelectEdits(g *Graph, c Chain, revision tuple.Revision, l Lane, vertices []Vertex) []Edit {
	s.edits = s.edits[:0]
	for _, e := range c.recent {
		if g.Lane(e.edge) != l {
			continue
		}
		if _, found := slices.BinarySearch(vertices, g.Target(e.edge)); found {
			s.gather(c, revision, e, 0)
		}
	}
	for i := 0; i < len(vertices) && len(c.sorted) > 0; i++ {
		edge := g.Edge(l, vertices[i])
		for _, e := range c.between(edge, edge+1) {
			s.gather(c, revision, e, len(c.recent))
		}
	}
	return s.edits
}

// gather adds an edit if it counts. So many others are newer than its age says.
func (s *Scratch) gather(c Chain, revision tuple.Revision, e indexedEdit, newer int) {
	if _, made, link := e.at.lastEdit(c.words); counts(made, nameLen(link) == removal, revision) {
		edit := readLink(link)
		edit.age = e.age + int32(newer)
		s.edits = append(s.edits, edit)
	}
}
