package simulated

import (
	"fmt"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/server/node"
)

// The rows expire one after another, more often than an attempt can be made.
func TestADeletionCountsOnlyWhatHadNotExpiredAtItsOwnRevision(t *testing.T) {
	deleteAndRepeat(t, testcluster.Options{Regions: 3, Nodes: 2, Delays: true}, 5*time.Second)
}

func TestARepeatAfterTheHistoryHasTheFirstCount(t *testing.T) {
	brief := func(c *node.Config) { c.History = time.Second }
	deleteAndRepeat(t, testcluster.Options{Configure: brief}, 7*time.Minute)
}

func deleteAndRepeat(t *testing.T, options testcluster.Options, gap time.Duration) {
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[len(cluster.Nodes)-1]
		c := node.Client()
		c.MustWriteSchema(expiringSchema)
		rows := make([]tuple.Update, 1000)
		for i := range rows {
			rows[i].Tuple = tuple.MustParse(fmt.Sprintf("doc:d%d#viewer@user:ana", i))
			rows[i].Expires = tuple.TimeOf(time.Now().Add(time.Duration(i) * 20 * time.Millisecond))
		}
		c.MustWrite(rows)
		time.Sleep(1300 * time.Millisecond)
		ctx := metadata.AppendToOutgoingContext(t.Context(), "idempotency-key", "once")
		live := uint64(0)
		for i, try := range []string{"the deletion", "its repeat"} {
			time.Sleep(time.Duration(i) * gap)
			reply, err := c.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}})
			if err != nil {
				t.Fatalf("%s: %v", try, err)
			}
			if i == 0 {
				at := must(node.Node.Replica.At(t.Context(), testcluster.Revision(reply.DeletedAt)))
				for _, row := range rows {
					if !row.ExpiredAt(at.Time) {
						live++
					}
				}
			}
			if reply.RelationshipsDeletedCount != live || live < 800 {
				t.Errorf("%s counted %d of %d", try, reply.RelationshipsDeletedCount, live)
			}
		}
	})
}
