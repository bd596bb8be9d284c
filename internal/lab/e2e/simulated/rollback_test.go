package simulated

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// copyDisks returns a function that stops the processes, and starts them again from their disks as they are now.
func copyDisks(processes []*testcluster.Process) (putBack func()) {
	var copies []*vfs.MemFS
	for _, p := range processes {
		copies = append(copies, p.CopyDisk())
	}
	return func() {
		for _, p := range processes {
			p.Stop()
		}
		for i, p := range processes {
			p.Disk = copies[i]
			p.Start()
		}
	}
}

func TestATokenFromALostHistoryIsRefused(t *testing.T) {
	for _, regions := range []int{1, 3} {
		t.Run(fmt.Sprint(regions, " regions"), func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: regions}, func(t *testing.T, cluster *testcluster.Cluster) {
				c := cluster.Nodes[0].Client()
				c.MustWriteSchema(testcluster.LedgerSchema)
				var kept, lost []*v1.ZedToken
				for round := range 3 {
					kept = append(kept, c.MustWrite(testcluster.Touch(sharedPlan)))
					time.Sleep(3 * time.Second)
					putBack := copyDisks(cluster.Processes())
					time.Sleep(10 * time.Second)
					lost = append(lost, c.MustWrite(testcluster.Delete(sharedPlan)))
					putBack()
					cluster.AwaitServing()
					c = cluster.Nodes[0].Client()
					expectRefused(t, c, lost)
					for i := range 40 {
						c.MustWrite(testcluster.Touch(fmt.Sprintf("doc:%d#viewer@user:%d", round, i)))
					}
					expectRefused(t, c, lost)
					for _, token := range kept {
						if !c.MustAllow(wire.AtLeast(token), sharedPlan) || !c.MustAllow(wire.Exactly(token), sharedPlan) {
							t.Errorf("round %d: the token of a write that was kept denies", round)
						}
					}
				}
			})
		})
	}
}

func expectRefused(t *testing.T, c *testcluster.Client, lost []*v1.ZedToken) {
	t.Helper()
	shared := tuple.MustParse(sharedPlan)
	q := reference.Query{Resource: shared.Resource, Permission: shared.Relation, Subject: shared.Subject}
	for _, token := range lost {
		_, _, fresh := c.Check(t.Context(), wire.AtLeast(token), q)
		_, _, exact := c.Check(t.Context(), wire.Exactly(token), q)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		changes, watch := v1.NewWatchServiceClient(c.Conn).Watch(ctx, &v1.WatchRequest{OptionalStartCursor: token})
		if watch == nil {
			_, watch = changes.Recv()
		}
		cancel()
		for _, err := range []error{fresh, exact, watch} {
			if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "writes that were lost") {
				t.Fatalf("the token of a lost revocation gave %v", err)
			}
		}
	}
}

func TestANodeThatRunsOnWhileTheVotersArePutBackStops(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		ahead := cluster.Nodes[0]
		ahead.Client().MustWriteSchema(testcluster.LedgerSchema)
		putBack := copyDisks(cluster.Voters)
		time.Sleep(10 * time.Second)
		ahead.Client().MustWrite(testcluster.Touch(sharedPlan))
		putBack()
		time.Sleep(20 * time.Second)
		if err := ahead.Node.Err(); err == nil || !strings.Contains(err.Error(), "the log has lost") {
			t.Errorf("the node that holds a lost write ended with %v", err)
		}
	})
}

func TestOnlyAColdStartBeginsAnEpoch(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		n := cluster.Nodes[0]
		n.Client().MustWriteSchema(testcluster.LedgerSchema)
		for _, v := range cluster.Voters {
			v.Stop()
			time.Sleep(5 * time.Second)
			v.Start()
			time.Sleep(15 * time.Second)
		}
		if epochs := n.Node.Replica.Head().Epochs; epochs != "" {
			t.Errorf("a rolling restart began epochs %x", epochs)
		}
		copyDisks(cluster.Voters)()
		written := n.Client().MustWrite(testcluster.Touch(sharedPlan))
		if n.Node.Replica.Head().Epochs == "" || !cluster.Nodes[2].Client().MustAllow(wire.AtLeast(written), sharedPlan) {
			t.Error("after a cold start of the voters alone, the nodes should go on in a new epoch")
		}
	})
}
