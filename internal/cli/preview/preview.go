// Package preview works out what a change of schema would do to a running cluster's answers.
//
// It reads one snapshot through the ordinary API, and has the reference evaluator answer under both schemas. A
// permission that no changed part of the schema leads to is known to be the same, and is not evaluated.
package preview

import (
	"context"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// maxBlockers is where the count of the rows that block one part of a change stops.
	maxBlockers = 10_000
	// examples is how many of anything a report shows.
	examples = 5
	// workers is the most objects that are examined at once, and so the most reads in flight.
	workers = 16
)

// Limits say when the objects of a type become a sample. Zero means no limit.
type Limits struct {
	Objects int
	Time    time.Duration
}

// Plan compares a cluster's schema with another. It changes nothing.
func Plan(ctx context.Context, conn grpc.ClientConnInterface, next *schema.Schema, limits Limits) (*Report, error) {
	current, err := v1.NewSchemaServiceClient(conn).ReadSchema(ctx, &v1.ReadSchemaRequest{})
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	old, err := schema.Load(current.GetSchemaText())
	if err != nil {
		return nil, err
	}
	data := newSnapshot(v1.NewPermissionsServiceClient(conn), current.GetReadAt(), old, next)
	r := &Report{Token: current.GetReadAt().GetToken(), Added: onlyIn(next, old), Removed: onlyIn(old, next)}
	strands, refusal := schema.Stranded(old, next, schema.Free)
	if refusal == nil {
		refusal = next.CheckArrows()
	}
	if r.Refusal = refusal; r.Refusal == nil {
		if r.Blockers, err = findBlockers(ctx, data, strands); err == nil {
			r.Effects, err = compareAll(ctx, data, affected(old, next, r.Blockers), limits)
		}
	}
	return r, err
}

// Blocker is the relationships of one form that the new schema would leave without a meaning.
type Blocker struct {
	schema.Strand
	// Count stops at maxBlockers.
	Count    int
	Examples []tuple.Tuple
}

func findBlockers(ctx context.Context, data *snapshot, strands []schema.Strand) (blockers []Blocker, _ error) {
	for _, strand := range strands {
		b := Blocker{Strand: strand}
		err := data.scan(ctx, strand.Filter, func(t tuple.Tuple) bool {
			if strand.Check(t) != nil {
				if b.Count++; b.Count <= examples {
					b.Examples = append(b.Examples, t)
				}
			}
			return b.Count < maxBlockers
		})
		if err != nil {
			return nil, err
		}
		if b.Count > 0 {
			blockers = append(blockers, b)
		}
	}
	return blockers, nil
}

// compareAll examines the types side by side, so that each gets some of the time.
func compareAll(ctx context.Context, data *snapshot, members []schema.Member, limits Limits) ([]*Effect, error) {
	effects, byType := make([]*Effect, len(members)), map[string][]*Effect{}
	for i, m := range members {
		effects[i] = &Effect{Member: m, data: data}
		byType[m.Type] = append(byType[m.Type], effects[i])
	}
	idle := make(chan *comparer, workers)
	for range workers {
		idle <- &comparer{data: data}
	}
	group, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for typeName, effects := range byType {
		examine := func(id string) {
			c := <-idle
			group.Go(func() error {
				defer func() { idle <- c }()
				return c.compare(ctx, tuple.Object{Type: typeName, ID: id}, effects)
			})
		}
		group.Go(func() error {
			seen, sampled := map[string]bool{}, false
			examine(anyOther)
			err := data.scan(ctx, tuple.Filter{ResourceType: typeName}, func(t tuple.Tuple) bool {
				if seen[t.Resource.ID] {
					return true
				}
				enough := limits.Objects > 0 && len(seen) >= limits.Objects
				late := limits.Time > 0 && time.Since(began) >= limits.Time
				if sampled = enough || late; !sampled {
					seen[t.Resource.ID] = true
					examine(t.Resource.ID)
				}
				return !sampled
			})
			for _, e := range effects {
				e.Examined, e.Sampled = len(seen), sampled
			}
			return err
		})
	}
	return effects, group.Wait()
}

func membersOf(s *schema.Schema) (members []schema.Member) {
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			members = append(members, schema.Member{Type: d.Name, Name: r.Name})
		}
	}
	return members
}

func onlyIn(s, other *schema.Schema) []schema.Member {
	return slices.DeleteFunc(membersOf(s), func(m schema.Member) bool { return other.Member(m) != nil })
}

// affected returns the members of both schemas that depend, in either, on something that differs.
func affected(old, next *schema.Schema, blockers []Blocker) []schema.Member {
	differs := func(m schema.Member) bool {
		before, after := old.Member(m), next.Member(m)
		switch {
		case before == nil || after == nil, (before.Expr == nil) != (after.Expr == nil):
			return true
		case before.Expr != nil:
			return !before.Expr.Equal(after.Expr)
		}
		losesRows := slices.ContainsFunc(blockers, func(b Blocker) bool { return b.Filter.ResourceType == m.Type && b.Filter.Relation == m.Name })
		return losesRows || slices.ContainsFunc(before.Allowed, func(a schema.Allowed) bool {
			was, is := old.Caveat(a.Caveat), next.Caveat(a.Caveat)
			return was != nil && is != nil && !sameCaveat(was, is)
		})
	}
	return slices.DeleteFunc(membersOf(next), func(m schema.Member) bool {
		return old.Member(m) == nil || !slices.ContainsFunc(slices.Concat(old.Sources(m), next.Sources(m)), differs)
	})
}

// sameCaveat counts parameters, since none can be removed or retyped, and a new one may give a stored value a type.
func sameCaveat(a, b *schema.Caveat) bool {
	return len(a.Parameters) == len(b.Parameters) && a.Compiled.String() == b.Compiled.String()
}
