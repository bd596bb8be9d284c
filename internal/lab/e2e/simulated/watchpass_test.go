package simulated

import (
	"fmt"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/server/node"
)

// A slow link stands for the cost of a pass.
func TestAWatchThatIsBehindSharesOnePassAmongImports(t *testing.T) {
	for _, betweenRows := range []int{0, 100, 1000} {
		options := testcluster.Options{Nodes: 2, Cells: 1, Configure: func(c *node.Config) { c.MergeRows = 1 }}
		t.Run(fmt.Sprint(betweenRows), func(t *testing.T) {
			simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
				c := cluster.Nodes[0].Client()
				start := c.MustWriteSchema(importsSchema)
				var commits []committed
				for i := range 30 {
					row := fmt.Sprintf("doc:%d#viewer@user:ana", i)
					commits = append(commits, committed{overwriteWith(t, c, stagePart(t, c, row)), testcluster.Touch(row)})
					c.MustWrite(testcluster.Touch(numbered("tag:%01000d#owner@user:7", betweenRows)...))
				}
				time.Sleep(time.Minute)
				cluster.Network.Delay(cluster.Nodes[0].Name, cluster.Nodes[1].Name, time.Second/2)
				began, request := time.Now(), &v1.WatchRequest{OptionalStartCursor: start, OptionalObjectTypes: []string{"doc"}}
				watchThrough(t, cluster.Nodes[0], request, func(k tuple.Key) bool { return k.Resource.Type == "doc" }, commits)
				t.Logf("with %d KB of writes between imports, 30 took %v", betweenRows, time.Since(began))
			})
		})
	}
}
