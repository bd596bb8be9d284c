package check_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

const undecidedFolders = `caveat open(door bool) { door }
	definition user {}
	definition folder {
		relation parent: folder
		relation second: folder
		relation viewer: user | user with open
		permission view = viewer + parent->view
		permission every = viewer + parent.all(every)
		permission odd = viewer - parent->odd
		permission unless = (viewer + parent->unless) - second->unless
		permission mixed = (every + odd) - second->unless
	}`

var anaSubject = wire.Subject(tuple.Subject{Object: tuple.Object{Type: "user", ID: "ana"}})

func coveredFolders(t *testing.T, c *testcluster.Client, permission string) (ids []string, exact bool) {
	stream := must.Get(listing.NewListServiceClient(c.Conn).Cover(t.Context(), &listing.CoverRequest{
		Consistency: wire.Latest(), ResourceObjectType: "folder", Permission: permission, Subject: anaSubject,
	}))
	for {
		part := must.Get(stream.Recv())
		if ids = append(ids, part.Ids...); part.Last {
			return ids, part.Exact
		}
	}
}

func TestTheChecksOfACoverEndAtTheFoldersThatItHasChecked(t *testing.T) {
	const length = 400
	chain, cycle := []string{}, []string{}
	for i := range length {
		chain = append(chain, fmt.Sprintf("folder:%03d#parent@folder:%03d", i+1, i))
		cycle = append(cycle, fmt.Sprintf("folder:%03d#parent@folder:%03d", i, (i+1)%length), fmt.Sprintf("folder:%03d#viewer@user:ana", i))
	}
	for permission, rows := range map[string][]string{
		"view":  append(slices.Clone(chain[1:]), "folder:001#viewer@user:ana[open]"),
		"every": append(slices.Clone(chain[1:]), "folder:001#viewer@user:ana"),
		"odd":   cycle,
	} {
		t.Run(permission, func(t *testing.T) {
			testcluster.Simulate(t, walkingAlone(), func(t *testing.T, cluster *testcluster.Cluster) {
				c, engine := cluster.Nodes[0].Client(), cluster.Nodes[0].Node.Engine
				c.MustWriteSchema(undecidedFolders)
				c.MustWrite(testcluster.Touch(rows...))
				ids, exact := coveredFolders(t, c, permission)
				if len(ids) != length || exact != (permission == "every") || engine.LongSteps() > 200*length {
					t.Errorf("it has %d folders after %d steps, and is exact: %v", len(ids), engine.LongSteps(), exact)
				}
			})
		})
	}
}

func walkingAlone() testcluster.Options {
	options := walking()
	options.Nodes = 1
	return options
}

func TestCoversThatEndAtEarlierOutcomesAgreeWithWholeChecks(t *testing.T) {
	const length = 120
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, rows := rand.New(rand.NewPCG(seed, 3)), []string{"folder:0#viewer@user:ana"}
			for i := 1; i < length; i++ {
				rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:%d", i, i-1))
				other := (i + random.IntN(length-1)) % length
				more := []string{"viewer@user:ana", "viewer@user:ana[open]", fmt.Sprint("second@folder:", other), fmt.Sprint("parent@folder:", other)}
				if n := random.IntN(len(more) << (seed % 5)); n < len(more) {
					rows = append(rows, fmt.Sprintf("folder:%d#%s", i, more[n]))
				}
			}
			testcluster.Simulate(t, []testcluster.Options{walkingAlone(), {}}[seed%2], func(t *testing.T, cluster *testcluster.Cluster) {
				c := cluster.Nodes[0].Client()
				c.MustWriteSchema(undecidedFolders)
				at := wire.AtLeast(c.MustWrite(testcluster.Touch(rows...)))
				for _, permission := range []string{"view", "every", "odd", "unless", "mixed"} {
					ids, exact := coveredFolders(t, c, permission)
					undecided := 0
					for i := range length {
						folder := &v1.ObjectReference{ObjectType: "folder", ObjectId: fmt.Sprint(i)}
						reply, err := c.CheckPermission(t.Context(), &v1.CheckPermissionRequest{Consistency: at, Resource: folder, Permission: permission, Subject: anaSubject})
						if status.Code(err) == codes.FailedPrecondition || reply.GetPartialCaveatInfo() != nil {
							undecided++
						}
						if denied := reply.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION; denied == slices.Contains(ids, folder.ObjectId) {
							t.Errorf("the cover of %s differs from the check of folder %d: %v, %v", permission, i, reply, err)
						}
					}
					if exact != (undecided == 0) {
						t.Errorf("%d checks of %s are undecided, and its cover is exact: %v", undecided, permission, exact)
					}
				}
			})
		})
	}
}

func TestASearchEndsAtTheFoldersThatACoverHasChecked(t *testing.T) {
	const length = 999
	rows, options := []string{"folder:0#viewer@user:ana[open]"}, walkingAlone()
	for i := range length {
		rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:%d", i+1, i))
	}
	options.Configure = func(c *node.Config) { c.Thresholds.QuickSteps = 16 }
	knownbug.Expect(t, "conditional-chain-lookup-squares", "steps for each folder", func(t *testing.T) {
		testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
			c, engine := cluster.Nodes[0].Client(), cluster.Nodes[0].Node.Engine
			c.MustWriteSchema(undecidedFolders)
			c.MustWrite(testcluster.Touch(rows...))
			time.Sleep(10 * time.Second)
			if coveredFolders(t, c, "view"); engine.LongSteps() > 50*length {
				t.Errorf("it took %d steps for each folder", engine.LongSteps()/length)
			}
		})
	})
}
