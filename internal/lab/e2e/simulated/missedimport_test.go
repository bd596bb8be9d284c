package simulated

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/segment"
)

// segmentRows maps the names of a node's segments to how many rows they have. It reads the disk as it is: what a crash
// would leave may have both the result of a merge and its inputs, whose removal is never synced.
// Only the simulated clock can tell that no merge is under way, so on the real one it gives nil.
func segmentRows(p *testcluster.Process) map[string]int {
	if *testcluster.RealClock {
		return nil
	}
	time.Sleep(time.Second) // A segment that is being written cannot be opened.
	synctest.Wait()
	rows, disk := map[string]int{}, p.Disk
	var walk func(dir string)
	walk = func(dir string) {
		for _, name := range must(disk.List(dir)) {
			path := disk.PathJoin(dir, name)
			if info := must(disk.Stat(path)); info.IsDir() {
				walk(path)
			} else if disk.PathBase(dir) == "segments" {
				opened := must(segment.Open(must(disk.Open(path)), info.Size(), p.Node.Replica.Cluster()))
				rows[name] = opened.Rows()
				opened.Release()
			}
		}
	}
	walk("/")
	return rows
}

// wantMended fails unless a node has kept its large segments, and its new ones hold at most so many relationships.
func wantMended(t *testing.T, p *testcluster.Process, before map[string]int, relationships int) {
	t.Helper()
	var kept, added int
	now := segmentRows(p)
	for name, rows := range now {
		if before[name] == rows {
			kept += rows
		} else {
			added += rows
		}
	}
	if !*testcluster.RealClock && (kept < largeImport || added > 2*relationships) {
		t.Errorf("%s had segments with the rows %v, and has %v", p.Name, before, now)
	}
}

// withVictim has two cells, of which the victim's never merges its bases.
func withVictim(nodes, peersMergeRows int) testcluster.Options {
	return testcluster.Options{Nodes: nodes, Cells: 2, Configure: func(c *node.Config) {
		if c.MergeRows = peersMergeRows; c.Self.Name == "us-east-1" {
			c.MergeRows = 1 << 20
		}
	}}
}

func TestANodeFetchesOnlyTheImportsThatItMissed(t *testing.T) {
	shapes := map[string]testcluster.Options{"from layers": withVictim(2, 1<<20), "from bases": withVictim(2, 1), "from two peers": withVictim(5, 1)}
	onEachShape(t, shapes, func(t *testing.T, cluster *testcluster.Cluster) {
		victim, peer := cluster.Nodes[0], cluster.Nodes[1]
		g := newGraphOfImports(t, peer.Client())
		importRows(t, g.client, numbered("tag:%d#owner@user:many%[1]d", 5*largeImport)...)
		g.change()
		time.Sleep(10 * time.Second)
		before := segmentRows(victim)
		victim.Crash()
		for range 6 {
			g.change()
		}
		time.Sleep(time.Minute)

		// It cannot reach the rows, and must then neither answer without them nor give up what it has, even over a crash.
		for _, p := range cluster.Nodes[1:] {
			cluster.Network.Cut(victim.Name, p.Name)
		}
		for range 2 {
			victim.Start()
			time.Sleep(10 * time.Second)
			if served := victim.Node.Replica.Routes().Served(); !served.Empty() {
				t.Fatalf("it serves %d slots", served.Len())
			}
			victim.Crash()
		}
		for _, p := range cluster.Nodes[1:] {
			cluster.Network.Heal(victim.Name, p.Name)
		}
		victim.Start()
		g.change()
		cluster.AwaitSettled()
		wantMended(t, victim, before, 8*6) // Each change imports six at most.
		for _, p := range cluster.Nodes {
			if p.Cell != victim.Cell {
				p.Crash()
			}
		}
		victim.Crash()
		victim.Start()
		cluster.AwaitServing()
		for _, at := range g.snapshots {
			g.compare(victim.Client(), at)
		}
	})
}

func TestANodeFetchesOnlyThePartThatItMissed(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		victim, peer := cluster.Nodes[0], cluster.Nodes[1]
		c := peer.Client()
		start := c.MustWriteSchema(importsSchema)
		many := numbered("doc:%d#viewer@user:%[1]d", largeImport)
		first := stagePart(t, c, slices.Concat(many, []string{"doc:a#viewer@user:ana[near]"})...)
		last := stagePart(t, c, "doc:b#viewer@user:ana")
		before := segmentRows(victim)
		victim.Crash()
		middle := stagePart(t, c, "doc:a#viewer@user:ana", "doc:b#viewer@user:ana[near]", "doc:c#viewer@user:ana")
		victim.Start()
		cluster.AwaitSettled()
		at := overwriteWith(t, c, first, middle, last)
		cluster.Await("the import", func() bool { return victim.Node.Replica.DiskRevision() >= testcluster.Revision(at) })
		cluster.AwaitSettled()
		wantMended(t, victim, before, 2)
		peer.Crash()
		rows := []string{"doc:a#viewer@user:ana", "doc:b#viewer@user:ana", "doc:c#viewer@user:ana"}
		for _, text := range rows {
			if !victim.Client().MustAllow(wire.AtLeast(at), text) {
				t.Errorf("%s does not hold", text)
			}
		}
		watchThrough(t, victim, &v1.WatchRequest{OptionalStartCursor: start}, anyKey, []committed{{at, testcluster.Touch(slices.Concat(many, rows)...)}})
	})
}

func TestANodeRefillsIfNoPeerCanPickOutAnImport(t *testing.T) {
	simulate(t, withVictim(2, 1), func(t *testing.T, cluster *testcluster.Cluster) {
		victim, peer := cluster.Nodes[0], cluster.Nodes[1]
		g := newGraphOfImports(t, peer.Client())
		victim.Crash()
		g.change()
		importRows(t, g.client, numbered("tag:%d#owner@user:many%[1]d", largeImport)...)
		time.Sleep(time.Minute)
		if err := peer.Node.Replica.Store().CollectGarbage(t.Context(), peer.Node.Replica.DiskRevision()); err != nil {
			t.Fatal(err)
		}
		victim.Start()
		g.change()
		cluster.AwaitSettled()
		peer.Crash()
		g.compare(victim.Client(), g.snapshots[len(g.snapshots)-1])
	})
}
