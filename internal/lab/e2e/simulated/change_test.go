package simulated

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

const guardedSchema = `use expiration
	definition user {}
	definition group { relation member: user | user with expiration | group#member }
	definition folder { relation editor: group#member }
	definition doc {
		relation parent: folder
		relation owner: user
		relation banned: user | group#member
		permission share = parent->editor - banned
	}`

func replacing(row string) []*changing.Replacement {
	k := tuple.MustParse(row)
	return []*changing.Replacement{{Resource: wire.Object(k.Resource), Relation: k.Relation, Subjects: []*changing.NewSubject{{Object: wire.Object(k.Subject.Object)}}}}
}

func deleting(object string) []*v1.ObjectReference {
	return []*v1.ObjectReference{wire.Object(must(tuple.ParseSubject(object)).Object)}
}

func changeBy(ctx context.Context, c *testcluster.Client, request *changing.ChangeRequest) (*v1.ZedToken, error) {
	reply, err := changing.NewChangeServiceClient(c.Conn).Change(ctx, request)
	return reply.GetWrittenAt(), err
}

func rowsAt(t *testing.T, c *testcluster.Client, token *v1.ZedToken) (rows []tuple.Update) {
	stream := must(c.ExportBulkRelationships(t.Context(), &v1.ExportBulkRelationshipsRequest{Consistency: wire.Exactly(token)}))
	for {
		page, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return rows
		}
		for _, r := range must(page, err).Relationships {
			rows = append(rows, tuple.Update{Tuple: must(wire.TupleOf(r))})
		}
	}
}

// revokeAndRestore takes Ana's permission away in one of the ways that the schema has, and gives it back.
func revokeAndRestore(ctx context.Context, c *testcluster.Client, way int) {
	const member, nested, parent = "group:eng#member@user:ana", "group:staff#member@group:eng#member", "doc:plan#parent@folder:team"
	expiring := member + "[expiration:" + time.Now().Add(400*time.Millisecond).Format(time.RFC3339Nano) + "]"
	ways := [][2][]tuple.Update{{testcluster.Touch(expiring), testcluster.Touch(member)}}
	for _, row := range []string{member, nested, parent} {
		ways = append(ways, [2][]tuple.Update{testcluster.Delete(row), testcluster.Touch(row)})
	}
	for _, row := range []string{"doc:plan#banned@user:ana", "doc:plan#banned@group:eng#member", "group:left#member@user:ana", "group:left#member@group:staff#member"} {
		ways = append(ways, [2][]tuple.Update{testcluster.Touch(row), testcluster.Delete(row)})
	}
	for _, updates := range ways[way%len(ways)] {
		for _, err := c.Write(ctx, updates); err != nil && ctx.Err() == nil; _, err = c.Write(ctx, updates) {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(500 * time.Millisecond)
	}
}

// Every region makes changes from its own stale snapshot, while one of them revokes, and voters crash.
func TestEachChangeIsTrueOfTheSnapshotThatItCommitsAt(t *testing.T) {
	noSkeleton := func(c *node.Config) { c.Thresholds.SkeletonBytes = 1 }
	shapes := map[string]testcluster.Options{"whole nodes": {Regions: 3, Delays: true}, "no skeleton": {Regions: 3, Nodes: 2, Delays: true, Configure: noSkeleton}}
	onEachShape(t, shapes, func(t *testing.T, cluster *testcluster.Cluster) {
		clients, mayShare := newPager(cluster, 0).clients, tuple.MustParse("doc:plan#share@user:ana")
		required := reference.Query{Resource: mayShare.Resource, Permission: mayShare.Relation, Subject: mayShare.Subject}
		clients[0].MustWriteSchema(guardedSchema)
		clients[0].MustWrite(testcluster.Touch("group:eng#member@user:ana", "group:staff#member@group:eng#member",
			"folder:team#editor@group:staff#member", "doc:plan#parent@folder:team", "doc:plan#banned@group:left#member"))
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()

		var mu sync.Mutex // guards committed and refused
		var running sync.WaitGroup
		committed, refused := map[*v1.ZedToken]*changing.ChangeRequest{}, 0
		for i := range 6 {
			running.Go(func() {
				for random := rand.New(rand.NewPCG(*firstSeed, uint64(i))); ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond) {
					request := []*changing.ChangeRequest{
						{Replace: replacing(fmt.Sprintf("doc:menu#owner@user:%d", random.IntN(4)))}, {DeleteObjects: deleting(fmt.Sprint("user:", random.IntN(4)))},
						{RequiredPermissions: []*v1.CheckBulkPermissionsRequestItem{bulkItem(t, required)}},
					}[min(random.IntN(8), 2)]
					token, err := changeBy(ctx, clients[i%len(clients)], request)
					mu.Lock()
					if err == nil {
						committed[token] = request
					} else if status.Code(err) == codes.FailedPrecondition {
						refused++
					}
					mu.Unlock()
				}
			})
		}
		for way := 0; ctx.Err() == nil; way++ {
			if revokeAndRestore(ctx, clients[way%len(clients)], way); way%6 == 5 {
				cluster.Voters[way/6%3].Crash()
				cluster.Voters[way/6%3].Start()
			}
		}
		running.Wait()
		cluster.AwaitServing()

		compiled := must(schema.Compile(guardedSchema))
		for token, request := range committed {
			h, rows := reference.New(), rowsAt(t, clients[0], token)
			h.SetSchema(1, compiled)
			h.Apply(1, rows)
			owners := slices.DeleteFunc(slices.Clone(rows), func(u tuple.Update) bool { return u.Relation != "owner" })
			holds := must(h.At(1, 0).Check(required)).Answer == reference.Yes
			if request.Replace != nil {
				holds = len(owners) == 1 && owners[0].Subject.ID == request.Replace[0].Subjects[0].Object.ObjectId
			} else if request.DeleteObjects != nil {
				holds = !slices.ContainsFunc(owners, func(u tuple.Update) bool { return u.Subject.ID == request.DeleteObjects[0].ObjectId })
			}
			if !holds {
				t.Fatalf("%v was committed with the relationships %v", request, rows)
			}
		}
		if len(committed) < 50 || refused < 50 {
			t.Errorf("only %d changes were committed, and %d refused", len(committed), refused)
		}
	})
}

func TestAChangeIsUndoneWholeAndIsADecisionAboutAllThatItCleared(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		for _, request := range []*changing.ChangeRequest{
			{Replace: replacing("doc:plan#viewer@user:bob")}, {DeleteObjects: deleting("user:ana")}, {DeleteObjects: slices.Concat(deleting("folder:public"), deleting("doc:plan"))},
		} {
			before := c.MustWrite(testcluster.Touch(sharedPlan, inPublic, "folder:public#viewer@user:bob"))
			changed := must(changeBy(t.Context(), c, request))
			must(callTrail(t, c, trail.UndoMethod, only(changed.GetToken())))
			if after := rowsAt(t, c, c.MustWrite(nil)); c.MustAllow(wire.Exactly(changed), anaViews) || !slices.Equal(after, rowsAt(t, c, before)) {
				t.Errorf("the undo of %v left %v", request, after)
			}

			mistake := c.MustWrite(testcluster.Delete(sharedPlan))
			must(changeBy(t.Context(), c, request))
			expectRefusal(t, c, only(mistake.GetToken()), sharedPlan)
		}
	})
}
