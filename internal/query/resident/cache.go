// Package resident gives checks the lists that are in memory: the store's own, which are read in place, and
// copies of those that would cost more. Those are other nodes' lists, and own ones that are on disk or in many parts.
//
// Invariant: a list that the cache gives for revision r is the one that a disk would give for r.
// Every node sees every write and applies it to its copies, so a check with a token one millisecond
// old hits the same cache as one without. Of an import it sees only which lists change, and gives those up.
package resident

import (
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/nest"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// Node is what the cache needs to know of the node that it is on.
type Node interface {
	Store() *store.Store
}

// Cache is a replica.Observer.
type Cache struct {
	// AdmitsNothing makes Admits always false. It may be set before Reset.
	AdmitsNothing bool

	node     Node
	maxBytes int
	limits   list.Limits
	state    atomic.Pointer[state]
	emptied  chan struct{}
	lacking  chan list.Name
	wanted   doorkeeper
}

// state is replaced whole whenever a part of it changes.
type state struct {
	*generation
	plan           *plan.Plan
	schemaRevision tuple.Revision
	// replaced holds the last few plans before this one in the generation, oldest first.
	replaced []replacedPlan
	nests    *nest.Graph
	// retired holds the tags of the kinds that have been dropped during the generation. A copy may still mark one as overflowed.
	retired []plan.Tag
}

// replacedPlan is the last snapshot under a plan, and the plan that took its place.
type replacedPlan struct {
	by   *plan.Plan
	last *replica.Snapshot
}

const replacedKept = 8

// New returns a cache whose copies stay near what the store's lists leave of maxBytes. It must be Reset before use.
func New(node Node, maxBytes int, limits list.Limits) *Cache {
	return &Cache{
		node: node, maxBytes: maxBytes, limits: limits,
		emptied: make(chan struct{}, 1), lacking: make(chan list.Name, 256),
	}
}

// Limits returns the limits that the cache's lists follow.
func (c *Cache) Limits() list.Limits { return c.limits }

// Admits notes that a list which is not in memory is wanted, and reports whether that has happened often
// enough lately for a copy to be worth its room.
func (c *Cache) Admits(key list.Key) bool { return !c.AdmitsNothing && c.wanted.admits(key) }

// Lacking names lists for want of which a closure could not be derived, under the plan of that time.
func (c *Cache) Lacking() <-chan list.Name { return c.lacking }

// Emptied signals that the cache has started afresh, or that an import has changed lists which others lead to.
func (c *Cache) Emptied() <-chan struct{} { return c.emptied }

// Reset ends the range of every copy.
func (c *Cache) Reset(head *replica.Snapshot) {
	s := &state{generation: newGeneration(head.Revision, c.maxBytes)}
	s.limit(c.maxBytes - c.node.Store().ResidentBytes())
	c.setPlan(s, head.Plan, head.SchemaRevision)
	c.state.Store(s)
	pause.Wake(c.emptied)
}

func (c *Cache) setPlan(s *state, p *plan.Plan, revision tuple.Revision) {
	g := s.generation
	s.plan, s.schemaRevision = p, revision
	s.nests = nest.New(p, func(t *plan.Type, id ident.ID) (list.List, tuple.Revision, bool) {
		r, ok := g.newest(list.RefOf(list.Resource, t, id), func() *store.Layers { return c.layersOf(revision) })
		if !ok {
			select {
			case c.lacking <- list.Name{Type: t, ID: id}:
			default: // The next check will ask again.
			}
		}
		return r.List, r.From, ok
	})
}

// layersOf returns the store's layers, or nil if their lists are not those of the schema that the revision set.
func (c *Cache) layersOf(schemaRevision tuple.Revision) *store.Layers {
	if layers := c.node.Store().Layers(); layers.SchemaRevision() == schemaRevision {
		return layers
	}
	return nil
}

// Apply edits the copies that the records touch.
func (c *Cache) Apply(records []list.Resolved, head *replica.Snapshot) {
	s, next := c.state.Load(), head.Plan
	var touched *list.Touched
	last := &records[len(records)-1]
	if last.Kind == change.Import {
		load, _ := store.LoadOf(last.Record) // One that cannot be read names no lists.
		touched, records = list.DecodeTouched(load.Touched, s.plan), records[:len(records)-1]
	}
	// An import that does not name its lists may have touched any.
	if last.Kind == change.Import && touched == nil || next != s.plan && !s.outlasts(next) {
		c.Reset(head)
		return
	}
	for i := range records {
		s.apply(&records[i], c.limits)
	}
	if touched != nil {
		c.applyImport(s, last.Revision, touched)
	}
	s.limit(c.maxBytes - c.node.Store().ResidentBytes())
	if next != s.plan {
		changed := *s
		before := &replica.Snapshot{Revision: head.SchemaRevision - 1, Time: head.Time, SchemaRevision: s.schemaRevision, Plan: s.plan}
		changed.replaced = append(slices.Clone(s.replaced[max(0, len(s.replaced)+1-replacedKept):]), replacedPlan{next, before})
		changed.retired = slices.Concat(s.retired, next.Dropped(s.plan))
		c.setPlan(&changed, next, head.SchemaRevision)
		c.state.Store(&changed)
	}
}

// applyImport ends the range of the copies that an import touches. Its rows do not pass through the log, so they cannot be edited.
func (c *Cache) applyImport(s *state, revision tuple.Revision, touched *list.Touched) {
	s.void(revision, touched)
	s.nests.Spoil(revision, touched)
	for kind := range touched.Kinds() {
		if kind.Relation.Type.Inner && kind.Listed() {
			pause.Wake(c.emptied)
		}
	}
}

// outlasts reports whether the copies mean the same under the next plan.
func (s *state) outlasts(next *plan.Plan) bool {
	reused := func(tag plan.Tag) bool { return next.Tagged(tag) != nil }
	return next.Keeps(s.plan) && !slices.ContainsFunc(slices.Concat(s.retired, next.Dropped(s.plan)), reused)
}

func (s *state) apply(record *list.Resolved, limits list.Limits) {
	var renested []nest.Edge
	s.begin(record.Revision)
	for i := range record.Changes {
		c := &record.Changes[i]
		if c.Kind == nil {
			continue
		}
		for _, side := range [...]list.Side{list.Resource, list.Subject, list.Probe} {
			if side.Holds(c.Kind) {
				s.edit(c.Edit(side, limits))
			}
		}
		if relation := c.Kind.Relation; c.Kind.Userset != nil && relation.Nests {
			renested = append(renested, nest.Edge{
				From: nest.Set{ID: c.ResourceID, Relation: relation}, To: nest.Set{ID: c.SubjectID, Relation: c.Kind.Userset},
				Remove: c.Delete, Conditional: !c.Delete && c.Payload != tuple.Payload{},
			})
		}
	}
	s.end()
	s.nests.Touch(record.Revision, renested)
}
