package grants

import (
	"context"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Graph reads relationships. *replica.Replica implements it.
type Graph interface {
	Scan(ctx context.Context, at *replica.Snapshot, filter tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error)
}

const (
	// A walk gives up after maxSteps sets and relationships, or once it holds maxBytes.
	maxSteps = 200_000
	maxBytes = 64 << 20
	// stepBytes is what a walk holds for a set or a relationship, without its text.
	stepBytes       = 256
	stepsPerPace    = 256
	concurrentReads = 8
)

// reader is one walk's use of a snapshot.
type reader struct {
	graph  Graph
	at     *replica.Snapshot
	memory budget.Part
	pace   func()

	steps, textBytes int
}

func newReader(ctx context.Context, graph Graph, at *replica.Snapshot) reader {
	return reader{graph: graph, at: at, memory: budget.Part{Grant: budget.FromContext(ctx)}, pace: pace.Pacer(ctx)}
}

func (r *reader) step() {
	if r.steps++; r.steps%stepsPerPace == 0 {
		r.pace()
	}
}

func (r *reader) sizeBytes() int { return r.steps*stepBytes + r.textBytes }

func (r *reader) exhausted() bool { return r.steps > maxSteps || r.sizeBytes() > maxBytes }

// page holds the first matches of a filter. Cut is set if there may be more.
type page struct {
	rows []tuple.Tuple
	cut  bool
}

// read returns a page of each of a few filters, in one round trip.
func (r *reader) read(ctx context.Context, filters []tuple.Filter, limit int) ([]page, error) {
	pages := make([]page, len(filters))
	reads, reading := errgroup.WithContext(ctx)
	for i, f := range filters {
		reads.Go(func() error {
			rows, next, err := r.graph.Scan(reading, r.at, f, "", limit+1)
			pages[i] = page{rows, next != ""}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for _, p := range pages {
		for i := range p.rows {
			r.step()
			r.textBytes += p.rows[i].SizeBytes() + len(p.rows[i].Context)
		}
	}
	return pages, r.memory.Resize(ctx, budget.Excess(r.sizeBytes()))
}

// role says how being in a set bears on being in another.
type role struct {
	Effect Effect
	// Partial is set if the set is an operand of an intersection, and so has no effect by itself.
	Partial bool
}

func (r role) excluded() role {
	if r.Effect == Ban {
		return role{Exemption, r.Partial}
	}
	return role{Ban, r.Partial}
}

// eachLeaf visits the names, arrows and selves of an expression that has a role.
func eachLeaf(e *schema.Expr, r role, visit func(*schema.Expr, role)) {
	r.Partial = r.Partial || e.Op == schema.OpIntersect || e.Op == schema.OpArrowAll
	switch e.Op {
	case schema.OpNil:
	case schema.OpUnion, schema.OpIntersect:
		for _, arg := range e.Args {
			eachLeaf(arg, r, visit)
		}
	case schema.OpExclude:
		eachLeaf(e.Args[0], r, visit)
		eachLeaf(e.Args[1], r.excluded(), visit)
	default:
		visit(e, r)
	}
}

// definitionOf returns nil if the set's type has no such relation or permission.
func (r *reader) definitionOf(set tuple.Subject) *schema.Relation {
	return r.at.Schema.Member(schema.Member{Type: set.Type, Name: set.Relation})
}

func rowsOf(object tuple.Object, relation string) tuple.Filter {
	return tuple.Filter{ResourceType: object.Type, ResourceID: object.ID, Relation: relation}
}
