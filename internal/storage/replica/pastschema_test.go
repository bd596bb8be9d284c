package replica_test

import (
	"fmt"
	"testing"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

func TestCallsShareThePlanOfAPastSchemaHoweverManyAreInUse(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
		p := c.Nodes[0]
		client, written := p.Client(), make([]tuple.Revision, 20)
		for i := range written {
			written[i] = testcluster.Revision(client.MustWriteSchema(fmt.Sprintf("definition version%d {}", i)))
		}
		var inUse []*replica.Snapshot
		for _, revision := range written[:len(written)-1] {
			inUse = append(inUse, snapshotAt(t, p, revision))
		}
		for i, first := range inUse {
			if again := snapshotAt(t, p, first.Revision); again.Plan != first.Plan || again.Schema.Definition(fmt.Sprint("version", i)) == nil {
				t.Errorf("a second call at version %d has a plan of its own, or another schema", i)
			}
		}
	})
}
