// Package lookup lists the resources that a subject may use, the subjects that may use a resource,
// and the tree behind a permission, each at one snapshot.
//
// A lookup decides almost nothing by itself. It reads relationships to find candidates, a superset
// of the answer. A candidate found by way of unions and unconditional relationships alone is in the
// answer. For any other, a resource's remainder or a subject's bounds give a sure yes, a sure no, or nothing, and what
// they leave is put to the check engine. So only that judges cycles through exclusions, and conditions that are not plainly decided.
package lookup

import (
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Graph reads relationships. A filter that fixes all but the id at one end must yield them in order
// of that id, and one that names only a type of resource must yield each object's together. *replica.Replica implements it.
type Graph interface {
	Scan(ctx context.Context, at *replica.Snapshot, filter tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error)
	Cluster() *ident.Cluster
	CursorAfter(tuple.Filter, tuple.Key) replica.Cursor
	// Holds reports whether a scan needs no other node.
	Holds(tuple.Filter) bool
	ScanHeld(ctx context.Context, at *replica.Snapshot, filter tuple.Filter, after replica.Cursor, visit func(*tuple.Tuple) bool) error
}

// Checker answers checks. *check.Engine implements it.
type Checker interface {
	CheckAll(context.Context, *replica.Snapshot, []check.Request) ([]check.Outcome, error)
}

// Engine answers lookups. It is safe for concurrent use, and runs nothing between calls.
type Engine struct {
	graph   Graph
	checker Checker
	busy    func() bool
	sizes   sizes
	parking *parking
	// assumed names the relationships that the graph adds to those that are stored.
	assumed string
}

// sizes are the engine's tuning, which tests shrink. All but the last two decide the order of resources,
// so changing one takes a new order.
type sizes struct {
	firstRows int // in the first read of an object or a list
	laterRows int // in each later read of a list
	distinct  int // ids remembered in order to drop duplicates
	chunk     int // reads or checks in flight
	// A walk hurries once its work is patience more than candidateWork for each candidate.
	patience, candidateWork int
	shortPath               int // relationships on a path that is not worth retracing
	// memoryBytes bounds what one lookup holds.
	memoryBytes int
}

// New returns an engine. busy reports whether the node has checks to leave its cores to.
func New(graph Graph, checker Checker, busy func() bool) *Engine {
	return &Engine{
		graph: graph, checker: checker, busy: busy, parking: new(parking),
		sizes: sizes{
			firstRows: 128, laterRows: 1024, distinct: 1 << 20, chunk: 128, patience: 1 << 14, candidateWork: 64, shortPath: 32, memoryBytes: 512 << 20,
		},
	}
}

// Assuming returns an engine like this one, for a graph that adds the relationships which a text names.
// Its walks are resumed only under the same text.
func (e *Engine) Assuming(assumed string, graph Graph, checker Checker) *Engine {
	return &Engine{graph: graph, checker: checker, busy: e.busy, sizes: e.sizes, parking: e.parking, assumed: assumed}
}

// Found is one id in the answer of a lookup.
type Found struct {
	ID string
	// Result is Yes or Conditional.
	check.Result
	// Excluded lists the exceptions to a wildcard: Yes for an id that surely lacks the permission,
	// Conditional for one that may.
	Excluded []Found
	// Position resumes the lookup after this id, on any node. It is valid until the next id is emitted.
	Position []byte
}

// Page selects a part of an answer.
type Page struct {
	// After is a Position from an earlier call with the same query, or empty. Over all pages no id comes twice,
	// and none is missed that has the permission at every page's snapshot.
	After string
	// First is the first page's snapshot, if that is not this page's. Only Resources needs it.
	First *replica.Snapshot
	// Limit is the most ids wanted, not counting a wildcard, or zero for all.
	Limit int
}

func (p Page) full(emitted int) bool { return p.Limit > 0 && emitted == p.Limit }
