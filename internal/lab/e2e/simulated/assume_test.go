package simulated

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/assumed"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// withAssumingKey gives each shape a key named sso.
func withAssumingKey(t *testing.T, shapes map[string]testcluster.Options) map[string]testcluster.Options {
	path := filepath.Join(t.TempDir(), "keys")
	must(0, os.WriteFile(path, []byte("sso read-only,assume sso\n"), 0o600))
	for name, o := range shapes {
		configure := o.Configure
		o.Configure = func(c *node.Config) {
			if c.Keys = must(auth.NewKeyring(testcluster.Key, path)); configure != nil {
				configure(c)
			}
		}
		shapes[name] = o
	}
	return shapes
}

// assumable returns the relationships of a case that could be written plainly at its end, by kind.
// It has the case end by deleting half of them. Some of the others are stored with a condition or an expiry.
func assumable(c *randomcase.Case, random *rand.Rand) (byKind [][]tuple.Key) {
	h, last := c.History(), tuple.Revision(len(c.Steps))
	kinds, deletions := map[string][]tuple.Key{}, randomcase.Step{}
	rows := h.Tuples(last, 0)
	slices.SortFunc(rows, func(a, b tuple.Tuple) int { return slices.Compare([]byte(a.String()), []byte(b.String())) })
	for _, t := range rows {
		if h.At(last, 0).Schema.CheckUpdate(tuple.Update{Tuple: tuple.Tuple{Key: t.Key}}) != nil {
			continue
		}
		kind := fmt.Sprintln(t.Resource.Type, t.Relation, t.Subject.Type, t.Subject.Relation, t.Subject.ID == tuple.Wildcard)
		if kinds[kind] = append(kinds[kind], t.Key); len(deletions.Updates) == 0 || random.IntN(2) == 0 {
			deletions.Updates = append(deletions.Updates, tuple.Update{Tuple: tuple.Tuple{Key: t.Key}, Delete: true})
		}
	}
	c.Steps = append(c.Steps, deletions)
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		byKind = append(byKind, kinds[kind])
	}
	return byKind
}

// assuming returns a context with some relationships, and the application as it would be if they were written after its case.
func (a application) assuming(ctx context.Context, c *randomcase.Case, keys []tuple.Key) (context.Context, application) {
	h, next := c.History(), tuple.Revision(len(c.Steps)+1)
	for _, k := range keys {
		h.Apply(next, []tuple.Update{{Tuple: tuple.Tuple{Key: k}}})
		// The application knows both objects, but has no copy of the relationship.
		a.rows = append(slices.Clip(a.rows), tuple.Tuple{Key: tuple.Key{Resource: k.Resource, Subject: k.Subject}})
	}
	a.oracle = h.At(next, a.oracle.Now)
	return metadata.AppendToOutgoingContext(ctx, wire.AssumeHeader, wire.FormatAssumed(keys)), a
}

func (a application) verifyChecks(ctx context.Context, t *testing.T, c *testcluster.Client, queries []reference.Query) error {
	request := &v1.CheckBulkPermissionsRequest{Consistency: wire.AtLeast(a.at)}
	for _, q := range queries {
		request.Items = append(request.Items, bulkItem(t, q))
	}
	reply, err := c.CheckBulkPermissions(ctx, request)
	for i, pair := range reply.GetPairs() {
		want, wantErr := a.oracle.Check(queries[i])
		if got := testcluster.ResultOf(pair.GetItem()); got.Answer != want.Answer || status.FromProto(pair.GetError()).Code() != status.Code(wantErr) {
			return fmt.Errorf("%v is %v, %v; the reference says %v, %v", queries[i], got, pair.GetError(), want, status.Code(wantErr))
		}
	}
	return err
}

func (a application) verifyLists(ctx context.Context, clients []*testcluster.Client, q reference.Query, random *rand.Rand) error {
	var through []string
	for _, r := range a.oracle.Schema.Definition(q.Resource.Type).Relations {
		if r.Expr == nil && random.IntN(2) == 0 {
			through = append(through, r.Name)
		}
	}
	if _, err := a.verify(ctx, clients[0], q, through); err != nil {
		return fmt.Errorf("through %v: %w", through, err)
	}
	return pager{clients, wire.Exactly(a.at), uint32(random.IntN(3))}.verify(ctx, a.oracle, a.rows, q)
}

