package api_test

import (
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
)

func TestAReadThatFindsNoRoomWaitsForIt(t *testing.T) {
	knownbug.Expect(t, "scans-crowd-out-checks", "was refused after", func(t *testing.T) {
		simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
			fill(t, cluster.Nodes[0], budget.Reads, 0)
			began := time.Now()
			_, err := drain(c.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}))
			if waited := time.Since(began); err != nil && waited < 2*time.Second {
				t.Errorf("the read was refused after %v: %v", waited, err)
			}
		})
	})
}
