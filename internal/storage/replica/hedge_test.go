package replica_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

func TestScansThatAreLateEverywhereAreNotMultiplied(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Cells: 1}, func(t *testing.T, c *testcluster.Cluster) {
		const scans, slow = 20, 700 * time.Millisecond
		asker := c.Nodes[0]
		snapshot := snapshotAt(t, asker, testcluster.NewLedger(asker).Write(20))
		var served atomic.Int64
		delay := func(neighbour, others time.Duration) {
			for _, p := range c.Nodes {
				wait := others
				if p.Region == asker.Region {
					wait = neighbour
				}
				p.Node.Replica.BeforeEachScan(func(ctx context.Context) {
					served.Add(1)
					pause.For(ctx, wait)
				})
			}
		}
		scan := func() time.Duration {
			began := time.Now()
			if _, _, err := asker.Node.Replica.Scan(t.Context(), snapshot, tuple.Filter{Relation: "viewer"}, "", 10_000); err != nil {
				t.Fatal(err)
			}
			return time.Since(began)
		}

		delay(slow, slow)
		for range scans {
			scan()
		}
		if served.Load() > scans+2 {
			t.Errorf("peers served %d scans for %d", served.Load(), scans)
		}

		delay(time.Hour, 0)
		if took := scan(); took > 3*slow {
			t.Errorf("a scan took %v to go round a holder that hangs", took)
		}
		time.Sleep(3 * time.Second)
		if took := scan(); took > slow/2 {
			t.Errorf("once the others were quick, that still took %v", took)
		}
	})
}

func TestPagesAreNotMultipliedWhileScansAreLateEverywhere(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Cells: 1}, func(t *testing.T, c *testcluster.Cluster) {
		const slow = 700 * time.Millisecond
		asker, client := c.Nodes[0], c.Nodes[0].Client()
		client.MustWriteSchema("definition team { relation member: team#member }")
		at := snapshotAt(t, asker, testcluster.Revision(client.MustWrite(testcluster.Touch("team:a#member@team:b#member"))))
		time.Sleep(10 * time.Second) // Every node reads its skeleton.
		var servedElsewhere atomic.Int64
		for _, p := range c.Nodes {
			p.Node.Replica.BeforeEachScan(func(ctx context.Context) { pause.For(ctx, slow) })
			p.Node.Replica.BeforeEachEdgePage(func(ctx context.Context) {
				if p.Region != asker.Region {
					servedElsewhere.Add(1)
				}
				pause.For(ctx, slow)
			})
		}
		if _, _, err := asker.Node.Replica.Scan(t.Context(), at, tuple.Filter{ResourceType: "team"}, "", 10); err != nil {
			t.Fatal(err)
		}
		query := replica.EdgeQuery{Revision: at.Revision, Kinds: []*plan.Kind{at.Plan.Type("team").Relation("member").Kind("team", "member", false)}}
		var found atomic.Int64
		err := asker.Node.Replica.EachEdge(t.Context(), query, func(edges []list.Edge) error {
			found.Add(int64(len(edges)))
			return nil
		})
		if err != nil || found.Load() != 1 || servedElsewhere.Load() > 0 {
			t.Errorf("it found %d edges, and other regions were asked for %d pages: %v", found.Load(), servedElsewhere.Load(), err)
		}
	})
}

func TestAFloodOfExportsReachesOtherRegionsOnlyAFewPagesAtATime(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Cells: 1}, func(t *testing.T, c *testcluster.Cluster) {
		asker := c.Nodes[0]
		snapshot := snapshotAt(t, asker, testcluster.NewLedger(asker).Write(20))
		var crowded atomic.Bool
		for _, p := range c.Nodes {
			var scanning atomic.Int64
			p.Node.Replica.BeforeEachScan(func(ctx context.Context) {
				if p.Region == asker.Region {
					pause.For(ctx, time.Hour)
					return
				}
				if scanning.Add(1) > 20 { // Some that have been cancelled may have yet to end.
					crowded.Store(true)
				}
				pause.For(ctx, 100*time.Millisecond)
				scanning.Add(-1)
			})
		}
		scan := func(rows int) {
			if _, _, err := asker.Node.Replica.Scan(t.Context(), snapshot, tuple.Filter{Relation: "viewer"}, "", rows); err != nil {
				t.Error(err)
			}
		}
		var flood sync.WaitGroup
		for range 100 {
			flood.Go(func() { scan(10_000) })
		}
		time.Sleep(time.Second)
		began := time.Now()
		if scan(100); time.Since(began) > time.Second {
			t.Errorf("a small read waited %v behind the flood", time.Since(began))
		}
		if flood.Wait(); crowded.Load() {
			t.Error("a node of another region had many of the flood's pages at once")
		}
	})
}
