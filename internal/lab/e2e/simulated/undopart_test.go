package simulated

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const banSchema = `definition user {}
	definition group { relation member: user }
	definition folder {
		relation viewer: user
		relation outcast: user
	}
	definition doc {
		relation parent: folder
		relation viewer: user | group#member
		relation editor: user
		relation banned: user | user:* | group#member
		relation suspended: user
		permission barred = banned + parent->outcast
		permission view = (viewer + parent->viewer) - barred
		permission edit = editor - suspended
		permission publish = editor & parent.all(viewer)
	}`

func TestTheRoundsOfAPartialDeletionAreUndoneTogether(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		rows := []string{"doc:a#viewer@user:ana", "doc:b#viewer@user:ana", "doc:c#viewer@user:ana"}
		c.MustWrite(testcluster.Touch(rows...))
		var rounds []string
		for range rows {
			time.Sleep(4 * time.Minute)
			rounds = append(rounds, deleteBy(t, c, rowsOf("ana"), 1))
		}
		isBack := func(row string) bool { return c.MustAllow(wire.Latest(), row) }
		for _, part := range [][2]int{{0, 0}, {1, 1}, {2, 2}, {0, 1}, {1, 2}} {
			_, err := callTrail(t, c, trail.UndoMethod, trail.Request{First: rounds[part[0]], Last: rounds[part[1]], Apply: true})
			if status.Code(err) != codes.FailedPrecondition || slices.ContainsFunc(rows, isBack) {
				t.Fatalf("the undo of rounds %v gave %v", part, err)
			}
		}
		for _, request := range []trail.Request{{First: rounds[2], InParts: true}, {First: rounds[0]}} {
			request.Last, request.Apply = rounds[2], true
			if _, err := callTrail(t, c, trail.UndoMethod, request); err != nil || !slices.ContainsFunc(rows, isBack) {
				t.Errorf("%+v gave %v", request, err)
			}
		}
		if slices.ContainsFunc(rows, func(row string) bool { return !isBack(row) }) {
			t.Error("a row is not back")
		}
	})
}

func TestARoundOfOnlyNewRowsDoesNotHideTheRoundsBeforeIt(t *testing.T) {
	const ban, grant = "doc:plan#banned@user:ana", "doc:plan#viewer@user:ana"
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		plan := &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: "plan"}
		has := func(row string) bool { return c.MustAllow(wire.Latest(), row) }
		c.MustWrite(testcluster.Touch(ban, grant))
		deleteBy(t, c, plan, 1)
		c.MustWrite(testcluster.Touch("doc:plan#banned@user:bob"))
		request := trail.Request{First: deleteBy(t, c, plan, 1), Apply: true}
		if has(ban) || !has(grant) {
			t.Fatal("the rounds did not take the bans first")
		}
		request.Last = deleteBy(t, c, plan, 1)
		if _, err := callTrail(t, c, trail.UndoMethod, request); status.Code(err) != codes.FailedPrecondition || has("doc:plan#view@user:ana") {
			t.Errorf("the undo of the last two rounds gave %v", err)
		}
	})
}

// A scan by type asks both nodes, and a read of the document's rows only its owner. So simulated time counts the scans.
func TestTheUndoOfADeletionScansNothingForEachRound(t *testing.T) {
	const rounds, delay = 40, 10 * time.Millisecond
	withFolders(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		request := trail.Request{}
		for i := range rounds {
			c.MustWrite(testcluster.Touch(fmt.Sprint("doc:plan#viewer@user:", i)))
		}
		for range rounds {
			request.Last = deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc"}, 1)
			request.First = cmp.Or(request.First, request.Last)
		}
		cluster.Network.Delay(cluster.Nodes[0].Name, cluster.Nodes[1].Name, delay)
		quickest := time.Hour
		for _, p := range cluster.Nodes {
			began := time.Now()
			if lines, err := callTrail(t, p.Client(), trail.UndoMethod, request); err != nil || len(lines) != rounds {
				t.Fatalf("the preview gave %d rows and %v", len(lines), err)
			}
			quickest = min(quickest, time.Since(began))
		}
		if quickest > rounds/2*delay {
			t.Errorf("the document's owner made %d trips", quickest/delay)
		}
	})
}

func TestOneDocumentOrOneUserComesBackFromADeletion(t *testing.T) {
	const bobsBan, anasMenu = "doc:plan#banned@user:bob", "doc:menu#viewer@user:ana"
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		rows := []string{sharedPlan, inPublic, bobsBan, anasMenu, "doc:menu#banned@user:cy"}
		for _, limit := range []int{len(rows), 1} {
			remove := func() (request trail.Request) {
				c.MustWrite(testcluster.Touch(rows...))
				for range len(rows) / limit {
					if request.Last = deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc"}, uint32(limit)); request.First == "" {
						request.First, request.Apply = request.Last, true
					}
				}
				return request
			}
			document := remove()
			document.Object = "doc:plan"
			expectTrail(t, c, trail.UndoMethod, document, "undo +"+sharedPlan, "undo +"+inPublic, "undo +"+bobsBan)
			user := remove()
			user.Subject = "user:ana"
			expectTrail(t, c, trail.UndoMethod, user, "undo +"+sharedPlan, "undo +"+anasMenu)
		}
	})
}