// officeCase has a type that no other leads to, which few random cases do.
func officeCase(random *rand.Rand) *randomcase.Case {
	c := &randomcase.Case{Steps: []randomcase.Step{{Schema: must(schema.Compile(`definition user {}
		definition group { relation member: user | group#member }
		definition folder {
			relation parent: folder
			relation viewer: user | group#member
			permission view = viewer + parent->view
		}
		definition doc {
			relation parent: folder
			relation viewer: user | group#member
			relation banned: user | group#member
			permission view = (parent->view + viewer) - banned
		}`))}}}
	var rows []string
	for _, form := range []string{
		"group:%d#member@user:%d", "group:%d#member@group:%d#member", "folder:%d#parent@folder:%d", "folder:%d#viewer@user:%d", "folder:%d#viewer@group:%d#member",
		"doc:%d#parent@folder:%d", "doc:%d#viewer@user:%d", "doc:%d#viewer@group:%d#member", "doc:%d#banned@user:%d", "doc:%d#banned@group:%d#member",
	} {
		for range 6 {
			rows = append(rows, fmt.Sprintf(form, random.IntN(8), random.IntN(8)))
		}
	}
	for i := range 64 {
		k := tuple.MustParse(fmt.Sprintf("doc:%d#view@user:%d", i/8, i%8))
		c.Queries = append(c.Queries, reference.Query{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject})
	}
	c.Steps = append(c.Steps, randomcase.Step{Updates: distinct(testcluster.Touch(rows...))})
	return c
}

// Each kind is also assumed alone, since one kind that bars searches hides how the others enter them. The last request
// assumes nothing, and so shows anything that those before it have left behind.
func TestAssumedRelationshipsCountAsStoredForTheirRequestAlone(t *testing.T) {
	onEachShape(t, withAssumingKey(t, shapes()), func(t *testing.T, cluster *testcluster.Cluster) {
		var clients []*testcluster.Client
		for _, p := range cluster.Nodes {
			clients = append(clients, testcluster.Connect(t, p.API, "sso", grpc.WithContextDialer(p.Dial)))
		}
		first := *firstSeed + uint64(len(t.Name())) // Shapes differ in their cases.
		for seed := first; seed <= first+*seedCount/4; seed++ {
			random := rand.New(rand.NewPCG(seed, 0))
			c := randomcase.Generate(seed, randomcase.Options{Now: tuple.TimeOf(time.Now()), NoConditions: seed%2 == 0, Steps: 1})
			if seed == first {
				c = officeCase(random)
			}
			byKind := assumable(c, random)
			steps, written := play(cluster.Nodes[0], c)
			awaitWarm(cluster)
			for i, keys := range append(byKind, slices.Concat(byKind...), nil) {
				ctx, a := steps[len(steps)-1].assuming(t.Context(), c, keys)
				err := a.verifyChecks(ctx, t, clients[i%len(clients)], c.Queries)
				if err == nil {
					err = a.verifyLists(ctx, clients, c.Queries[random.IntN(len(c.Queries))], random)
				}
				if err != nil {
					t.Fatalf("seed %d, assuming %v: %v\n%s", seed, keys, err, c.Describe(len(c.Steps)))
				}
			}
			removeAll(cluster.Nodes[0].Client(), written)
		}
	})
}

func TestAHomeSearchesWithAssumedMemberships(t *testing.T) {
	inTangle(t, func(m tangled) {
		at, asker := m.cut(testcluster.Touch), m.asker.Node
		var keys []tuple.Key
		var requests []check.Request
		for lattice := range lattices {
			k := tuple.MustParse(latticeGroup(lattice, latticeLevels-1, 0) + "#member@user:guest").Key
			if lattice%2 == 0 {
				keys = append(keys, k)
			}
			requests = append(requests, check.Request{Resource: must(tuple.ParseSubject(latticeGroup(lattice, 0, 0))).Object, Permission: "within", Subject: k.Subject})
		}
		for _, keys := range [][]tuple.Key{keys, nil} {
			for lattice, got := range must(assumed.New(asker.Replica, asker.Engine, keys).CheckAll(m.Context(), at, requests)) {
				if want := keys != nil && lattice%2 == 0; got.Err != nil || (got.Answer == check.Yes) != want {
					m.Fatalf("with %d memberships, lattice %d gives %+v", len(keys), lattice, got)
				}
			}
			if answered, _ := m.searches(); answered == 0 {
				m.Fatal("no home was asked")
			}
		}
	})
}
