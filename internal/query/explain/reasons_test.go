package explain

import (
	"context"
	"strconv"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// countdown is a context that ends once it has been asked so many times.
type countdown struct {
	context.Context
	left int
}

func (c *countdown) Err() error {
	if c.left--; c.left < 0 {
		return context.DeadlineExceeded
	}
	return nil
}

// traceRing explains a ring of groups that all have the subject, whose relationships have been read and show no way out.
func traceRing(ctx context.Context, length int) (*explainer, *Step) {
	group := func(i int) tuple.Subject {
		return tuple.Subject{Object: tuple.Object{Type: "group", ID: strconv.Itoa(i % length)}, Relation: "member"}
	}
	snapshot := &replica.Snapshot{Schema: must.Get(schema.Compile("definition group { relation member: group#member }"))}
	e, holds := Graph{Snapshot: snapshot}.newExplainer(ctx, new(check.Request)), Outcome{Verdict: Yes}
	for i := range length {
		o := new(operand)
		o.add(&way{to: group(i + 1), condition: holds, beyond: holds})
		e.operands[operandKey{set: group(i)}] = o
	}
	root := &Step{Set: group(0), Outcome: holds}
	e.grow(root)
	return e, root
}

func TestARingIsSearchedOnceAndIsNotPassedOffAsAGrant(t *testing.T) {
	const length = 500
	ctx := &countdown{t.Context(), 2 * length}
	if _, root := traceRing(ctx, length); ctx.left < 0 || !root.Cut {
		t.Errorf("%d sets were tried in a ring of %d, and the trace is marked as cut: %v", 2*length-ctx.left, length, root.Cut)
	}
}

func TestTheSearchForAGrantEndsAtTheDeadline(t *testing.T) {
	const allowed = 10
	ctx := &countdown{t.Context(), allowed}
	if e, _ := traceRing(ctx, 500); ctx.left >= 0 || len(e.proved)+len(e.barred) > allowed {
		t.Errorf("%d sets were tried, with time for %d, and the deadline was seen: %v", len(e.proved)+len(e.barred), allowed, ctx.left < 0)
	}
}
