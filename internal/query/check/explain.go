package check

import (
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
	// A trace shows its first traceSteps steps, and after them only those that grant, up to twice as many.
	traceSteps = 2000
	// An error names the first cycleSteps steps of a cycle.
	cycleSteps = 12
	namingPage = 1000
)

// explain turns a pass's visits into a trace, or into the error that names a cycle.
func (t *task) explain(out *eval.Outcome) (*Step, error) {
	n := namer{task: t, visits: out.Visits, names: map[ident.ID]tuple.Object{t.query.Resource: t.request.Resource}}
	if out.Verdict == eval.Open && len(out.Missing) == 0 {
		return nil, n.cycleError(out.Cycle)
	}
	steps := map[int32]*Step{}
	for i, v := range out.Visits {
		parent := steps[v.Parent]
		if i > 0 && parent == nil || len(steps) >= traceSteps && v.Verdict != eval.Yes || len(steps) >= 2*traceSteps {
			continue
		}
		resource, err := n.name(int32(i))
		if err != nil {
			return nil, err
		}
		step := &Step{Resource: resource, Relation: v.Relation.Name, IsPermission: v.Relation.Expr != nil, Answer: answerOf(v.Verdict), Repeat: v.Repeat}
		if steps[int32(i)] = step; parent != nil {
			parent.Parts = append(parent.Parts, step)
		}
	}
	return steps[0], nil
}

// namer recovers the names of visited objects, which lists do not hold, from the stored
// relationships that led to them.
type namer struct {
	task   *task
	visits []eval.Visit
	names  map[ident.ID]tuple.Object
}

func (n *namer) cycleError(cycle []int32) error {
	var sets []string
	for _, i := range cycle[:min(len(cycle), cycleSteps)] {
		object, err := n.name(i)
		if err != nil {
			return err
		}
		sets = append(sets, tuple.Subject{Object: object, Relation: n.visits[i].Relation.Name}.String())
	}
	if len(cycle) > cycleSteps {
		sets = append(sets, "...")
	}
	return fault.New(codes.FailedPrecondition, "",
		"the answer depends on its own negation, through a cycle of %s; remove a relationship on it", strings.Join(sets, ", "))
}

func (n *namer) name(index int32) (tuple.Object, error) {
	v := n.visits[index]
	if object, known := n.names[v.ID]; known {
		return object, nil
	}
	parent, err := n.name(v.Parent)
	for _, kind := range n.task.view.Plan.Kinds {
		if err == nil && kind.Walked && kind.Relation.Type == n.visits[v.Parent].Relation.Type && kind.Subject == v.Relation.Type {
			err = n.learn(parent, kind)
		}
	}
	return n.names[v.ID], err
}

// learn notes the subjects of an object's relationships of one kind.
func (n *namer) learn(object tuple.Object, kind *plan.Kind) error {
	r := n.task.engine.Replica
	filter := kind.Filter()
	filter.ResourceID = object.ID
	for after := replica.Cursor(""); ; {
		tuples, next, err := r.Scan(n.task.context(), n.task.view.Snapshot, filter, after, namingPage)
		for _, t := range tuples {
			n.names[r.Cluster().Of(t.Subject.Object)] = t.Subject.Object
		}
		if after = next; err != nil || next == "" {
			return err
		}
	}
}
