package simulated

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

const misspeltBans = `definition user {}
definition folder {
	relation parent: folder
	relation viewer: user
	relation banned: user
	permission barred = parent.all(baned)
	permission view = (viewer + parent->view) - barred
}
definition doc {
	relation parent: folder
	relation owner: user
	relation viewer: user
	relation shared: folder#view
	permission view = owner + (viewer - parent->baned)
	permission inherited = parent->view
	permission unseen = viewer - view
}`

func isDeadBanRefusal(err error) bool {
	return status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), "baned")
}

func TestAStoredDeadArrowAllowsNobodyWhomItWasMeantToBan(t *testing.T) {
	withDeadArrow(t, func(t *testing.T, c *testcluster.Client) {
		for check, want := range map[string]string{
			"doc:plan#view@user:ana": "refused", "doc:plan#inherited@user:ana": "refused", "doc:plan#shared@user:ana": "refused",
			"folder:sub#view@user:ana": "refused", "doc:plan#view@user:olga": "yes", "doc:loose#view@user:ana": "yes",
			"folder:top#view@user:ana": "yes", "doc:plan#viewer@user:ana": "yes", "doc:plan#view@user:eve": "no",
			"folder:sub#barred@user:ana": "no", "doc:plan#unseen@user:ana": "no",
		} {
			k := tuple.MustParse(check)
			reply, err := c.CheckPermission(t.Context(), &v1.CheckPermissionRequest{
				Consistency: wire.Latest(), Resource: wire.Object(k.Resource), Permission: k.Relation, Subject: wire.Subject(k.Subject),
			})
			isAllowed := reply.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION
			if !map[string]bool{"refused": isDeadBanRefusal(err), "yes": isAllowed, "no": err == nil && !isAllowed}[want] {
				t.Errorf("%s gave %v and %v; want %s", check, reply, err, want)
			}
		}
	})
}

func TestAStoredDeadArrowIsNotLookedUpPast(t *testing.T) {
	withDeadArrow(t, func(t *testing.T, c *testcluster.Client) {
		k := tuple.MustParse("doc:plan#view@user:ana")
		resources := must(c.LookupResources(t.Context(), &v1.LookupResourcesRequest{
			Consistency: wire.Latest(), ResourceObjectType: "doc", Permission: "inherited", Subject: wire.Subject(k.Subject),
		}))
		if found, err := resources.Recv(); !isDeadBanRefusal(err) {
			t.Errorf("the lookup of resources gave %v and %v", found, err)
		}
		subjects := must(c.LookupSubjects(t.Context(), &v1.LookupSubjectsRequest{
			Consistency: wire.Latest(), Resource: wire.Object(k.Resource), Permission: "view", SubjectObjectType: "user",
		}))
		if found, err := subjects.Recv(); !isDeadBanRefusal(err) {
			t.Errorf("the lookup of subjects gave %v and %v", found, err)
		}
	})
}

func TestAStoredDeadArrowCanBeCorrected(t *testing.T) {
	withDeadArrow(t, func(t *testing.T, c *testcluster.Client) {
		c.MustWriteSchema(strings.ReplaceAll(misspeltBans, "baned", "banned"))
		if c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
			t.Error("the corrected arrow excluded nobody")
		}
	})
}

// respelt gives each dead ban some target that a type on its left has.
func respelt(s *schema.Schema, r *rand.Rand) *schema.Schema {
	return randomcase.MendDeadBans(s, func(d schema.DeadArrow) string {
		allowed, arrow := s.Member(schema.Member{Type: d.In.Type, Name: d.Arrow.Name}).Allowed, *d.Arrow
		targets := s.Definition(allowed[r.IntN(len(allowed))].Type).Relations
		arrow.Target = targets[r.IntN(len(targets))].Name
		return arrow.String()
	})
}

func TestNoCheckAllowsThatAnySpellingOfItsDeadBansWouldDeny(t *testing.T) {
	for name, configure := range map[string]func(*node.Config){"a skeleton": func(*node.Config) {}, "halos": withHalos} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Nodes: 2, Cells: 1, Configure: configure}, func(t *testing.T, cluster *testcluster.Cluster) {
				refused, spared := 0, 0
				for seed := range uint64(1500) {
					r, s := compareDeadBans(t, cluster.Nodes[0], seed)
					refused, spared = refused+r, spared+s
				}
				if refused < 20 || spared < 10 {
					t.Errorf("%d checks were refused, of which %d would have allowed wrongly", refused, spared)
				}
			})
		})
	}
}

// compareDeadBans counts the checks that are refused, and those of them that some spelling denies.
func compareDeadBans(t *testing.T, p *testcluster.Process, seed uint64) (refused, spared int) {
	generated, r := randomcase.Generate(seed, randomcase.Options{DeadBans: true, NoConditions: true}), rand.New(rand.NewPCG(seed, 4))
	stored, rows, c := generated.Steps[0].Schema, generated.Steps[1].Updates, p.Client()
	if stored.CheckArrows() == nil {
		return 0, 0
	}
	p.MustStoreSchema(stored.Text)
	at := wire.Exactly(c.MustWrite(rows))
	var spellings []reference.Evaluator
	for _, s := range []*schema.Schema{stored, respelt(stored, r), respelt(stored, r), respelt(stored, r), respelt(stored, r)} {
		h := reference.New()
		h.SetSchema(1, s)
		h.Apply(1, rows)
		spellings = append(spellings, h.At(1, 0))
	}
	for _, q := range generated.Queries {
		want, wantErr := spellings[0].Check(q)
		mayDeny := slices.ContainsFunc(spellings, func(e reference.Evaluator) bool {
			result, err := e.Check(q)
			return err == nil && result.Answer == reference.No
		})
		switch got, _, err := c.Check(t.Context(), at, q); {
		case err != nil && strings.Contains(err.Error(), "whose target no type"):
			if refused++; mayDeny && want.Answer == reference.Yes {
				spared++
			}
		case (err != nil) != (wantErr != nil), got.Answer != want.Answer, got.Answer == reference.Yes && mayDeny:
			t.Errorf("seed %d: %v is %v, %v; the reference says %v, %v, and some spelling denies: %t", seed, q, got, err, want, wantErr, mayDeny)
		}
	}
	for i := range rows {
		rows[i] = tuple.Update{Tuple: tuple.Tuple{Key: rows[i].Key}, Delete: true}
	}
	c.MustWrite(rows)
	return refused, spared
}

func withDeadArrow(t *testing.T, test func(t *testing.T, c *testcluster.Client)) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].MustStoreSchema(misspeltBans)
		c := cluster.Nodes[0].Client()
		c.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana", "doc:plan#owner@user:olga", "doc:loose#viewer@user:ana", "doc:plan#parent@folder:sub",
			"doc:plan#shared@folder:sub#view", "folder:sub#banned@user:ana", "folder:sub#parent@folder:top", "folder:top#viewer@user:ana"))
		test(t, c)
	})
}
