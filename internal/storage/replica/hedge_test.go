package replica_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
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
