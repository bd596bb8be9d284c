// Package cover describes the resources on which a subject has a permission, in terms that an application's own
// database can evaluate: those whose parent is one of these, and these ids, except those ids.
//
// The permission is a formula over leaves, such as viewer, parent->view and banned (formula.go). A walk lists the objects on
// which one leaf holds (walk.go). For a leaf that goes through one of the application's relations, it stops at the parents.
// Resources then fall into two classes (draft.go):
//
//   - Those on which a listed leaf holds, by a direct share or a ban, are decided one by one.
//   - All others are decided by their parents, and are never read.
//
// Invariant: a cover holds every resource whose check allows, or is conditional. An exact one holds only those that are
// allowed. Whatever is not known is Unknown, which widens the cover and makes it inexact.
package cover

import (
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Graph reads relationships. *replica.Replica implements it.
type Graph interface {
	Cluster() *ident.Cluster
	LinksTo(ctx context.Context, at *replica.Snapshot, filter tuple.Filter, subjectIDs []string, visit replica.LinkVisitor) error
	LinksIn(ctx context.Context, at *replica.Snapshot, filter tuple.Filter, slots ident.SlotSet, visit replica.LinkVisitor) error
}

// Engine makes covers. It is safe for concurrent use.
type Engine struct {
	graph   Graph
	checker lookup.Checker
	cache   *Cache
	sizes   sizes
	// assumed holds relationships that the graph lacks, and that the checker takes as stored.
	assumed []tuple.Key
}

// sizes are the engine's tuning, which tests shrink.
type sizes struct {
	memoryBytes int
	// borrowsNothing has a ban's way end at maxBans relationships, as on a node with no memory to spare.
	borrowsNothing bool
	// maxBans is the most resources that one leaf may exclude, if they are to be listed.
	maxBans int
	// Under fewDoubts objects are checked without trying to list what they depend on. A check costs about as much as linksPerCheck links.
	fewDoubts, linksPerCheck int
	// Under fewSeeks subjects are sought without a thought of sweeping. Each makes it worth sweeping rowsPerSeek more rows,
	// up to maxSweptRows. That is about twice what a seek costs, since a wide walk usually goes on.
	fewSeeks, rowsPerSeek, maxSweptRows int
}

// New returns an engine.
func New(graph Graph, checker lookup.Checker, cache *Cache) *Engine {
	return &Engine{graph: graph, checker: checker, cache: cache, sizes: sizes{
		memoryBytes: 512 << 20, maxBans: 100_000, fewDoubts: 64, linksPerCheck: 4, fewSeeks: 256, rowsPerSeek: 256, maxSweptRows: 8 << 20,
	}}
}

// Assuming returns an engine that adds some relationships to each snapshot, as the checker must. They never enter the cache.
func (e Engine) Assuming(keys []tuple.Key, checker lookup.Checker) *Engine {
	e.assumed, e.checker = keys, checker
	return &e
}

// Query asks for a cover.
type Query struct {
	lookup.ResourcesQuery
	// Through names the relations of the type that the application has a copy of.
	Through []string
	// Client is as in check.Request.
	Client string
}

// Cover holds each resource that matches one of Through or is in IDs, unless it is in ExceptIDs.
type Cover struct {
	Exact          bool
	Through        []Through
	IDs, ExceptIDs []string
}

// Through matches each resource whose relation names one of some objects.
type Through struct {
	Relation, ObjectType string
	IDs                  []string
}

// Cover returns the cover at a snapshot, under whose schema the query must be valid.
// The cover's memory stays charged to the context's grant.
func (e *Engine) Cover(ctx context.Context, at *replica.Snapshot, q Query) (*Cover, error) {
	c := e.newCall(ctx, at, q)
	c.publicity = lookup.Publicity{Schema: at.Schema, HasMany: func(filter tuple.Filter) bool { return c.hasManyPublic(ctx, filter) }}
	d := newDraft(c)
	for _, step := range []func(context.Context) error{d.listGrants, d.listOthers, d.chooseParents, d.decideNamed} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	if c.countErr != nil {
		return nil, c.countErr
	}
	for filter, r := range c.relations {
		// A hierarchy that a narrow cover has gone through is worth having for the first wide one.
		if isHierarchy := filter.ResourceType == filter.SubjectType; isHierarchy || r.view != nil {
			c.cache.want(filter)
		}
	}
	return &d.cover, nil
}

func (e *Engine) newCall(ctx context.Context, at *replica.Snapshot, q Query) *call {
	return &call{
		Engine: e, Query: q, at: at, memory: budget.Part{Grant: budget.FromContext(ctx)}, ticker: ticker{step: pace.Pacer(ctx)},
		sets: map[operand]*set{}, doubts: map[operand]int{}, tried: map[operand]int{}, relations: map[tuple.Filter]*relation{},
	}
}
