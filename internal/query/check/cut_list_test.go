//go:build !race

package check_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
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

func TestALongListStaysInMemoryIfTheProcessHasRoomToMergeIt(t *testing.T) {
	for requestBytes, wanted := range map[int]bool{budget.LeastRoomFor(0): false, budget.LeastRoomFor(0) + 40<<20: true} {
		t.Run(fmt.Sprint(wanted), func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{MemoryBytes: 32 << 20, RequestBytes: requestBytes}, func(t *testing.T, cluster *testcluster.Cluster) {
				c := cluster.Nodes[0].Client()
				c.MustWriteSchema(paddedSchema)
				importRows(t, c, paddedRows("doc:plan#owner@group:", "", 400))
				time.Sleep(time.Minute)
				if m := cluster.Nodes[0].Node.Replica.Store().Layers().Memory(); (m.ResidentBytes > 9<<20) != wanted {
					t.Errorf("its lists take %+v", m)
				}
			})
		})
	}
}

func TestAListThatWasTooLongForItsNodeIsReadSoonAfterItsRowsExpire(t *testing.T) {
	knownbug.Expect(t, "cut-object-still-refused", "no room to read", func(t *testing.T) {
		options := testcluster.Options{MemoryBytes: 110 << 20, RequestBytes: budget.LeastRoomFor(0)}
		testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
			c := cluster.Nodes[0].Client()
			c.MustWriteSchema("use expiration\n" + strings.Replace(paddedSchema, "group with padded", "group with padded | group with padded and expiration", 1))
			rows, expiry := paddedRows("doc:plan#owner@group:", "", 3500), time.Now().Add(2*time.Minute)
			for i := 10; i < len(rows); i++ {
				rows[i] += "[expiration:" + expiry.UTC().Format(time.RFC3339) + "]"
			}
			importRows(t, c, append(rows, "group:7#member@user:ana"))
			time.Sleep(time.Minute)
			if expectNoRoom(t, c); t.Failed() {
				t.FailNow()
			}
			time.Sleep(time.Until(expiry) + 100*time.Second)
			if !c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
				t.Error("ana may not view the plan")
			}
		})
	})
}
