package simulated

import (
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAnIdenticalDeletionIsNoRoundOfAnAbandonedOne(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "undo-takes-repeat-for-round", "the offboarded user is back", func(t *testing.T) {
		withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
			rows := []string{sharedPlan, "doc:menu#viewer@user:ana"}
			c.MustWrite(testcluster.Touch(rows...))
			mistake := deleteBy(t, c, rowsOf("ana"), 1)
			hit := slices.DeleteFunc(rows, func(row string) bool { return c.MustAllow(wire.Latest(), row) })[0]
			both := trail.Request{First: mistake, Last: deleteBy(t, c, rowsOf("ana"), 1), Object: tuple.MustParse(hit).Resource.String(), Apply: true}
			if _, err := callTrail(t, c, trail.UndoMethod, both); c.MustAllow(wire.Latest(), hit) {
				t.Errorf("the offboarded user is back (%v)", err)
			}
		})
	})
}

func TestAnUndoOfHalfATransferLeavesOneEditor(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "undo-of-half-a-transfer", "both are editors", func(t *testing.T) {
		withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
			const ana, bob = "doc:plan#editor@user:ana", "doc:plan#editor@user:bob"
			c.MustWrite(testcluster.Touch(ana))
			removal := c.MustWrite(testcluster.Delete(ana)).GetToken()
			c.MustWrite(testcluster.Touch(bob))
			if _, err := callTrail(t, c, trail.UndoMethod, only(removal)); c.MustAllow(wire.Latest(), ana) && c.MustAllow(wire.Latest(), bob) {
				t.Errorf("both are editors (%v)", err)
			}
		})
	})
}
