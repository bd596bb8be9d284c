// Package resident keeps lists in memory, and keeps them exact by applying the log to them.
//
// Invariant: a list that the cache gives for revision r is the one that a disk would give for r.
// Every node sees every change, so this holds for copies of other nodes' lists too, and a check
// with a token one millisecond old hits the same cache as one without.
package resident

import (
	"slices"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/list"
	"quillhouse.example/pemba/internal/query/nest"
	"quillhouse.example/pemba/internal/query/plan"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Node is what the cache needs to know of the node that it is on.
type Node interface {
	Cluster() *ident.Cluster
	Routes() *replica.Routes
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

	mu       sync.Mutex // Guards oldPlans.
	oldPlans map[tuple.Revision]*plan.Plan
}

// state is replaced whole whenever a part of it changes.
type state struct {
	*generation
	plan           *plan.Plan
	schemaRevision tuple.Revision
	// replaced holds the last few plans before this one in the generation, oldest first.
	replaced []replacedPlan
	nests    *nest.Graph
	routes   *replica.Routes
	// own holds every slot that the node has served during this generation. It only grows, so a
	// list that stops being maintained among the copies is never looked for there again.
	own ident.SlotSet
	// ownSince is the revision at which own last grew.
	ownSince tuple.Revision
}

// replacedPlan is a plan, the one that took its place, and the last snapshot before that.
type replacedPlan struct {
	plan, by *plan.Plan
	last     *replica.Snapshot
}

const replacedKept = 8

// New returns a cache that stays near maxBytes. It must be Reset before use.
func New(node Node, maxBytes int, limits list.Limits) *Cache {
	return &Cache{
		node: node, maxBytes: maxBytes, limits: limits,
		emptied: make(chan struct{}, 1), lacking: make(chan list.Name, 256), oldPlans: map[tuple.Revision]*plan.Plan{},
	}
}

// Limits returns the limits that the cache's lists follow.
func (c *Cache) Limits() list.Limits { return c.limits }

// Admits notes that a list of another node is wanted, and reports whether that has happened often
// enough lately for a copy to be worth its room.
func (c *Cache) Admits(key list.Key) bool { return !c.AdmitsNothing && c.wanted.admits(key) }

// Lacking names lists for want of which a closure could not be derived, under the plan of that time.
func (c *Cache) Lacking() <-chan list.Name { return c.lacking }

// Emptied signals that the cache has started afresh, or that the node's slots have changed.
func (c *Cache) Emptied() <-chan struct{} { return c.emptied }

// Reset ends the range of every list.
func (c *Cache) Reset(head *replica.Snapshot) {
	routes := c.node.Routes()
	s := &state{generation: newGeneration(head.Revision, c.maxBytes), routes: routes, own: routes.Served(), ownSince: head.Revision}
	s.setOwn(s.own)
	c.setPlan(s, plan.Compile(head.Schema), head.SchemaRevision)
	c.state.Store(s)
	pause.Wake(c.emptied)
}

func (c *Cache) setPlan(s *state, p *plan.Plan, revision tuple.Revision) {
	g := s.generation
	s.plan, s.schemaRevision = p, revision
	s.nests = nest.New(p, func(t *plan.Type, id ident.ID) (list.List, tuple.Revision, bool) {
		l, from, ok := g.newest(id)
		if !ok {
			select {
			case c.lacking <- list.Name{Type: t, ID: id}:
			default: // The next check will ask again.
			}
		}
		return l, from, ok
	})
}

// Apply edits the lists that the records touch.
func (c *Cache) Apply(records []change.Record, head *replica.Snapshot) {
	s := c.state.Load()
	next := s.plan
	if head.SchemaRevision != s.schemaRevision {
		next = plan.Compile(head.Schema)
	}
	// An import's rows do not pass through the log, so it may have touched any list.
	if records[len(records)-1].Kind == change.Import || next != s.plan && !next.Keeps(s.plan) {
		c.Reset(head)
		return
	}
	cluster := c.node.Cluster()
	for i := range records {
		s.apply(&records[i], cluster, c.limits)
	}
	if routes := c.node.Routes(); routes != s.routes || next != s.plan {
		changed := *s
		changed.routes, changed.own = routes, s.own.Union(routes.Served())
		if next != s.plan {
			last := &replica.Snapshot{Revision: head.SchemaRevision - 1, Time: head.Time, SchemaRevision: s.schemaRevision}
			changed.replaced = append(slices.Clone(s.replaced[max(0, len(s.replaced)+1-replacedKept):]), replacedPlan{s.plan, next, last})
			c.setPlan(&changed, next, head.SchemaRevision)
		}
		if changed.own != s.own {
			changed.ownSince = head.Revision
		}
		s.setOwn(changed.own)
		c.state.Store(&changed)
		// A slot that was copied again is in own already, but has not been read.
		if routes.Reslotted(s.routes) {
			pause.Wake(c.emptied)
		}
	}
}

func (s *state) apply(record *change.Record, cluster *ident.Cluster, limits list.Limits) {
	var renested []nest.Edge
	s.begin(record.Revision)
	for i := range record.Updates {
		u := &record.Updates[i]
		relation := s.plan.Type(u.Resource.Type).Relation(u.Relation)
		kind := relation.Kind(u.Subject.Type, u.Subject.Relation, u.Subject.ID == tuple.Wildcard)
		if kind == nil {
			continue // The removal of a relationship that the schema no longer allows, and no list holds.
		}
		resource, subject := cluster.Of(u.Resource), cluster.Of(u.Subject.Object)
		edit := func(side list.Side, key list.Key, other ident.ID) {
			entry := list.Entry{Tag: kind.Tag, ID: other, Payload: u.Payload, Limit: limits.Of(side, kind)}
			s.edit(side, key, list.Edit{Entry: entry, Remove: u.Delete})
		}
		if kind.Listed() {
			edit(list.Resource, resource, subject)
		}
		if kind.Held {
			edit(list.Subject, list.SubjectKey(subject), resource)
		}
		if !kind.Walked {
			edit(list.Probe, list.ProbeKey(resource, kind, subject), subject)
		}
		if kind.Userset != nil && relation.Nests {
			renested = append(renested, nest.Edge{
				From: nest.Set{ID: resource, Relation: relation}, To: nest.Set{ID: subject, Relation: kind.Userset},
				Remove: u.Delete, Conditional: !u.Delete && u.Payload != tuple.Payload{},
			})
		}
	}
	s.end()
	s.nests.Touch(record.Revision, renested)
}

// oldPlansKept bounds the plans that are kept for reads at earlier schemas.
const oldPlansKept = 16

func (c *Cache) oldPlan(snapshot *replica.Snapshot) *plan.Plan {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.oldPlans[snapshot.SchemaRevision]
	if p == nil {
		if len(c.oldPlans) >= oldPlansKept {
			clear(c.oldPlans)
		}
		p = plan.Compile(snapshot.Schema)
		c.oldPlans[snapshot.SchemaRevision] = p
	}
	return p
}
