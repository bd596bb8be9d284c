package simulated

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/trail"
)

func TestAnUndoWithTooManyReplacementsToNameSeesADeletionThatFindsNothing(t *testing.T) {
	const menu = "doc:menu#viewer@user:ana"
	var passing []string
	for i := range 1100 {
		passing = append(passing, fmt.Sprintf("doc:plan#viewer@user:%s%d", strings.Repeat("x", 1000), i))
	}
	withFolders(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		outcomes := map[codes.Code]int{}
		for delay := time.Duration(0); delay < 2*time.Second && outcomes[codes.OK] == 0; delay += 40 * time.Millisecond {
			c.MustWrite(testcluster.Touch(sharedPlan))
			period := trail.Request{First: c.MustWrite(testcluster.Delete(sharedPlan)).GetToken(), Apply: true}
			for some := range slices.Chunk(append(passing, menu), 1000) {
				c.MustWrite(testcluster.Touch(some...))
				period.Last = c.MustWrite(testcluster.Delete(some...)).GetToken()
			}
			var rival string
			var racing sync.WaitGroup
			racing.Go(func() {
				time.Sleep(delay)
				rival = deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: "menu"}, 0)
			})
			_, err := callTrail(t, cluster.Nodes[2].Client(), trail.UndoMethod, period)
			racing.Wait()
			outcomes[status.Code(err)]++
			now := c.MustWrite(testcluster.Delete("doc:none#viewer@user:none")).GetToken()
			if fromRival, _ := callTrail(t, c, trail.ListMethod, trail.Request{First: rival, Last: now}); slices.Contains(fromRival, "default write +"+sharedPlan) {
				t.Fatalf("with a rival after %s, the undo committed later", delay)
			}
		}
		if outcomes[codes.OK] == 0 || outcomes[codes.FailedPrecondition] == 0 {
			t.Errorf("the outcomes were %v", outcomes)
		}
	})
}
