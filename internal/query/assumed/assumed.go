// Package assumed lets one request read and check the graph as if some further relationships were stored.
//
// Invariant: nothing that depends on them is seen by a request that does not assume exactly the same.
package assumed

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Graph is a lookup.Graph and a lookup.Checker that add some relationships to every snapshot, as a TOUCH would.
// It is safe for concurrent use.
type Graph struct {
	// Keys are the relationships, each once. They have no conditions and no expiry.
	Keys []tuple.Key

	stored  lookup.Graph
	checker lookup.Checker
	// byObject has each key under both its ends.
	byObject func() map[end][]*tuple.Key

	mu     sync.Mutex // guards byPlan
	byPlan map[*plan.Plan]*eval.Assumed
}

type end struct {
	tuple.Object
	isSubject bool
}

// New takes distinct relationships.
func New(stored lookup.Graph, checker lookup.Checker, keys []tuple.Key) *Graph {
	g := &Graph{Keys: keys, stored: stored, checker: checker, byPlan: map[*plan.Plan]*eval.Assumed{}}
	g.byObject = sync.OnceValue(func() map[end][]*tuple.Key {
		index := map[end][]*tuple.Key{}
		for i, k := range keys {
			for _, e := range [...]end{{k.Resource, false}, {k.Subject.Object, true}} {
				index[e] = append(index[e], &keys[i])
			}
		}
		return index
	})
	return g
}

// CheckAll implements lookup.Checker.
func (g *Graph) CheckAll(ctx context.Context, at *replica.Snapshot, requests []check.Request) ([]check.Outcome, error) {
	assumed, requests := g.under(at.Plan), slices.Clone(requests)
	for i := range requests {
		requests[i].Assumed = assumed
	}
	return g.checker.CheckAll(ctx, at, requests)
}

func (g *Graph) under(p *plan.Plan) *eval.Assumed {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byPlan[p] == nil {
		g.byPlan[p] = eval.Assume(p, g.Cluster(), g.Keys)
	}
	return g.byPlan[p]
}

// matching takes a filter that has the id at one end or at neither, as all of a lookup's do.
func (g *Graph) matching(f tuple.Filter) (keys []tuple.Key) {
	if f.ResourceID == "" && f.SubjectID == "" {
		return slices.DeleteFunc(slices.Clone(g.Keys), func(k tuple.Key) bool { return !f.Matches(k) })
	}
	fixed := end{Object: tuple.Object{Type: f.ResourceType, ID: f.ResourceID}}
	if f.ResourceID == "" {
		fixed = end{tuple.Object{Type: f.SubjectType, ID: f.SubjectID}, true}
	}
	for _, k := range g.byObject()[fixed] {
		if f.Matches(*k) {
			keys = append(keys, *k)
		}
	}
	return keys
}

type placed struct {
	position replica.Cursor
	tuple.Tuple
}

// Scan implements lookup.Graph.
func (g *Graph) Scan(ctx context.Context, at *replica.Snapshot, f tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error) {
	page, next, err := g.stored.Scan(ctx, at, f, after, limit)
	var rows []placed
	for _, k := range g.matching(f) {
		position := g.CursorAfter(f, k)
		if isLater := next != "" && position > next; position > after && !isLater {
			rows = append(rows, placed{position, tuple.Tuple{Key: k}})
		}
	}
	if err != nil || len(rows) == 0 {
		return page, next, err
	}
	for _, t := range page {
		rows = append(rows, placed{g.CursorAfter(f, t.Key), t})
	}
	slices.SortStableFunc(rows, func(a, b placed) int { return cmp.Compare(a.position, b.position) })
	if rows = slices.CompactFunc(rows, func(a, b placed) bool { return a.position == b.position }); len(rows) > limit {
		rows, next = rows[:limit], rows[limit-1].position
	}
	page = make([]tuple.Tuple, len(rows))
	for i := range rows {
		page[i] = rows[i].Tuple
	}
	return page, next, nil
}

// Holds is false if Scan has something to add, so ScanHeld need not.
func (g *Graph) Holds(f tuple.Filter) bool { return len(g.matching(f)) == 0 && g.stored.Holds(f) }

// ScanHeld implements lookup.Graph.
func (g *Graph) ScanHeld(ctx context.Context, at *replica.Snapshot, f tuple.Filter, after replica.Cursor, visit func(*tuple.Tuple) bool) error {
	return g.stored.ScanHeld(ctx, at, f, after, visit)
}

// Cluster implements lookup.Graph.
func (g *Graph) Cluster() *ident.Cluster { return g.stored.Cluster() }

// CursorAfter implements lookup.Graph.
func (g *Graph) CursorAfter(f tuple.Filter, k tuple.Key) replica.Cursor {
	return g.stored.CursorAfter(f, k)
}
