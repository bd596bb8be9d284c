// Package preview works out what a change of schema would do to a running cluster's answers.
//
// It reads one snapshot through the ordinary API, and has the reference evaluator answer under both schemas. A
// permission that both define alike is known to be the same (see alike.go), and is not evaluated. The data can only
// show that an answer would change.
package preview

import (
	"cmp"
	"context"
	"errors"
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

var errLate = errors.New("the time is up")

// Limits say when the objects of a type become a sample. Zero means no limit.
type Limits struct {
	Objects int
	Time    time.Duration
}

// Plan compares a cluster's schema with another. It changes nothing.
func Plan(ctx context.Context, conn grpc.ClientConnInterface, next *schema.Schema, limits Limits) (*Report, error) {
	return planChange(ctx, conn, limits, func(*schema.Schema) (*schema.Schema, error) { return next, nil })
}

// PlanPart is Plan for the schema that a part would be merged into.
func PlanPart(ctx context.Context, conn grpc.ClientConnInterface, part *schema.Part, limits Limits) (*Report, error) {
	return planChange(ctx, conn, limits, func(old *schema.Schema) (*schema.Schema, error) { return part.Merge(old, schema.Free) })
}

func planChange(ctx context.Context, conn grpc.ClientConnInterface, limits Limits, change func(old *schema.Schema) (*schema.Schema, error)) (*Report, error) {
	current, err := persist(ctx, func() (*v1.ReadSchemaResponse, error) {
		return v1.NewSchemaServiceClient(conn).ReadSchema(ctx, &v1.ReadSchemaRequest{})
	})
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	old, err := schema.Load(current.GetSchemaText())
	if err != nil {
		return nil, err
	}
	next, refusal := change(old)
	if refusal != nil {
		return &Report{Token: current.GetReadAt().GetToken(), Refusal: refusal}, nil
	}
	data := newSnapshot(v1.NewPermissionsServiceClient(conn), current.GetReadAt(), old, next)
	r := &Report{Token: current.GetReadAt().GetToken(), Added: onlyIn(next, old), Removed: onlyIn(old, next)}
	strands, refusal := schema.Stranded(old, next, schema.Free)
	if refusal == nil {
		refusal = next.CheckArrows()
	}
	if r.Refusal = refusal; r.Refusal == nil {
		r.Unassumable, r.Assumable = assumableForms(strands), newlyAssumable(old, next)
		isUnalike := unalike(old, next)
		r.Redefined = dependents(old, next, func(m schema.Member) bool { return isUnalike[m] })
		if r.Blockers, err = findBlockers(ctx, data, strands); err == nil {
			r.Effects, err = compareAll(ctx, data, affected(old, next, isUnalike, r.Blockers), limits)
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
		effects[i] = &Effect{Member: m, data: data, followed: followedBy(m, data.old, data.next)}
		byType[m.Type] = append(byType[m.Type], effects[i])
	}
	idle := make(chan *comparer, workers)
	for range workers {
		idle <- &comparer{data: data}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if limits.Time > 0 {
		defer time.AfterFunc(limits.Time, func() { stop(errLate) }).Stop()
	}
	group, ctx := errgroup.WithContext(ctx)
	for typeName, effects := range byType {
		excuse := func(err error) error {
			if err == nil || !errors.Is(context.Cause(ctx), errLate) {
				return err
			}
			noteSampled(effects)
			return nil
		}
		examine := func(id string) {
			c := <-idle
			group.Go(func() error {
				defer func() { idle <- c }()
				return excuse(c.compare(ctx, tuple.Object{Type: typeName, ID: id}, effects))
			})
		}
		group.Go(func() error {
			seen := map[string]bool{}
			examine(anyOther)
			err := data.scan(ctx, tuple.Filter{ResourceType: typeName}, func(t tuple.Tuple) bool {
				switch {
				case seen[t.Resource.ID]:
				case ctx.Err() != nil, limits.Objects > 0 && len(seen) >= limits.Objects:
					noteSampled(effects)
					return false
				default:
					seen[t.Resource.ID] = true
					examine(t.Resource.ID)
				}
				return true
			})
			for _, e := range effects {
				e.Examined = len(seen)
			}
			return excuse(cmp.Or(err, ctx.Err()))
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

// onlyIn gives a type as a member without a name.
func onlyIn(s, other *schema.Schema) []schema.Member {
	var names []schema.Member
	for _, d := range s.Definitions {
		names = append(names, schema.Member{Type: d.Name})
	}
	return slices.DeleteFunc(append(names, membersOf(s)...), func(m schema.Member) bool { return other.CheckName(m.Type, m.Name) == nil })
}

// affected returns the members of both schemas whose answers the data may show to change.
func affected(old, next *schema.Schema, isUnalike map[schema.Member]bool, blockers []Blocker) []schema.Member {
	return dependents(old, next, func(m schema.Member) bool {
		losesRows := func(b Blocker) bool { return b.Filter.ResourceType == m.Type && b.Filter.Relation == m.Name }
		return isUnalike[m] || slices.ContainsFunc(blockers, losesRows)
	})
}

// dependents returns the members of both schemas that are, or in either depend on, one that is chosen.
func dependents(old, next *schema.Schema, isChosen func(schema.Member) bool) []schema.Member {
	// Sources leaves out the relations that arrows follow.
	isOrFollowsChosen := func(m schema.Member) bool {
		followsChosen := func(arrow *schema.Expr) bool { return isChosen(schema.Member{Type: m.Type, Name: arrow.Name}) }
		return isChosen(m) || (old.Member(m) != nil && slices.ContainsFunc(arrowsOf(old.Member(m)), followsChosen))
	}
	return slices.DeleteFunc(membersOf(next), func(m schema.Member) bool {
		return old.Member(m) == nil || !slices.ContainsFunc(slices.Concat(old.Sources(m), next.Sources(m)), isOrFollowsChosen)
	})
}
