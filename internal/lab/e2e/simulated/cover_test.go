package simulated

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	lists "quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
)

// application has a copy of the relationships at one snapshot, expired ones too, and lists by covers.
type application struct {
	at     *v1.ZedToken
	oracle reference.Evaluator
	rows   []tuple.Tuple
}

// covered returns what a cover selects from the application's rows.
func (a application) covered(ctx context.Context, service lists.ListServiceClient, request *lists.CoverRequest) (ids map[string]bool, exact bool, _ error) {
	var cover lists.CoverResponse
	stream, err := service.Cover(ctx, request)
	for err == nil && !cover.Last {
		var part *lists.CoverResponse
		if part, err = stream.Recv(); err == nil {
			proto.Merge(&cover, part)
		}
	}
	ids, parents := map[string]bool{}, map[[4]string]bool{}
	for _, through := range cover.Through {
		for _, id := range through.Ids {
			parents[[4]string{request.ResourceObjectType, through.Relation, through.ObjectType, id}] = true
		}
	}
	for _, t := range a.rows {
		if parents[[4]string{t.Resource.Type, t.Relation, t.Subject.Type, t.Subject.ID}] {
			ids[t.Resource.ID] = true
		}
	}
	for _, id := range cover.Ids {
		ids[id] = true
	}
	for _, id := range cover.ExceptIds {
		delete(ids, id)
	}
	return ids, cover.Exact, err
}

// verify compares a cover, a filter and a count with the check of each resource.
func (a application) verify(ctx context.Context, c *testcluster.Client, q reference.Query, through []string) (exact bool, _ error) {
	service, at, subject, arguments := lists.NewListServiceClient(c.Conn), wire.Exactly(a.at), wire.Subject(q.Subject), must(structpb.NewStruct(q.Context))
	covered, exact, err := a.covered(ctx, service, &lists.CoverRequest{
		Consistency: at, ResourceObjectType: q.Resource.Type, Permission: q.Permission, Subject: subject, Context: arguments, Through: through,
	})
	if err != nil {
		return false, err
	}
	var ids []string
	seen, byAnswer := map[string]bool{}, map[reference.Answer][]string{}
	for _, t := range append(slices.Clip(a.rows), tuple.Tuple{Key: tuple.Key{Resource: q.Subject.Object}}) {
		if t.Resource.Type != q.Resource.Type || seen[t.Resource.ID] {
			continue
		}
		q.Resource, seen[t.Resource.ID] = t.Resource, true
		want, err := a.oracle.Check(q)
		missed := !covered[q.Resource.ID] && want.Answer != reference.No
		if extra := exact && covered[q.Resource.ID] && want.Answer != reference.Yes; missed || extra {
			return false, fmt.Errorf("%v is %v, but covered is %v and exact is %v", q, want, covered[q.Resource.ID], exact)
		}
		if err == nil {
			ids, byAnswer[want.Answer] = append(ids, q.Resource.ID), append(byAnswer[want.Answer], q.Resource.ID)
		}
	}
	allowed, conditional := byAnswer[reference.Yes], byAnswer[reference.Conditional]
	filtered, err := service.Filter(ctx, &lists.FilterRequest{Consistency: at, ResourceObjectType: q.Resource.Type, Permission: q.Permission, Subject: subject, Context: arguments, Ids: ids})
	switch {
	case err != nil:
		return false, err
	case !slices.Equal(filtered.Ids, allowed) || !slices.Equal(filtered.ConditionalIds, conditional):
		return false, fmt.Errorf("the filter gives %v; want %v", filtered, byAnswer)
	case len(ids) < len(seen): // A check that fails may fail the count.
		return exact, nil
	}
	count, err := service.Count(ctx, &lists.CountRequest{Consistency: at, ResourceObjectType: q.Resource.Type, Permission: q.Permission, Subject: subject, Context: arguments, OptionalLimit: 100_000})
	if got := [2]int{int(count.GetCount()), int(count.GetConditionalCount())}; err == nil && got != [2]int{len(allowed), len(conditional)} {
		return false, fmt.Errorf("the count is %v; want %d and %d", count, len(allowed), len(conditional))
	}
	return exact, err
}

