package check

import (
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// An error names the first cycleSteps steps of a cycle.
	cycleSteps = 12
	// Naming reads up to namingPages pages, at least one for each level. Objects beyond that go by their type.
	namingPage  = 1000
	namingPages = 1000
)

// namer recovers the names of visited objects, which lists do not hold, from the stored
// relationships that led to them.
type namer struct {
	task   *task
	visits []eval.Visit
	names  map[ident.ID]tuple.Object
	pages  int
}

// cycleError names the sets that depend on their own negation.
func (t *task) cycleError(out *eval.Outcome) error {
	n, cycle := namer{task: t, visits: out.Visits, names: map[ident.ID]tuple.Object{t.query.Resource: t.request.Resource}}, out.Cycle
	var sets []string
	for _, i := range cycle[:min(len(cycle), cycleSteps)] {
		object, err := n.name(i)
		if err != nil {
			return err
		}
		if r := n.visits[i].Relation; object == (tuple.Object{}) {
			sets = append(sets, r.Type.Name+"#"+r.Name)
		} else {
			sets = append(sets, tuple.Subject{Object: object, Relation: r.Name}.String())
		}
	}
	if len(cycle) > cycleSteps {
		sets = append(sets, "...")
	}
	return fault.New(codes.FailedPrecondition, "",
		"the answer depends on its own negation, through a cycle of %s; remove a relationship on it", strings.Join(sets, ", "))
}

// name goes up to a visit whose object is known, and learns the names on the way back.
func (n *namer) name(index int32) (tuple.Object, error) {
	var unnamed []eval.Visit
	for v := n.visits[index]; n.names[v.ID] == (tuple.Object{}); v = n.visits[v.Parent] {
		unnamed = append(unnamed, v)
	}
	for _, v := range slices.Backward(unnamed) {
		parent := n.visits[v.Parent]
		for _, kind := range n.task.view.Plan.Kinds {
			if !kind.Walked || kind.Relation.Type != parent.Relation.Type || kind.Subject != v.Relation.Type {
				continue
			}
			if err := n.learn(n.names[parent.ID], kind); err != nil {
				return tuple.Object{}, err
			}
		}
	}
	return n.names[n.visits[index].ID], nil
}

// learn notes the subjects of an object's relationships of one kind.
func (n *namer) learn(object tuple.Object, kind *plan.Kind) error {
	r := n.task.engine.Replica
	filter := kind.Filter()
	filter.ResourceID = object.ID
	for after := replica.Cursor(""); n.pages < namingPages; {
		if err := n.task.overdue(n.task.engine.clock()); err != nil {
			return err
		}
		n.pages++
		tuples, next, err := r.Scan(n.task.context(), n.task.view.Snapshot, filter, after, namingPage)
		for _, t := range tuples {
			n.names[r.Cluster().Of(t.Subject.Object)] = t.Subject.Object
		}
		if after = next; err != nil || next == "" {
			return err
		}
	}
	return nil
}
