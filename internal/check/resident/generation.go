package resident

import (
	"errors"
	"sync"

	"quillhouse.example/pemba/internal/check/arena"
	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/tuple"
)

// Copies of other nodes' lists get a quarter of the memory, and at most a third as many
// relationships as the node's own lists hold, so that what a node needs follows what it owns.
const (
	copiesMemoryShare = 4
	ownedPerCopy      = 3
	leastCopies       = 100_000
)

// ErrBehind reports a list that was read too long ago to be brought up to the wanted revision.
var ErrBehind = errors.New("the list's source is too far behind the log")

// generation holds the lists over a stretch of the log in which it has seen every change.
type generation struct {
	since         tuple.Revision
	owned, copies *arena.Table

	// mu guards the rest, and writing to the tables. since <= recent.floor() <= applied.
	mu      sync.Mutex
	applied tuple.Revision
	own     ident.SlotSet
	recent  recent
	// touched holds the lists that the record being applied edits.
	touched []list.Key
	edits   []list.Edit
	scratch list.List
}

func newGeneration(since tuple.Revision, maxBytes int) *generation {
	g := &generation{since: since, applied: since, recent: newRecent(since)}
	g.owned, g.copies = arena.New(maxBytes-maxBytes/copiesMemoryShare), arena.New(maxBytes/copiesMemoryShare)
	g.copies.LimitWeight(leastCopies)
	return g
}

func (g *generation) table(own *ident.SlotSet, key list.Key) *arena.Table {
	if own.Has(key.Slot()) {
		return g.owned
	}
	return g.copies
}

func (g *generation) setOwn(own ident.SlotSet) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.own = own
}

func (g *generation) newest(key list.Key) (list.List, tuple.Revision, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	v, ok := g.table(&g.own, key).Newest(key)
	return v.Value, v.From, ok
}

// begin and end enclose the edits of one record, so that no list is adopted half way through it.
func (g *generation) begin(revision tuple.Revision) {
	g.mu.Lock()
	g.recent.age(g.applied)
	g.applied = revision
}

func (g *generation) edit(key list.Key, e list.Edit) {
	if g.recent.add(key, g.applied, e) {
		g.touched = append(g.touched, key)
	}
}

func (g *generation) end() {
	defer g.mu.Unlock()
	for _, key := range g.touched {
		table := g.table(&g.own, key)
		if v, ok := table.Newest(key); ok {
			g.edits, _ = g.recent.between(g.edits[:0], key, g.applied-1, g.applied)
			g.scratch = list.Apply(g.scratch[:0], v.Value, g.edits)
			table.Put(key, arena.Version{From: g.applied, Value: g.scratch, Weight: g.scratch.Count(), Kept: v.Kept})
		}
	}
	g.touched = g.touched[:0]
	g.copies.LimitWeight(max(g.owned.Usage().Weight/ownedPerCopy, leastCopies))
}

// advance returns a list as it is at a later revision.
func (g *generation) advance(r Reading, to tuple.Revision) (Reading, error) {
	if r.Through == to {
		return r, nil
	}
	if r.Through < g.recent.floor() {
		return r, ErrBehind
	}
	var last tuple.Revision
	if g.edits, last = g.recent.between(g.edits[:0], r.Key, r.Through, to); last != 0 {
		r.List, r.From = list.Apply(nil, r.List, g.edits), last
	}
	r.Through = to
	return r, nil
}

// adopt adds a list, with the changes that landed while it was being read.
func (g *generation) adopt(r Reading, keep bool) {
	table := g.table(&g.own, r.Key)
	keep = keep && table == g.copies && table.CanKeep()
	if v, ok := table.Newest(r.Key); ok {
		if keep && !v.Kept {
			v.Kept = true
			table.Put(r.Key, v)
		}
		return
	}
	if r, err := g.advance(r, g.applied); err == nil {
		table.Put(r.Key, arena.Version{From: r.From, Value: r.List, Weight: r.List.Count(), Kept: keep})
	}
}
