package simulated

import (
	"fmt"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The rows expire one after another, more often than an attempt can be made.
func TestADeletionCountsOnlyWhatHadNotExpiredAtItsOwnRevision(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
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
		for _, try := range []string{"the deletion", "its repeat"} {
			reply, err := c.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}})
			if err != nil {
				t.Fatalf("%s: %v", try, err)
			}
			at, err := node.Node.Replica.At(t.Context(), testcluster.Revision(reply.DeletedAt))
			if err != nil {
				t.Fatal(err)
			}
			live := uint64(0)
			for _, row := range rows {
				if !row.ExpiredAt(at.Time) {
					live++
				}
			}
			if reply.RelationshipsDeletedCount != live || live < 800 {
				t.Errorf("%s counted %d of %d", try, reply.RelationshipsDeletedCount, live)
			}
			time.Sleep(5 * time.Second)
		}
	})
}
