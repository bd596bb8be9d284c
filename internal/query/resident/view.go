package resident

import (
	"slices"
	"weak"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// View is the lists in memory at one snapshot. It stays exact however far the log moves on.
type View struct {
	*replica.Snapshot
	// Layers is nil for a snapshot from before the current schema.
	Layers *store.Layers

	cache *Cache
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
	v := View{Snapshot: snapshot, cache: c}
	if snapshot.Revision >= s.since {
		v.state = s
	}
	if layers := c.node.Store().Layers(); layers.SchemaRevision() == snapshot.SchemaRevision {
		v.Layers = layers
	}
	return v
}

// Find returns a list, if it is in memory. It may lie in the scratch.
func (v *View) Find(name *list.Name, scratch *store.Scratch) (r Reading, ok bool) {
	r.Key, r.Through = name.Key(), v.Revision
	if name.Side != list.Probe && v.Owns(name.ID) {
		r.List, r.From, ok = v.Layers.Get(name.Ref(), v.Revision, scratch)
	}
	if !ok && v.state != nil {
		r.List, r.From, ok = v.state.copies.Get(r.Key, v.Revision)
	}
	if !ok && name.Side == list.Subject && v.Owns(name.ID) && v.cache.Skeleton != nil {
		graph := v.cache.Skeleton.View(v.Snapshot)
		r.From = v.Revision
		r.List, ok = graph.SubjectList(name.Type, name.ID, v.cache.limits)
	}
	return r, ok
}

// Outdated returns a long copy as it was before the log last left it behind, if Advance can bring it up to date.
func (v *View) Outdated(key list.Key) (r Reading, ok bool) {
	if r.Key = key; v.state != nil {
		r.List, r.From, r.Through, ok = v.state.copies.Outdated(key, v.Revision)
	}
	return r, ok && v.state.reaches(&r, v.Revision)
}

// Prefetch makes Get of each of the lists quicker, if it follows soon.
func (v *View) Prefetch(refs []list.Ref) {
	if len(refs) < 2 {
		return
	}
	for some := range slices.Chunk(refs, store.PrefetchLists) {
		if v.Layers != nil {
			some = v.Layers.Prefetch(some, make([]list.Ref, 0, store.PrefetchLists))
		}
		if v.state != nil && len(some) > 0 {
			v.prefetchCopies(some)
		}
	}
}

// prefetchCopies also prefetches the parts of the lists that have none.
func (v *View) prefetchCopies(refs []list.Ref) {
	burst := make(prefetch.Burst, 0, store.PrefetchLists)
	for _, ref := range refs {
		burst = v.state.copies.AppendCell(burst, ref.Key()).StartIfFull()
	}
	burst = burst.Start()
	uncopied := make([]list.Ref, 0, store.PrefetchLists)
	for _, ref := range refs {
		var copied bool
		if burst, copied = v.state.copies.AppendValue(burst.StartIfFull(), ref.Key()); !copied && v.Layers != nil {
			uncopied = append(uncopied, ref)
		}
	}
	if burst.Start(); len(uncopied) > 0 {
		v.Layers.PrefetchParts(uncopied)
	}
}

// Reaches reports whether Advance can bring a list read at the given revision up to the view's, if no import has changed it.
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
			return View{Snapshot: old.last, state: v.state}, true
		}
	}
	return View{}, false
}

// Owns reports whether an object's lists are in this node's store.
func (v *View) Owns(id ident.ID) bool { return v.Layers != nil && v.Layers.Holds(id.Slot()) }

// Generation is equal for two views unless the cache was reset between them. It keeps no memory alive.
type Generation struct{ of weak.Pointer[generation] }

// Generation is zero for a snapshot from before the last reset.
func (v *View) Generation() Generation {
	if v.state == nil {
		return Generation{}
	}
	return Generation{weak.Make(v.state.generation)}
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
	return v.AdvancePaying(r, func(int) error { return nil })
}

// Payer is asked for memory before it is taken, and may refuse.
type Payer func(sizeBytes int) error

// AdvancePaying is Advance, and pays for the new list if it must make one.
func (v *View) AdvancePaying(r Reading, pay Payer) (Reading, error) {
	if v.state != nil {
		return v.state.advance(r, v.Revision, pay)
	}
	if r.Through != v.Revision {
		return r, ErrBehind
	}
	return r, nil
}

// Adopt copies into memory a list that was read at or before the view's revision, unless it is too old.
func (v *View) Adopt(r Reading) {
	if v.state != nil {
		v.state.mu.Lock()
		defer v.state.mu.Unlock()
		v.state.adopt(r)
	}
}

// Usage returns what the copies take. A weight is a number of relationships.
func (c *Cache) Usage() arena.Usage {
	s := c.state.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copies.Usage()
}
