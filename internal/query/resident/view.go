package resident

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/query/list"
	"quillhouse.example/pemba/internal/query/nest"
	"quillhouse.example/pemba/internal/query/plan"
	"quillhouse.example/pemba/internal/storage/replica"
)

// View is the cache at one snapshot. It stays exact however far the log moves on.
type View struct {
	*replica.Snapshot
	Plan *plan.Plan
	// Nests is nil for a snapshot from before the current schema or generation.
	Nests *nest.Graph

	state *state // Nil for a snapshot from before the current generation.
}

// Reading is a list with the range of revisions over which it is known to be exact.
type Reading struct {
	Key           list.Key
	List          list.List
	From, Through tuple.Revision
}

// View returns the cache at a snapshot that the node has applied.
func (c *Cache) View(snapshot *replica.Snapshot) View {
	s := c.state.Load()
	v := View{Snapshot: snapshot, Plan: s.plan}
	if snapshot.Revision >= s.since {
		v.state, v.Nests = s, s.nests
	}
	if snapshot.SchemaRevision != s.schemaRevision {
		v.Plan, v.Nests = c.oldPlan(snapshot), nil
	}
	return v
}

// Get returns the list of a resource or a subject, if it is in memory or known to be empty.
func (v *View) Get(key list.Key) (Reading, bool) {
	s := v.state
	if s == nil {
		return Reading{}, false
	}
	table, whole := s.table(&s.own, key), s.whole.Load()
	value, from, presence := table.Get(key, v.Revision)
	if presence == arena.NeverPut && table == s.owned && whole.slots.Has(key.Slot()) && whole.since <= v.Revision {
		from, presence = whole.since, arena.Found
	}
	return Reading{Key: key, List: value, From: from, Through: v.Revision}, presence == arena.Found
}

// Find is Get for a list of any side.
func (v *View) Find(name *list.Name) (Reading, bool) {
	key := name.Key()
	if name.Side != list.Probe || v.state == nil {
		return v.Get(key)
	}
	value, from, presence := v.state.table(&v.state.own, key).Get(key, v.Revision)
	return Reading{Key: key, List: value, From: from, Through: v.Revision}, presence == arena.Found
}

// Prefetch makes Get of each of the keys quicker, if it follows soon.
func (v *View) Prefetch(p *arena.Prefetcher, keys []list.Key) {
	if v.state == nil || len(keys) < 2 {
		return
	}
	for _, key := range keys {
		p.Add(v.state.table(&v.state.own, key), key)
	}
	p.Flush()
}

// Reaches reports whether Advance can bring a list read at the given revision up to the view's.
func (v *View) Reaches(through tuple.Revision) bool {
	if through == v.Revision || v.state == nil {
		return through == v.Revision
	}
	v.state.mu.Lock()
	defer v.state.mu.Unlock()
	return through >= v.state.recent.floor()
}

// BeforeSchema returns a view of the last revision under the schema before this view's, if lists read there can be
// advanced to this one. It is good only for fetching lists.
func (v *View) BeforeSchema() (View, bool) {
	if v.state == nil {
		return View{}, false
	}
	for _, old := range v.state.replaced {
		if old.by == v.Plan && v.Reaches(old.last.Revision) {
			return View{Snapshot: old.last, Plan: old.plan, state: v.state}, true
		}
	}
	return View{}, false
}

// Owned returns the slots whose lists the view keeps as the node's own.
func (v *View) Owned() ident.SlotSet {
	if v.state == nil {
		return ident.SlotSet{}
	}
	return v.state.own
}

// Owns reports whether a list lies in one of the Owned slots.
func (v *View) Owns(key list.Key) bool { return v.state != nil && v.state.own.Has(key.Slot()) }

// OwnedSince returns a revision after which every edit in the Owned slots was applied to the node's own lists.
func (v *View) OwnedSince() tuple.Revision {
	if v.state == nil {
		return 0
	}
	return v.state.ownSince
}

// Complete notes that every list in some of the Owned slots has been adopted, unless it was empty.
// Each must have been read at OwnedSince or later.
func (v *View) Complete(slots ident.SlotSet) {
	if v.state == nil || slots.Empty() {
		return
	}
	g := v.state.generation
	g.mu.Lock()
	defer g.mu.Unlock()
	g.whole.Store(&whole{slots: g.whole.Load().slots.Union(slots), since: g.applied})
	g.gaining = g.gaining && v.state.own != g.own
}

// Warmth is how far the reading of the node's slots into memory has come. Either step may have
// stopped because memory was full.
type Warmth struct {
	// Read holds the slots whose lists have been adopted, and Warm those whose nesting above them has been too.
	Read, Warm ident.SlotSet
}

// Warmth returns what was last set for the view's generation.
func (v *View) Warmth() Warmth {
	if v.state == nil {
		return Warmth{}
	}
	return *v.state.warmth.Load()
}

// SetWarmth records it, until the cache starts afresh.
func (v *View) SetWarmth(w Warmth) {
	if v.state != nil {
		v.state.warmth.Store(&w)
	}
}

// Follows reports whether lists that were read for the other view can be advanced to this one.
func (v *View) Follows(other *View) bool {
	if v.state == nil || other.state == nil {
		return v.Revision == other.Revision
	}
	return v.state.generation == other.state.generation && v.Revision >= other.Revision
}

// Advance returns, as it is at the view's revision, a list that was read at or before it.
func (v *View) Advance(r Reading) (Reading, error) {
	switch {
	case r.Through == v.Revision:
		return r, nil
	case v.state == nil:
		return r, ErrBehind
	case v.state.unchanged(&r):
		r.Through = v.Revision
		return r, nil
	}
	v.state.mu.Lock()
	defer v.state.mu.Unlock()
	return v.state.advance(r, v.Revision)
}

// Adopt copies into memory lists that were read at or before the view's revision, unless they
// are too old. Copies that it is told to keep are evicted last.
func (v *View) Adopt(keep bool, readings ...Reading) {
	if v.state == nil {
		return
	}
	v.state.mu.Lock()
	defer v.state.mu.Unlock()
	v.state.adoptAll(readings, keep)
	v.state.limitCopies()
}

// Usage is what the cache holds. A weight is a number of relationships.
type Usage struct {
	Owned, Copies arena.Usage
	// Full is set if more owned lists would push others out, and CanKeep if more copies can be kept.
	Full, CanKeep bool
}

// Usage returns what the view's generation holds now.
func (v *View) Usage() Usage {
	if v.state == nil {
		return Usage{Full: true}
	}
	g := v.state.generation
	g.mu.Lock()
	defer g.mu.Unlock()
	return Usage{Owned: g.owned.Usage(), Copies: g.copies.Usage(), Full: g.owned.Full(), CanKeep: g.copies.CanKeep()}
}
