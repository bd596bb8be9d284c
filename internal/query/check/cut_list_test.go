//go:build !race

package check_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// The race detector would take minutes over its 80 MiB.
func TestAListThatWasTooLongForItsNodeIsReadSoonAfterItIsCut(t *testing.T) {
	options := testcluster.Options{MemoryBytes: 110 << 20, RequestBytes: budget.LeastRoomFor(0)}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(paddedSchema)
		rows := paddedRows("doc:plan#owner@group:", "", 3500)
		importRows(t, c, append(rows, "group:7#member@user:ana"))
		time.Sleep(time.Minute)
		expectNoRoom(t, c)
		c.MustWrite(testcluster.Delete(rows[100:150]...))
		if !c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
			t.Error("ana may not view the plan")
		}
	})
}
