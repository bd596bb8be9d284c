package simulated

import (
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAStoredDeadArrowAllowsNobodyWhomItWasMeantToBan(t *testing.T) {
	knownbug.Expect(t, "stored-dead-ban", "the banned user is allowed", func(t *testing.T) {
		withDeadArrow(t, func(t *testing.T, c *testcluster.Client, _ string) {
			if c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
				t.Error("the banned user is allowed")
			}
		})
	})
}

func TestAStoredDeadArrowCanBeCorrected(t *testing.T) {
	withDeadArrow(t, func(t *testing.T, c *testcluster.Client, misspelt string) {
		c.MustWriteSchema(strings.Replace(misspelt, "baned", "banned", 1))
		if c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
			t.Error("the corrected arrow excluded nobody")
		}
	})
}

func withDeadArrow(t *testing.T, test func(t *testing.T, c *testcluster.Client, schema string)) {
	const misspelt = "definition user {}\ndefinition folder { relation banned: user }\n" +
		"definition doc {\nrelation parent: folder\nrelation viewer: user\npermission view = viewer - parent->baned\n}"
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].MustStoreSchema(misspelt)
		c := cluster.Nodes[0].Client()
		c.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana", "doc:plan#parent@folder:top", "folder:top#banned@user:ana"))
		test(t, c, misspelt)
	})
}
