package api

import (
	"context"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/methods"
)

// classOf returns the governor's class for the calls of a method that are not answered inline.
func classOf(method string) pace.Class {
	m := methods.Of(method)
	if m.Has(methods.Bulk) {
		return pace.LongChecks
	}
	switch m.Memory {
	case budget.Connections, budget.Checks:
		return pace.Checks
	case budget.Writes:
		return pace.Writes
	case budget.Imports:
		return pace.Imports
	case budget.Watches:
		return pace.Watches
	default:
		return pace.Reads
	}
}

// govern has the owner charged for a call's work, from the decoding of its request on. It may wait.
func (s *Server) govern(ctx context.Context, owner pace.Owner) (context.Context, error) {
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
