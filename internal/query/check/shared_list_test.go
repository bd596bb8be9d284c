package check_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// One node reads the list from its disk, and the other gets it from that node.
func TestChecksThatWaitForALongListShareEachVersionOfIt(t *testing.T) {
	const versions, checksEach, listBytes = 4, 25, 50 * 24_000
	const grant = "doc:plan#viewer@user:ana"
	var disks []*gatedDisk
	options := testcluster.Options{Nodes: 2, Cells: 1, MemoryBytes: 1 << 20, Configure: func(c *node.Config) {
		disks = append(disks, &gatedDisk{FS: c.FS})
		c.FS = disks[len(disks)-1]
	}}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := []*testcluster.Client{cluster.Nodes[0].Client(), cluster.Nodes[1].Client()}
		clients[0].MustWriteSchema(paddedSchema)
		// With the others, the import is too large for the log, and so is put in a segment.
		others := paddedRows("doc:", "#viewer@group:0#member", 150)
		importRows(t, clients[0], slices.Concat(paddedRows("doc:plan#viewer@group:", "#member", 50), others))
		time.Sleep(time.Minute)
		opened := make(chan struct{})
		for _, disk := range disks {
			disk.opened = opened
			disk.shut.Store(true)
		}
		var checks sync.WaitGroup
		for version := range versions {
			updates, isGranted := testcluster.Delete(grant), version%2 == 0
			if isGranted {
				updates = testcluster.Touch(grant)
			}
			at := wire.Exactly(clients[0].MustWrite(updates))
			for _, c := range slices.Repeat(clients, checksEach) {
				checks.Go(func() {
					if c.MustAllow(at, grant) != isGranted {
						t.Errorf("version %d gave the answer of another", version)
					}
				})
			}
			time.Sleep(50 * time.Millisecond)
		}
		for _, p := range cluster.Nodes {
			p.Node.Budget.TakePeak()
		}
		close(opened)
		checks.Wait()
		synctest.Wait()
		for _, p := range cluster.Nodes {
			if lists := p.Node.Budget.TakePeak() / listBytes; lists == 0 || lists > checksEach {
				t.Errorf("%s was charged for %d lists, for %d checks of %d versions", p.Name, lists, versions*checksEach, versions)
			}
			if left := p.Node.Budget.Usage().HeldBytes[budget.Checks]; left >= listBytes {
				t.Errorf("%s is still charged for %d bytes", p.Name, left)
			}
		}
	})
}
