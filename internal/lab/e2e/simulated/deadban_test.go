package simulated

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAStoredMisspeltBanDoesNotAllow(t *testing.T) {
	knownbug.Expect(t, "stored-dead-ban", "the banned user is allowed", func(t *testing.T) {
		simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
			cluster.Nodes[0].MustStoreSchema("definition user {}\ndefinition folder { relation banned: user }\n" +
				"definition doc {\nrelation parent: folder\nrelation viewer: user\npermission view = viewer - parent->baned\n}")
			c := cluster.Nodes[0].Client()
			c.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana", "doc:plan#parent@folder:top", "folder:top#banned@user:ana"))
			asked := tuple.MustParse("doc:plan#view@user:ana")
			result, _, err := c.Check(t.Context(), wire.Latest(), reference.Query{Resource: asked.Resource, Permission: asked.Relation, Subject: asked.Subject})
			if err == nil && result.Answer == reference.Yes {
				t.Error("the banned user is allowed")
			}
		})
	})
}
