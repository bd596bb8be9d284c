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
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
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
	// Skeleton, if it is set before use, stands in for subjects' lists that are not in memory.
	Skeleton *skeleton.Keeper
	// Halo, if it is set before use, has lists of inner objects for passes.
	Halo *halo.Halo

	node     Node
	maxBytes int
	limits   list.Limits
	state    atomic.Pointer[state]
	wanted   doorkeeper
}

// state is replaced whole whenever a part of it changes.
type state struct {
	*generation
	plan           *plan.Plan
	schemaRevision tuple.Revision
	// replaced holds the last few plans before this one in the generation, oldest first.
	replaced []replacedPlan
	// retired holds the tags of the kinds that have been dropped during the generation. A copy may still mark one as overflowed.
	retired []plan.Tag
}

// replacedPlan is the last snapshot under a plan, and the plan that took its place.
type replacedPlan struct {
	by   *plan.Plan
	last *replica.Snapshot
}

// newestOf returns as many of the last replaced plans as may be kept beside the present one.
func newestOf(replaced []replacedPlan) []replacedPlan {
	sizeBytes := replaced[len(replaced)-1].by.SizeBytes()
	for i, old := range slices.Backward(replaced) {
		if sizeBytes += old.last.Plan.SizeBytes(); plan.AreTooMany(1+len(replaced)-i, sizeBytes) {
			return slices.Clone(replaced[i+1:])
		}
	}
	return replaced
}

// New returns a cache whose copies stay near what the store's lists leave of maxBytes. It must be Reset before use.
func New(node Node, maxBytes int, limits list.Limits) *Cache {
	return &Cache{node: node, maxBytes: maxBytes, limits: limits}
}

// Admits notes that a list which is not in memory is wanted, and reports whether a copy is worth its room: if that has
// happened lately, or if there is room to spare and it is a subject's. Those are few, and most of the bytes that peers send.
func (c *Cache) Admits(name *list.Name) bool {
	return !c.AdmitsNothing && (c.wanted.admits(name.Key()) || (name.Side == list.Subject && c.state.Load().roomy.Load()))
}

// Reset ends the range of every copy.
func (c *Cache) Reset(head *replica.Snapshot) {
	s := &state{generation: newGeneration(head.Revision, c.maxBytes), plan: head.Plan, schemaRevision: head.SchemaRevision}
	s.limit(c.maxBytes - c.node.Store().ResidentBytes())
	c.state.Store(s)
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
	if (last.Kind == change.Import && touched == nil) || (next != s.plan && !s.outlasts(next)) {
		c.Reset(head)
		return
	}
	for len(records) > 0 {
		records = s.applySome(records, c.limits)
	}
	if touched != nil {
		s.void(last.Revision, touched)
	}
	s.limit(c.maxBytes - c.node.Store().ResidentBytes())
	if next != s.plan {
		changed := *s
		before := &replica.Snapshot{Revision: head.SchemaRevision - 1, Time: head.Time, SchemaRevision: s.schemaRevision, Plan: s.plan}
		changed.replaced = newestOf(append(slices.Clone(s.replaced), replacedPlan{next, before}))
		changed.retired = slices.Concat(s.retired, next.Dropped(s.plan))
		changed.plan, changed.schemaRevision = next, head.SchemaRevision
		c.state.Store(&changed)
	}
}

// outlasts reports whether the copies mean the same under the next plan.
func (s *state) outlasts(next *plan.Plan) bool {
	reused := func(tag plan.Tag) bool { return next.Tagged(tag) != nil }
	return next.Keeps(s.plan) && !slices.ContainsFunc(slices.Concat(s.retired, next.Dropped(s.plan)), reused)
}

// applySome applies the first few records, and returns the rest.
func (s *state) applySome(records []list.Resolved, limits list.Limits) []list.Resolved {
	s.begin()
	defer s.end()
	hot := s.hot.Load()
	for edits := 0; len(records) > 0 && edits < editsPerLock; records = records[1:] {
		s.applied = records[0].Revision
		for i := range records[0].Changes {
			c := &records[0].Changes[i]
			s.recent.newer.contextBytes += len(c.Context)
			for _, side := range [...]list.Side{list.Resource, list.Subject, list.Probe} {
				if side.Holds(c.Kind) {
					s.note(c, side, limits.Of(side, c.Kind), hot)
					edits++
				}
			}
		}
	}
	return records
}
