package grants

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/fault"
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
	// The first scan of a filter asks for firstRows, and each later one for rowsGrowth times as many, up to about scanBytes.
	firstRows, rowsGrowth, scanBytes = 32, 8, 1 << 20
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

// read returns a page of each of a few filters. It asks for more rows at each round trip, and pays for them first.
func (r *reader) read(ctx context.Context, filters []tuple.Filter, limit int) ([]page, error) {
	pages, after := slices.Repeat([]page{{cut: true}}, len(filters)), make([]replica.Cursor, len(filters))
	for most, meanBytes := firstRows, 0; !r.exhausted(); most = min(most*rowsGrowth, limit+1) {
		limits, rows := make([]int, len(pages)), 0
		for i, p := range pages {
			if p.cut {
				limits[i] = min(most, limit+1-len(p.rows), 1+scanBytes/(stepBytes+meanBytes))
				rows += limits[i]
			}
		}
		if rows == 0 {
			break
		}
		if err := r.memory.Resize(ctx, r.sizeBytes()+rows*(stepBytes+meanBytes)); err != nil {
			return nil, err
		}
		found, err := r.scanAll(ctx, filters, after, limits)
		if err != nil {
			return nil, err
		}
		for i, some := range found {
			if limits[i] > 0 {
				pages[i], meanBytes = page{slices.Concat(pages[i].rows, some), after[i] != ""}, max(meanBytes, r.count(some))
			}
		}
	}
	return pages, r.memory.Resize(ctx, r.sizeBytes())
}

// scanAll reads those filters whose limits are not zero, in one round trip, and moves their cursors on.
func (r *reader) scanAll(ctx context.Context, filters []tuple.Filter, after []replica.Cursor, limits []int) ([][]tuple.Tuple, error) {
	found := make([][]tuple.Tuple, len(filters))
	reads, reading := errgroup.WithContext(ctx)
	for i, f := range filters {
		if limits[i] > 0 {
			reads.Go(func() (err error) {
				defer fault.Contain(&err)
				found[i], after[i], err = r.graph.Scan(reading, r.at, f, after[i], limits[i])
				return err
			})
		}
	}
	return found, reads.Wait()
}

// count notes some rows that the walk holds, and returns the mean size of their text.
func (r *reader) count(rows []tuple.Tuple) (meanBytes int) {
	before := r.textBytes
	for i := range rows {
		r.step()
		r.textBytes += rows[i].SizeBytes() + len(rows[i].Context)
	}
	return (r.textBytes - before) / max(len(rows), 1)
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
