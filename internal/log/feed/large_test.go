package feed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/model/tuple"
)

// writeLarge commits a write that does not compress.
func (c *cluster) writeLarge(n *node, sizeBytes int) {
	p := n.proposal(sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(p.Metadata)
	if _, err := n.Propose(c.Context(), p); err != nil {
		c.Errorf("a write of %d bytes at %s: %v", sizeBytes, n.name, err)
	}
}

func TestLargeWritesEnterTheLogNoFasterThanNodesApplyThem(t *testing.T) {
	simulate(t, func(c *cluster) {
		// Two of these fill the window, and together take over half of a lease to apply.
		const sizeBytes, writes = 6 << 20, 7
		for _, n := range c.nodes {
			n.perMiB.Store(int64(200 * time.Millisecond))
		}
		leader := c.leader()
		var writers sync.WaitGroup
		defer writers.Wait()
		for i := range writes {
			writers.Go(func() { c.writeLarge(c.nodes[i%2], sizeBytes) })
		}
		for range 15 {
			writers.Go(func() {
				began := time.Now()
				if c.write(c.nodes[0]); time.Since(began) > 2*time.Second {
					c.Errorf("a small write took %v of simulated time", time.Since(began))
				}
			})
			if c.expectFresh(time.Second, c.nodes...); c.leader() != leader {
				c.Fatalf("the lead passed from %s to %s", leader, c.leader())
			}
		}
	})
}

func TestALargeWriteWaitsForTheLimitThatTheLastOneLeft(t *testing.T) {
	for name, idleLimit := range map[string]int{"idle nodes": 0, "busy nodes": 160 << 20} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				// Each write goes alone, and leaves every node deep in debt until it has merged.
				const sizeBytes, writes, mergeTime, debtLimit = 9 << 20, 3, 4 * time.Second, 640 << 10
				for _, n := range c.nodes {
					var seen int64
					var mergedAt time.Time
					var mu sync.Mutex
					n.SetWriteLimit(func() int {
						mu.Lock()
						defer mu.Unlock()
						if applied := n.writes.Load(); applied > seen {
							if applied > seen+1 || time.Now().Before(mergedAt) {
								c.Errorf("%s was given write %d before it had merged the last", n.name, applied)
							}
							seen, mergedAt = applied, time.Now().Add(mergeTime)
						}
						if time.Now().Before(mergedAt) {
							return debtLimit
						}
						return idleLimit
					})
				}
				time.Sleep(time.Second)
				began := time.Now()
				var writers sync.WaitGroup
				for i := range writes {
					writers.Go(func() { c.writeLarge(c.nodes[i], sizeBytes) })
				}
				if writers.Wait(); time.Since(began) > 2*writes*mergeTime {
					c.Errorf("the writes took %v of simulated time", time.Since(began))
				}
				c.expectFresh(2*time.Second, c.nodes...)
			})
		})
	}
}

func TestALargeRecordMovesNoNodeToAnotherSource(t *testing.T) {
	simulate(t, func(c *cluster) {
		const region = "eu-north"
		nodes, members := []*node{c.nodeIn(region)}, map[string]string{c.nodeIn(region).name: ""}
		for i := range relay.FanOut {
			n := c.addNode(fmt.Sprint(region, "-", i+1), region)
			nodes, members[n.name] = append(nodes, n), ""
		}
		for _, n := range nodes {
			n.SetRelays(n.name, members)
		}
		child := nodes[slices.IndexFunc(nodes, func(n *node) bool { return relay.Upstreams(n.name, members) != nil })]
		// The record takes over a second to reach the region, and half as long again to reach the child.
		c.network.Delay(c.leader(), region, 250*time.Millisecond)
		c.network.Delay(relay.Upstreams(child.name, members)[0], child.name, 50*time.Millisecond)
		time.Sleep(5 * time.Second)
		chosen := nodes[0].voters.current()

		c.writeLarge(c.nodes[0], 8<<20)
		for child.writes.Load() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		if chosen.ctx.Err() != nil {
			c.Error("a node left its voter")
		}
		if child.Close(); len(child.subscriptions.open) != 1 {
			c.Errorf("the child has %d subscriptions", len(child.subscriptions.open))
		}
	})
}

func TestALargeRecordOnASlowLinkCostsNoNodeItsFreshness(t *testing.T) {
	knownbug.Expect(t, "large-write-on-slow-link", "is not fresh", func(t *testing.T) {
		simulate(t, func(c *cluster) {
			slow := c.nodeIn("asia-east")
			for host, region := range c.regions {
				if region != "asia-east" { // A link carries a MiB for each delay.
					c.network.Delay(host, "asia-east", 400*time.Millisecond)
					c.network.Delay(host, slow.name, 400*time.Millisecond)
				}
			}
			var writing sync.WaitGroup
			defer writing.Wait()
			writing.Go(func() { c.writeLarge(c.nodes[0], 16<<20) })
			c.expectFresh(10*time.Second, slow)
		})
	})
}

func TestAStandInEndsAtALargeRecord(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodeIn("eu-north")
		ctx, end := context.WithCancelCause(c.Context())
		go func() { end(n.subscriptions.receive(ctx, "eu-west", true, func(tuple.Revision) {})) }()
		if c.write(n); ctx.Err() != nil {
			c.Fatalf("it ended at a small one: %v", context.Cause(ctx))
		}
		c.writeLarge(n, 2*message.BatchBytes)
		if time.Sleep(time.Second); ctx.Err() == nil {
			c.Error("it carried the record")
		}
	})
}
