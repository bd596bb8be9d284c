package simulated

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
)

// A snapshot from before an upgrade may have its lists in the layout of the first two releases.
func TestSubproblemsAreSolvedAtASnapshotOfTheFirstFormat(t *testing.T) {
	o := withThresholds(check.Thresholds{SkeletonBytes: 1, AlwaysAsk: true})
	o.Format = format.Level1
	inForestOf(t, o, func(f *forest) {
		old := f.settled()
		f.cluster.RaiseFormat()
		time.Sleep(2 * time.Second)
		if gained := f.gain(func() { f.compare(old) }); gained.Asked == 0 {
			f.Error("no subproblem was asked")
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

const racks = `
definition pass {
	relation holder: user | team#within
	relation signer: user | team#within
	permission valid = holder & signer
}
definition rack {
	relation parent: rack
	relation reader: user | team#within
	permission read = reader + parent->read
}
definition file {
	relation rack: rack
	relation pass: pass
	relation author: user
	relation barred: user | team#within
	permission read = (author + rack->read + pass->valid) - barred
}`

// The asker lacks every user's list, and has the racks and passes of only some files in its halo.
func TestABatchAsksForAllItsSetsInOneRoundAndThenDecides(t *testing.T) {
	const files = 120
	small := func(c *node.Config) { c.Thresholds.SkeletonBytes, c.Thresholds.HaloBytes = 1, 1<<20 }
	inMesh(t, testcluster.Options{Cells: 1, Configure: small}, func(m *meshed) {
		m.setSchema(meshSchema + racks)
		var rows, checks []string
		for i := range files {
			add := func(formats ...string) {
				for _, format := range formats {
					rows = append(rows, strings.ReplaceAll(format, "%", fmt.Sprint(i)))
				}
			}
			add("file:%#rack@rack:low%", "rack:low%#parent@rack:top%", "rack:top%#reader@team:readers%#within", "file:%#author@user:author")
			add("team:readers%#member@team:few%#within", "team:few%#member@user:reader%", "team:readers%#member@user:holder%")
			switch i % 3 {
			case 1:
				add("file:%#pass@pass:%", "pass:%#holder@user:guest", "pass:%#signer@team:signers%#within", "team:signers%#member@user:guest")
			case 2:
				add("file:%#barred@team:few%#within")
			}
			if m.asker.Owns(tuple.Object{Type: "file", ID: fmt.Sprint(i)}) {
				for _, user := range []string{"author", "guest", "reader%", "holder%"} {
					checks = append(checks, strings.ReplaceAll("file:%#read@user:"+user, "%", fmt.Sprint(i)))
				}
			}
		}
		for some := range slices.Chunk(rows, 1000) {
			m.write(testcluster.Touch(some...))
		}
		time.Sleep(10 * time.Second)
		at, before := m.write(testcluster.Touch("file:other#author@user:author")), m.asker.Node.Engine.Stats().Batched
		time.Sleep(time.Second)
		if rounds := m.compareChecks(at, checks); rounds != 1 {
			m.Errorf("a check took %d rounds", rounds)
		}
		if decided := m.asker.Node.Engine.Stats().Batched - before; int(decided) < len(checks)/2 {
			m.Errorf("batches decided %d of %d checks", decided, len(checks))
		}
	})
}
