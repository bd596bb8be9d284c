package check

import (
	"context"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/tuple"
)

const (
	evaluateMethod = "check.evaluate"

	// recursionLimit is the depth at which recursion gives way to the solver, as it does on a cycle.
	recursionLimit = 128
	// fanOut bounds the operands of one gate that are evaluated at once.
	fanOut = 50
	// ownerPatience is how long an owner may take before the next one is asked.
	ownerPatience = 2 * time.Second
)

// outcome is a value, unless it is a failure or was cut short by a cycle. Only values are cached.
type outcome struct {
	Value   value        `cbor:"1,keyasint,omitzero"`
	Rounds  int          `cbor:"2,keyasint,omitempty"`
	Cyclic  bool         `cbor:"3,keyasint,omitempty"`
	Failure *fault.Error `cbor:"4,keyasint,omitempty"`
}

func failure(err error) outcome { return outcome{Failure: fault.From(err)} }

func (o outcome) settled() bool { return !o.Cyclic && o.Failure == nil }

// task is a subproblem on its way to an owner.
type task struct {
	Subproblem subproblem `cbor:"1,keyasint"`
	// Path holds a hash of each goal above it. A collision only sends the check to the solver.
	Path []uint64 `cbor:"2,keyasint,omitempty"`
}

// dispatch has a goal evaluated by an owner of its object.
func (e *Engine) dispatch(ctx context.Context, q *query, goal tuple.Subject, path []uint64) outcome {
	mark := ident.Of(e.replica.Cluster(), goal.Type+"#"+goal.Relation, goal.ID).Lo
	if len(path) >= recursionLimit || slices.Contains(path, mark) {
		return outcome{Cyclic: true}
	}
	t := task{Subproblem: q.about(goal), Path: append(slices.Clip(path), mark)}
	return e.cacheOf(t.Subproblem).do(ctx, flightKey{subproblem: t.Subproblem, depth: len(path)}, func() outcome {
		o, hops, err := askOwner(ctx, e, evaluateMethod, t, func(ctx context.Context) (outcome, error) {
			return e.evaluateOwned(ctx, q, t)
		})
		if err != nil {
			return failure(err)
		}
		o.Rounds += hops
		return o
	})
}

// askOwner tries the owners of a task's object in turn, and counts the round trips. Only an owner's own
// failure moves on to the next: one from further down is part of its reply, so retries do not multiply.
func askOwner[Reply any](
	ctx context.Context, e *Engine, method string, t task, here func(context.Context) (Reply, error),
) (reply Reply, hops int, err error) {
	routes := e.replica.Routes()
	slot := e.replica.Cluster().Of(t.Subproblem.Goal.Object).Slot()
	owners := routes.Owners(slot)
	err = fault.Unavailable("no node of region %s holds slot %d", routes.Self.Region, slot)
	for i, owner := range owners {
		attempt, cancel := ctx, func() {}
		if owner.Name == routes.Self.Name {
			reply, err = here(ctx)
		} else {
			if i < len(owners)-1 {
				attempt, cancel = context.WithTimeout(ctx, ownerPatience)
			}
			reply, err = mesh.Call[task, Reply](attempt, e.endpoint, owner.Addr, method, t)
			hops++
		}
		cancel()
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return reply, hops, err
}

func (e *Engine) serveEvaluate(ctx context.Context, t task) (outcome, error) {
	q, err := e.resume(ctx, t.Subproblem)
	if err != nil {
		return outcome{}, err
	}
	key := flightKey{subproblem: t.Subproblem, depth: len(t.Path), owner: true}
	var unreadable error
	o := e.cacheOf(t.Subproblem).do(ctx, key, func() (o outcome) {
		if o, unreadable = e.evaluateOwned(ctx, q, t); unreadable != nil {
			return failure(unreadable)
		}
		return o
	})
	return o, unreadable
}

func (e *Engine) evaluateOwned(ctx context.Context, q *query, t task) (outcome, error) {
	f, err := e.rewriteOwned(ctx, q, t.Subproblem.Goal)
	if err != nil {
		return outcome{}, err
	}
	return e.evaluate(ctx, q, f, t.Path), nil
}

func (e *Engine) rewriteOwned(ctx context.Context, q *query, goal tuple.Subject) (*formula, error) {
	if err := e.replica.AwaitDisk(ctx, q.snapshot.Revision); err != nil {
		return nil, err
	}
	return e.rewrite(q, goal)
}

func (e *Engine) evaluate(ctx context.Context, q *query, f *formula, path []uint64) outcome {
	switch f.Gate {
	case gateConstant:
		return outcome{Value: f.Value}
	case gateGoal:
		return e.dispatch(ctx, q, f.Goal, path)
	case gateNot:
		o := e.evaluate(ctx, q, f.Args[0], path)
		o.Value = o.Value.not()
		return o
	default:
		return e.evaluateOperands(ctx, q, f, path)
	}
}

// evaluateOperands runs a gate's operands side by side, until one settles it or meets a cycle.
// An operand that fails makes the gate fail, unless another one settles it.
func (e *Engine) evaluateOperands(ctx context.Context, q *query, f *formula, path []uint64) outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, fanOut)
	total := outcome{Value: f.Gate.neutral()}
	started := 0
	for finished := range f.Args {
		for ; started < min(len(f.Args), finished+fanOut); started++ {
			go func(arg *formula) { outcomes <- e.evaluate(ctx, q, arg, path) }(f.Args[started])
		}
		o := <-outcomes
		total.Rounds = max(total.Rounds, o.Rounds)
		switch {
		case o.Cyclic, o.Failure == nil && o.Value.Answer == f.Gate.decisive():
			return o
		case o.Failure == nil:
			total.Value = f.Gate.join(total.Value, o.Value)
		case ctx.Err() != nil:
			return o
		default:
			total.Failure = o.Failure
		}
	}
	return total
}
