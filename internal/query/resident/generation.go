package resident

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/query/list"
)

// Copies of other nodes' lists get a quarter of the memory, and whatever the node's own lists leave
// of the rest: in a wide cell, the nesting above a node's lists is as large as they are. Copies hold
// under a tenth of all relationships, as estimated from the node's own.
const (
	copiesMemoryShare    = 4
	relationshipsPerCopy = 11
	leastCopies          = 100_000
)

// ErrBehind reports a list that was read too long ago to be brought up to the wanted revision.
var ErrBehind = errors.New("the list's source is too far behind the log")

// generation holds the lists over a stretch of the log in which it has seen every change.
type generation struct {
	since         tuple.Revision
	maxBytes      int
	owned, copies *arena.Table
	// edited holds, for each hash of a key, the last revision that edited a list with that hash.
	// It shows without the lock that a list is unchanged, as nearly every fetched one is.
	edited [1 << 15]atomic.Uint64
	whole  atomic.Pointer[whole]
	warmth atomic.Pointer[Warmth]

	// mu guards the rest, and writing to the tables. since <= recent.floor() <= applied.
	mu       sync.Mutex
	applied  tuple.Revision
	own      ident.SlotSet
	ownSlots int
	// estimate is of all relationships. It does not fall while gaining, when some of own has not been read.
	estimate int
	gaining  bool
	recent   recent
	// touched holds the lists that the record being applied edits.
	touched    []touch
	edits      []list.Edit
	scratch    list.List
	prefetcher arena.Prefetcher
}

// whole names slots in which, from a revision on, a list that was never put among the owned ones is empty.
// So the node spends no memory on empty lists, and no read of its disk on objects that do not exist.
//
// It holds because all their lists were read from disk, and every list that an edit found absent since
// before that read was marked. Probes are left out: there is one for every pair of objects.
type whole struct {
	slots ident.SlotSet
	since tuple.Revision
}

type touch struct {
	key  list.Key
	side list.Side
}

func newGeneration(since tuple.Revision, maxBytes int) *generation {
	g := &generation{since: since, maxBytes: maxBytes, applied: since, recent: newRecent(since)}
	g.owned, g.copies = arena.New(maxBytes-maxBytes/copiesMemoryShare), arena.New(maxBytes)
	g.whole.Store(new(whole))
	g.warmth.Store(new(Warmth))
	g.limitCopies()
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
	g.gaining = g.gaining || own != g.own && !g.whole.Load().slots.Empty()
	g.own, g.ownSlots = own, own.Len()
}

func (g *generation) newest(key list.Key) (list.List, tuple.Revision, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	v, presence := g.current(key)
	return v.Value, v.From, presence == arena.Found
}

// current returns the newest version of a list that is not a probe. Only an owned one can be NeverPut.
func (g *generation) current(key list.Key) (arena.Version, arena.Presence) {
	table := g.table(&g.own, key)
	v, presence := table.Newest(key)
	switch whole := g.whole.Load(); {
	case presence != arena.NeverPut:
		return v, presence
	case table != g.owned:
		return v, arena.Missing
	case whole.slots.Has(key.Slot()):
		return arena.Version{From: whole.since}, arena.Found
	}
	return v, arena.NeverPut
}

// begin and end enclose the edits of one record, so that no list is adopted half way through it.
func (g *generation) begin(revision tuple.Revision) {
	g.mu.Lock()
	g.recent.age(g.applied)
	g.applied = revision
}

func (g *generation) edit(side list.Side, key list.Key, e list.Edit) {
	if g.recent.add(key, g.applied, e) {
		g.lastEdit(key).Store(uint64(g.applied))
		g.touched = append(g.touched, touch{key, side})
	}
}

func (g *generation) lastEdit(key list.Key) *atomic.Uint64 {
	return &g.edited[key.Lo%uint64(len(g.edited))]
}

func (g *generation) unchanged(r *Reading) bool {
	return r.Through >= g.since && g.lastEdit(r.Key).Load() <= uint64(r.Through)
}

func (g *generation) end() {
	defer g.mu.Unlock()
	for _, t := range g.touched {
		g.prefetcher.Add(g.table(&g.own, t.key), t.key)
	}
	g.prefetcher.Flush()
	for _, t := range g.touched {
		table := g.table(&g.own, t.key)
		var v arena.Version
		var presence arena.Presence
		if t.side == list.Probe {
			v, presence = table.Newest(t.key)
		} else if v, presence = g.current(t.key); presence == arena.NeverPut {
			table.Mark(t.key)
		}
		if presence == arena.Found {
			g.edits, _ = g.recent.between(g.edits[:0], t.key, g.applied-1, g.applied)
			g.scratch = list.Apply(g.scratch[:0], v.Value, g.edits)
			table.Put(t.key, arena.Version{From: g.applied, Value: g.scratch, Weight: g.scratch.Count(), Kept: v.Kept})
		}
	}
	g.touched = g.touched[:0]
	g.limitCopies()
}

// limitCopies must follow whatever makes the node's own lists grow. Otherwise a node that warms
// between two records would keep no more nesting than an empty one.
func (g *generation) limitCopies() {
	owned := g.owned.Usage()
	if everything := owned.Weight * ident.Slots / max(g.ownSlots, 1); everything > g.estimate || !g.gaining {
		g.estimate = everything
	}
	g.copies.LimitWeight(max(g.estimate/relationshipsPerCopy, leastCopies))
	g.copies.LimitBytes(max(g.maxBytes-owned.Bytes, g.maxBytes/copiesMemoryShare))
}

// advance returns a list as it is at a later revision.
func (g *generation) advance(r Reading, to tuple.Revision) (Reading, error) {
	if r.Through == to || g.unchanged(&r) {
		r.Through = to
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

func (g *generation) adoptAll(readings []Reading, keep bool) {
	for some := range slices.Chunk(readings, adoptedTogether) {
		for i := 0; i < len(some) && len(some) > 1; i++ {
			g.prefetcher.Add(g.table(&g.own, some[i].Key), some[i].Key)
		}
		g.prefetcher.Flush()
		for _, r := range some {
			g.adopt(r, keep)
		}
	}
}

const adoptedTogether = 64

// adopt adds a list, with the changes that landed while it was being read.
func (g *generation) adopt(r Reading, keep bool) {
	table := g.table(&g.own, r.Key)
	keep = keep && table == g.copies && table.CanKeep()
	v, presence := table.Newest(r.Key)
	if presence == arena.Found {
		if keep && !v.Kept {
			v.Kept = true
			table.Put(r.Key, v)
		}
		return
	}
	if r, err := g.advance(r, g.applied); err == nil {
		table.Put(r.Key, arena.Version{From: r.From, Value: r.List, Weight: r.List.Count(), Kept: keep})
	} else if presence == arena.NeverPut && table == g.owned {
		table.Mark(r.Key)
	}
}
