package feed

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestACutOffRegionRefusesWithinFiveSecondsAndReturns(t *testing.T) {
	simulate(t, func(c *cluster) {
		region := c.leader() // The hardest case: its voter still believes that it leads.
		heal := c.isolate(region, region+"-0")
		c.expectFresh(5*time.Second, c.nodeIn("asia-east"))
		if c.nodeIn(region).fresh() {
			c.Fatal("fresh 5 s after the cut")
		}
		if revision, err := c.nodeIn(region).Probe(c.Context()); err == nil {
			c.Fatalf("a probe was answered with %d", revision)
		}
		heal()
		time.Sleep(10 * time.Second)
		c.expectFresh(time.Second, c.nodes...)
	})
}

func TestLosingTheLeaderPassesUnnoticed(t *testing.T) {
	for name, lose := range map[string]func(*cluster, string){
		"killed": func(c *cluster, leader string) { c.kill[leader]() },
		"silent": func(c *cluster, leader string) { c.isolate(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				leader := c.leader()
				stop := c.keepWriting(c.nodeIn(leader), 20*time.Millisecond)
				c.expectFresh(time.Second, c.nodes...)
				lose(c, leader)
				c.expectFresh(10*time.Second, c.nodes...)
				sent := stop()
				time.Sleep(time.Second)
				for _, n := range c.nodes {
					if n.writes.Load() != sent {
						c.Errorf("%s saw %d of %d writes", n.name, n.writes.Load(), sent)
					}
				}
			})
		})
	}
}

func TestANodeLeavesAVoterThatIsCutOffAndComesBack(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodeIn("eu-north")
		heal := c.isolate("eu-north")
		c.network.Heal(n.name, "eu-north")
		c.network.Heal("eu-north", n.name)
		c.expectFresh(10*time.Second, n)
		if got := n.voters.current().addr; got != "eu-west" {
			c.Errorf("uses %s rather than the nearest other voter", got)
		}
		heal()
		c.expectFresh(15*time.Second, n)
		if got := n.voters.current().addr; got != "eu-north" {
			c.Errorf("still uses %s", got)
		}
	})
}

// The promise itself, under random one-way cuts and long delays: a fresh node has every write acknowledged 5 s ago.
func TestFreshMeansAtMostFiveSecondsStale(t *testing.T) {
	simulate(t, func(c *cluster) {
		random := rand.New(rand.NewPCG(1, 2))
		hosts := slices.Sorted(maps.Keys(c.regions))
		var writers sync.WaitGroup
		defer writers.Wait()
		var acked atomic.Uint64
		var history []uint64 // acked, every step
		const step, stale = 50 * time.Millisecond, 100
		fresh, refused := 0, 0
		for i := range 1500 {
			from, to := hosts[random.IntN(len(hosts))], hosts[random.IntN(len(hosts))]
			switch random.IntN(12) {
			case 0:
				c.network.Cut(from, to)
				time.AfterFunc(time.Duration(random.IntN(8000))*time.Millisecond, func() { c.network.Heal(from, to) })
			case 1:
				c.network.Delay(from, to, time.Duration(random.IntN(3)*random.IntN(2)*random.IntN(900))*time.Millisecond)
			case 2:
				if random.IntN(10) == 0 {
					time.AfterFunc(6*time.Second, c.isolate(from))
				}
			}
			writers.Go(func() {
				n := c.nodes[i%len(c.nodes)]
				if revision, err := n.Propose(c.Context(), n.proposal(0)); err == nil && uint64(revision) > acked.Load() {
					acked.Store(uint64(revision))
				}
			})
			time.Sleep(step)
			history = append(history, acked.Load())
			for _, n := range c.nodes {
				if head := n.head(); !n.Fresh(head) {
					refused++
				} else if fresh++; i >= stale && uint64(head) < history[i-stale] {
					c.Fatalf("%s is fresh at %d, but %d was acknowledged 5 s ago", n.name, head, history[i-stale])
				}
			}
		}
		if fresh < 1000 || refused < 10 {
			c.Errorf("the faults tested too little: %d fresh and %d refused", fresh, refused)
		}
	})
}
