package simulated

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
)

// A peer of the fourth release would close its link at a subproblem.
func TestNoSubproblemIsAskedBeforeEveryPeerCanSolveOne(t *testing.T) {
	o := withThresholds(check.Thresholds{SkeletonBytes: 1, AlwaysAsk: true})
	o.Format = format.Level3
	inForestOf(t, o, func(f *forest) {
		time.Sleep(2 * time.Second)
		if gained := f.gain(func() { f.compare(f.settled()) }); gained.Asked > 0 || f.asker.Node.Engine.Stats().Halo.Read > 0 {
			f.Errorf("the node has done %+v", f.asker.Node.Engine.Stats())
		}
		f.cluster.RaiseFormat()
		time.Sleep(2 * time.Second)
		if gained := f.gain(func() { f.compare(f.settled()) }); gained.Asked == 0 {
			f.Error("no subproblem was asked once the format had risen")
		}
	})
}

func TestRestartedNodesBringTheirSavedHalosUpToDate(t *testing.T) {
	inTowers(t, check.Thresholds{}, func(f *forest) {
		f.setSchema(f.settled().Schema.Text + "\n") // That has every node save its halo.
		time.Sleep(3 * time.Second)
		owners := f.cluster.Nodes[1:]
		f.write(slices.Concat(testcluster.Delete("folder:root0#viewer@group:staff#member"),
			testcluster.Touch("folder:root0#parent@folder:new", "folder:new#viewer@user:bob")))
		time.Sleep(time.Second)
		for _, p := range owners {
			must(p.Node.Replica.Store().Sync())
			p.Crash()
			p.Start()
		}
		f.cluster.AwaitServing()
		time.Sleep(2 * time.Second)
		f.expectTwoRounds()
		var restored, read uint64
		for _, p := range owners {
			s := p.Node.Engine.Stats().Halo
			restored, read = restored+s.Restored, read+s.Read
		}
		if read == 0 || read >= restored || read > uint64(2*len(owners)) {
			f.Errorf("the owners restored %d lists, and read %d", restored, read)
		}
	})
}

func TestACheckAtItsResourcesOwnerTakesOneRoundThoughItsListIsOnDisk(t *testing.T) {
	o := testcluster.Options{Nodes: 3, MemoryBytes: 1, Configure: func(c *node.Config) {
		c.MergeRows, c.Thresholds = 1, check.Thresholds{SkeletonBytes: 1, HaloBytes: 1 << 20, AlwaysAsk: true}
	}}
	inForestOf(t, o, func(f *forest) {
		f.write(testcluster.Touch(numbered("doc:more%d#parent@folder:low%[1]d", 100)...))
		time.Sleep(time.Minute)
		at, r, engine := f.settled(), f.asker.Node.Replica, f.asker.Node.Engine
		for i := range 100 {
			q := tuple.MustParse(fmt.Sprintf("doc:more%d#view@user:%[1]d", i))
			if !r.Routes().Serves(r.Cluster().Of(q.Resource).Slot()) {
				continue
			}
			before := engine.Stats().Disk
			got := must(engine.Check(f.Context(), at, check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject}))
			if reads := engine.Stats().Disk - before; got.Answer != check.No || got.Rounds > 1 || reads == 0 {
				f.Fatalf("%v is %+v, after %d reads of the disk", q, got, reads)
			}
		}
	})
}

func TestANodeReadsNothingOfATypeThatItsCountsShowNotToFit(t *testing.T) {
	const folders = 6000
	o := testcluster.Options{Nodes: 2, Cells: 1, Configure: func(c *node.Config) { c.Thresholds.SkeletonBytes = 120 << 10 }}
	simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster) {
		p, c := cluster.Nodes[0], cluster.Nodes[1].Client()
		c.MustWriteSchema(foldersSchema)
		var rows []string
		for i := range folders {
			rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:%d", i+1, i/2))
		}
		overwriteWith(t, c, stagePart(t, c, rows...))
		time.Sleep(5 * time.Second)
		must(p.Node.Replica.Store().Sync())
		p.Crash()
		cluster.Network.Cut(cluster.Nodes[1].Name, p.Name) // Any read of the type would now fail, and teach it nothing.
		p.Start()
		cluster.Await("the type to be left out", func() bool { return p.Node.Engine.Stats().Skeleton.Omitted == 1 })
	})
}

func TestSearchesOfTheHaloAreRightAsAMeshChanges(t *testing.T) {
	for name, resultBytes := range map[string]int{"whole results": 0, "short results": 200} {
		t.Run(name, func(t *testing.T) {
			small := func(c *node.Config) { c.Thresholds.SkeletonBytes, c.Thresholds.ResultBytes = 1, resultBytes }
			inMesh(t, testcluster.Options{Nodes: 5, Configure: small}, func(m *meshed) {
				for range 10 {
					before, after := m.edit(), m.redraw()
					m.compare(after)
					time.Sleep(time.Second)
					m.compare(before)
					m.compare(after)
				}
				if searched := m.asker.Node.Engine.Stats().Searched; searched < 100 {
					m.Errorf("%d passes searched the halo", searched)
				}
			})
		})
	}
}
