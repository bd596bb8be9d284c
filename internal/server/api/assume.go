package api

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/assumed"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/methods"
	"quillhouse.example/pemba/internal/storage/replica"
)

// A call may bring relationships of its own, in a header. An ignored ban would allow, so the guard reads that header for
// every call, and refuses it unless the call's handler takes its graph and its checks from here.

// assumedBytes is the memory of one such relationship, parsed and indexed.
const assumedBytes = 640

type assumedKey struct{}

// evaluator evaluates a call's checks within its key's reach, and with the relationships that the call has brought.
type evaluator struct {
	*snapshots
	Checker *check.Engine
	Meter   *meter.Meter
}

// withAssumed returns the context of a call, with the relationships in its header if it has any.
func (s *gate) withAssumed(ctx context.Context, m methods.Method) (context.Context, error) {
	encoded, plain := metadata.ValueFromIncomingContext(ctx, wire.AssumeHeader), metadata.ValueFromIncomingContext(ctx, wire.PlainAssumeHeader)
	if len(encoded)+len(plain) == 0 {
		return ctx, nil
	}
	if !m.Has(methods.Assumes) {
		return nil, invalidf("this call does not take the headers Pemba-Assume-Base64 and Pemba-Assume; send those only with checks, lookups and lists")
	}
	keys, err := wire.ParseAssumed(encoded, plain)
	if err != nil {
		return nil, invalidf("the header Pemba-Assume-Base64: %v", err)
	}
	if err := s.admitAssumed(ctx, keys); err != nil {
		return nil, err
	}
	slices.SortFunc(keys, compareKeys)
	keys = slices.Compact(keys)
	return s.assuming(ctx, keys), grpc.SetHeader(ctx, metadata.Pairs(wire.AssumedHeader, "true"))
}

// prefer returns where a check had best be answered, given a proved head that holds the revision of its token.
func (s *evaluator) prefer(head *replica.Snapshot, least tuple.Revision) *replica.Snapshot {
	return s.proved.Rather(s.Checker.Snapshot(head, least), head)
}

// assuming takes relationships that have been admitted, in order and each once.
func (s *evaluator) assuming(ctx context.Context, keys []tuple.Key) context.Context {
	if len(keys) == 0 {
		return ctx
	}
	return context.WithValue(ctx, assumedKey{}, assumed.New(s.Replica, s.Checker, keys))
}

func (s *gate) admitAssumed(ctx context.Context, keys []tuple.Key) error {
	_, err := callerOf(ctx).require(func(key *auth.Key) error {
		return cmp.Or(key.Require(auth.Assume), requireTypes(key, keys, func(k tuple.Key) string { return k.Resource.Type }))
	})
	if err != nil {
		return err
	}
	return budget.FromContext(ctx).Await(ctx, budget.Excess(len(keys)*assumedBytes))
}

func compareKeys(a, b tuple.Key) int {
	if a.Resource.ID != b.Resource.ID {
		return cmp.Compare(a.Resource.ID, b.Resource.ID)
	}
	return cmp.Or(cmp.Compare(a.Resource.Type, b.Resource.Type), cmp.Compare(a.Relation, b.Relation),
		cmp.Compare(a.Subject.ID, b.Subject.ID), cmp.Compare(a.Subject.Type, b.Subject.Type), cmp.Compare(a.Subject.Relation, b.Subject.Relation))
}

// assumedIn returns the relationships that a call has brought, in order.
func assumedIn(ctx context.Context) []tuple.Key {
	if g, ok := ctx.Value(assumedKey{}).(*assumed.Graph); ok {
		return g.Keys
	}
	return nil
}

// graphOf returns what a call reads from and checks with.
func (s *evaluator) graphOf(ctx context.Context) (lookup.Graph, lookup.Checker) {
	if g, ok := ctx.Value(assumedKey{}).(*assumed.Graph); ok {
		return g, g
	}
	return s.Replica, s.Checker
}

func (s *evaluator) checkerOf(ctx context.Context) lookup.Checker {
	_, checker := s.graphOf(ctx)
	return checker
}

func (s *lookupService) lookupsOf(ctx context.Context) *lookup.Engine {
	if assumedIn(ctx) == nil {
		return s.lookups
	}
	graph, checker := s.graphOf(ctx)
	return s.lookups.Assuming(wire.FormatPlainAssumed(assumedIn(ctx)), graph, checker)
}

// checkAssumed refuses a call whose relationships are out of its reach, or could not be written under a schema.
func checkAssumed(ctx context.Context, in *schema.Schema) error {
	keys := assumedIn(ctx)
	if keys == nil {
		return nil
	}
	reach := reachOf(ctx, in)
	for _, k := range keys {
		if err := cmp.Or(reach.CheckSubject(k.Subject.Type, k.Subject.Relation), in.CheckUpdate(tuple.Update{Tuple: tuple.Tuple{Key: k}})); err != nil {
			return inPart("the header Pemba-Assume-Base64", err)
		}
	}
	return nil
}
