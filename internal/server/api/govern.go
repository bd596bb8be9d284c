package api

import (
	"context"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/methods"
)

// classes has the governor's class for each account of memory. The rest are pace.Reads.
var classes = map[budget.Kind]pace.Class{budget.Checks: pace.Checks, budget.Writes: pace.Writes, budget.Imports: pace.Imports, budget.Watches: pace.Watches}

// classOf returns the governor's class for the calls of a method that are not answered inline.
func classOf(m methods.Method) pace.Class {
	if m.Has(methods.Bulk) {
		return pace.LongChecks
	}
	return classes[m.Memory]
}

// govern has the owner charged for a call's work, from the decoding of its request on. It may wait.
func (s *gate) govern(ctx context.Context, owner pace.Owner) (context.Context, error) {
	governor := s.Replica.Store().Governor()
	if owner.Class != pace.LongChecks {
		ctx = governor.Begin(ctx, owner)
		front.PaceDecoding(ctx)
		return ctx, nil
	}
	// A bulk check is refused whole, before any work is spent on it. Uploads interleave, so it lines up only once it has arrived.
	ctx = governor.Context(ctx, owner)
	front.PaceDecoding(ctx)
	return ctx, front.OnArrival(ctx, func() error {
		if !pace.Enter(ctx) {
			return fault.Unavailable("this node is overloaded: too many of the key's bulk checks are waiting; have fewer in progress, or try another node")
		}
		return ctx.Err()
	})
}