func TestAnUndoBringsBackNoGrantWhoseBanWasLiftedSince(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(banSchema)
		c.MustWrite(testcluster.Touch("group:eng#member@user:ana"))
		for _, pair := range [][2]string{
			{"doc:plan#viewer@group:eng#member", "doc:plan#banned@user:ana"},
			{sharedPlan, "doc:plan#banned@group:eng#member"},
			{sharedPlan, "doc:plan#banned@user:*"},
		} {
			grant, ban := pair[0], pair[1]
			c.MustWrite(testcluster.Touch(grant, ban))
			mistake := c.MustWrite(testcluster.Delete(grant)).GetToken()
			c.MustWrite(testcluster.Delete(ban))
			expectRefusal(t, c, only(mistake), grant)
		}
	})
}

// The test knows nothing of the rule: it asks only who has access.
func TestAnUndoOfAPartOfAChangeGivesNoNewAccess(t *testing.T) {
	// Each set has rows that bear on one permission, so that few of them make up a case.
	cases := [][]string{
		{"doc:plan#editor@user:ana", "doc:plan#suspended@user:ana", "doc:menu#editor@user:ana"},
		{sharedPlan, "doc:plan#banned@user:*", "doc:plan#banned@user:bob"},
		{sharedPlan, "doc:plan#banned@group:eng#member", "group:eng#member@user:ana"},
		{"doc:plan#viewer@group:eng#member", "group:eng#member@user:ana", "doc:plan#banned@user:ana"},
		{sharedPlan, inPublic, "folder:public#outcast@user:ana"},
		{inPublic, "folder:public#viewer@user:ana", "doc:plan#banned@user:ana"},
		{"doc:plan#editor@user:ana", inPublic, "doc:plan#parent@folder:other", "folder:public#viewer@user:ana"},
	}
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, random := cluster.Nodes[0].Client(), rand.New(rand.NewPCG(1, 2))
		c.MustWriteSchema(banSchema)
		allowed := func() []string {
			return slices.DeleteFunc([]string{anaViews, "doc:plan#edit@user:ana", "doc:plan#publish@user:ana"}, func(check string) bool { return !c.MustAllow(wire.Latest(), check) })
		}
		outcomes := map[codes.Code]int{}
		for range 600 {
			rows := cases[random.IntN(len(cases))]
			c.MustWrite(testcluster.Delete(slices.Compact(slices.Sorted(slices.Values(slices.Concat(cases...))))...))
			var present []string
			var flips []tuple.Update
			for _, row := range rows {
				flip := testcluster.Touch(row)
				if random.IntN(4) > 0 {
					present, flip = append(present, row), testcluster.Delete(row)
				}
				if random.IntN(4) > 0 {
					flips = append(flips, flip...)
				}
			}
			c.MustWrite(testcluster.Touch(present...))
			before := allowed()

			var tokens []string
			if kind := random.IntN(4); kind > 1 {
				tokens = append(tokens, c.MustWrite(flips).GetToken())
			} else {
				filter := []*v1.RelationshipFilter{{ResourceType: "doc"}, {OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user"}}}[kind]
				limit := uint32(1 + random.IntN(3))
				for done := false; !done; {
					reply := must(c.DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{RelationshipFilter: filter, OptionalLimit: limit, OptionalAllowPartialDeletions: true}))
					tokens, done = append(tokens, reply.GetDeletedAt().GetToken()), reply.GetDeletionProgress() == v1.DeleteRelationshipsResponse_DELETION_PROGRESS_COMPLETE
				}
			}
			had := append(allowed(), before...)

			request, k := trail.Request{First: tokens[0], Last: tokens[len(tokens)-1], Apply: true}, tuple.MustParse(rows[random.IntN(len(rows))])
			switch random.IntN(4) {
			case 0:
				request = only(tokens[random.IntN(len(tokens))])
			case 1:
				request.Object = k.Resource.Type + ":" + k.Resource.ID
			case 2:
				request.Object = k.Resource.Type + "#" + k.Relation
			case 3:
				request.Subject = k.Subject.Type + ":" + k.Subject.ID
			}
			lines, err := callTrail(t, c, trail.UndoMethod, request)
			outcomes[status.Code(err)]++
			if now := allowed(); slices.ContainsFunc(now, func(check string) bool { return !slices.Contains(had, check) }) {
				t.Fatalf("from %q, %+v gave %q and %v, and allows %q", present, request, lines, err, now)
			}
		}
		if len(outcomes) != 2 || outcomes[codes.OK] == 0 || outcomes[codes.FailedPrecondition] == 0 {
			t.Errorf("the outcomes were %v", outcomes)
		}
	})
}