// play writes a case, and returns an application at each of its steps.
func play(p *testcluster.Process, c *randomcase.Case) (steps []application, written []tuple.Update) {
	client, history, now := p.Client(), c.History(), tuple.TimeOf(time.Now())
	for i, step := range c.Steps {
		a := application{oracle: history.At(tuple.Revision(i+1), now), rows: history.Tuples(tuple.Revision(i+1), 0)}
		if step.Schema != nil {
			a.at = p.MustStoreSchema(step.Schema.Text)
		}
		for updates := range slices.Chunk(step.Updates, 1000) {
			a.at = client.MustWrite(updates)
		}
		steps, written = append(steps, a), append(written, step.Updates...)
	}
	return steps, written
}

// Each case is listed at old snapshots, after later writes have changed and then removed it.
func TestCoversFiltersAndCountsAgreeWithTheReference(t *testing.T) {
	shapes := map[string]testcluster.Options{"one node": {}, "no skeleton": withThresholds(check.Thresholds{SkeletonBytes: 1})}
	onEachShape(t, shapes, func(t *testing.T, cluster *testcluster.Cluster) {
		clients, random := newPager(cluster, 0).clients, rand.New(rand.NewPCG(*firstSeed, 0))
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			c := randomcase.Generate(seed, randomcase.Options{Now: tuple.TimeOf(time.Now()), NoConditions: seed%2 == 0, Steps: 3})
			steps, written := play(cluster.Nodes[0], c)
			removeAll(clients[0], written)
			for i, q := range c.Queries[:20] {
				step := 1 + i%(len(steps)-1)
				var through []string
				for _, r := range steps[step].oracle.Schema.Definition(q.Resource.Type).Relations {
					if r.Expr == nil && random.IntN(2) == 0 {
						through = append(through, r.Name)
					}
				}
				if _, err := steps[step].verify(t.Context(), clients[i%len(clients)], q, through); err != nil {
					t.Fatalf("%v through %v: %v\n%s", q, through, err, c.Describe(step+1))
				}
			}
		}
	})
}

// Ana's walk is wide enough to sweep the folders. Bo's is not, and its long ids fill several pages of one read.
func TestWideCoversAreExactAfterEditsAndWhileANodeIsDown(t *testing.T) {
	const folders = 1500
	name := func(i int) string { return fmt.Sprintf("folder:%0500d", i) }
	rows := []string{name(0) + "#viewer@user:ana", name(1) + "#viewer@user:bo", name(2) + "#viewer@user:bo", "doc:7#banned@user:ana"}
	for i := 1; i < folders; i++ {
		rows = append(rows, name(i)+"#parent@"+name(i/300), fmt.Sprintf("doc:%d#parent@%s", i, name(i)), fmt.Sprintf("%s#viewer@user:%d", name(i%9), i))
	}
	edits := slices.Concat(testcluster.Delete(name(900)+"#parent@"+name(3)),
		testcluster.Touch(name(4)+"#banned@user:ana", name(301)+"#parent@"+name(1)+"[expiration:1990-01-01T00:00:00Z]"))
	c := &randomcase.Case{Steps: []randomcase.Step{{Schema: must(schema.Compile(`use expiration
		definition user {}
		definition folder {
			relation parent: folder | folder with expiration
			relation viewer: user
			relation banned: user
			permission view = (viewer + parent->view) - banned
		}
		definition doc {
			relation parent: folder
			relation banned: user
			permission view = parent->view - banned
		}`))}, {Updates: testcluster.Touch(rows...)}, {Updates: edits}}}
	simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		steps, _ := play(cluster.Nodes[0], c)
		clients := newPager(cluster, 0).clients
		for i, user := range []string{"ana", "bo", "bo", "ana", "bo", "ana"} {
			if i == 2 {
				cluster.Nodes[3].Crash()
			}
			k := tuple.MustParse("doc:any#view@user:" + user)
			exact, err := steps[min(1+i/2, 2)].verify(t.Context(), clients[i/2], reference.Query{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject}, []string{"parent"})
			if err != nil || !exact {
				t.Fatalf("cover %d: exact is %v: %.500v", i, exact, err)
			}
		}
	})
}
