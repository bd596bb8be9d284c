package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// hop is the time from any process in the zones to another.
const hop = time.Millisecond / 2

// inZones runs a test with three voters that are a hop apart, and a node beside each.
func inZones(t *testing.T, test func(c *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, network: mesh.NewMemory(), regions: map[string]string{}, voters: map[string]*voter.Voter{}, servers: map[string]server{}, kill: map[string]func(){}}
		zones := []string{"a", "b", "c"}
		for _, zone := range zones {
			c.addVoter(zone, membersIn(zones...))
			c.addNode(zone+"-0", zone)
		}
		time.Sleep(10 * time.Second)
		test(c)
	})
}

func (c *cluster) raiseFormat() {
	n := c.nodes[0]
	_, err := n.Propose(c.Context(), change.Proposal{ReadAt: n.head(), Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Oldest)}}})
	c.must(err)
	time.Sleep(time.Second)
}

// writeInTurn has each node make some writes, one after another. Each must end within a limit, and be on every node two hops later.
func (c *cluster) writeInTurn(each int, limit time.Duration) {
	for _, writer := range c.nodes {
		for range each {
			began := time.Now()
			revision := c.write(writer)
			if took := time.Since(began); took > limit {
				c.Fatalf("in simulated time a write at %s took %v", writer.name, took)
			}
			time.AfterFunc(2*hop, func() {
				for _, n := range c.nodes {
					if n.head() < revision {
						c.Errorf("%s lacks a write that %s has acknowledged", n.name, writer.name)
					}
				}
			})
		}
	}
	time.Sleep(time.Second)
}

func (c *cluster) expectHaste(when string, least, most voter.Haste) {
	c.Helper()
	for name, v := range c.voters {
		if haste := v.Status().Haste; haste < least || haste > most {
			c.Errorf("%s, voter %s has a haste of %v", when, name, haste)
		}
	}
}

func TestALoneWriterWaitsOnlyForTheNetwork(t *testing.T) {
	inZones(t, func(c *cluster) {
		c.raiseFormat()
		c.writeInTurn(50, 8*hop)
	})
}

func TestALoneWritersTokenIsStillHeldForTheFarthestRegion(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.raiseFormat()
		c.writeInTurn(5, 240*time.Millisecond)
	})
}

func TestWritesAreGatheredWheneverThatPays(t *testing.T) {
	inZones(t, func(c *cluster) {
		c.raiseFormat()
		stop := c.keepWriting(c.nodes[0], time.Millisecond)
		time.Sleep(400 * time.Millisecond)
		c.expectHaste("at 1,000 writes a second", 0, 0)
		stop()
		time.Sleep(2 * time.Second)
		c.expectHaste("after those", 0.99, 1)
		limitTheLog(c.nodes[1])
		time.Sleep(time.Second)
		c.expectHaste("while a node needs its cores", 0, 0)
	})
}
