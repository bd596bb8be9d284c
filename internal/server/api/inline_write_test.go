package api_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// The new schemas reject the writes that are on their way, and those are then made again from their own copies of the message.
func TestWritesOfAnySizeKeepTheirNamesWhileOthersReuseMemory(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		for _, voter := range cluster.Voters {
			cluster.Network.Delay(cluster.Nodes[0].Name, voter.Name, 50*time.Millisecond)
		}
		var want []string
		var writers sync.WaitGroup
		for n := range 60 {
			rows := numbered(fmt.Sprint("doc:w", n, "-%d#viewer@user:ana"), []int{1, 2, 33, 100, 256, 257}[n%6])
			want = append(want, rows...)
			writers.Go(func() { must.Get(c.Write(t.Context(), testcluster.Touch(rows...))) })
			if time.Sleep(20 * time.Millisecond); n%25 == 10 {
				writers.Go(func() {
					cluster.Nodes[1].Client().MustWriteSchema(fmt.Sprint(documents, "\ndefinition extra", n, " {}"))
				})
			}
		}
		writers.Wait()
		var got []string
		stream := must.Get(c.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{
			Consistency: wire.Latest(), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"},
		}))
		for row, err := stream.Recv(); err == nil; row, err = stream.Recv() {
			got = append(got, textOf(row.GetRelationship()))
		}
		if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("%d relationships were written, and %d were read, which are not the same", len(want), len(got))
		}
		if held := cluster.Nodes[0].Node.Budget.Usage().HeldBytes[budget.Writes]; held != 0 {
			t.Errorf("writes still hold %d bytes", held)
		}
	})
}
