package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/feed/relay"
)

// widen gives a region three nodes for each at the top of its tree.
func (c *cluster) widen(region string) (relays, children []*node) {
	nodes, members := []*node{c.nodeIn(region)}, map[string]string{c.nodeIn(region).name: ""}
	for i := range 3*relay.FanOut - 1 {
		n := c.addNode(fmt.Sprint(region, "-", i+1), region)
		nodes, members[n.name] = append(nodes, n), ""
	}
	for _, n := range nodes {
		if n.SetRelays(n.name, members); relay.Upstreams(n.name, members) == nil {
			relays = append(relays, n)
		} else {
			children = append(children, n)
		}
	}
	return relays, children
}

// A slow voter makes every relay late, so their children turn to it, and it excuses the relays. That
// must not excuse the voter itself.
func TestAWideRegionLeavesASlowVoter(t *testing.T) {
	const region = "eu-north"
	for name, slowness := range map[string]netem.Slowness{
		"delay":        {Delay: 1500 * time.Millisecond},
		"rising delay": {Delay: 3 * time.Second, Ramp: 10 * time.Second},
		"narrow link":  {BytesPerSecond: 800_000},
	} {
		for _, way := range []string{"to all", "to the relays"} {
			t.Run(name+" "+way, func(t *testing.T) {
				simulate(t, func(c *cluster) {
					relays, children := c.widen(region)
					slowed := c.hosts()
					if way == "to the relays" { // The children then hear the voter well before their relays.
						slowed = nil
						for _, n := range relays {
							slowed = append(slowed, n.name)
						}
					}
					stopRelay, stopChild := c.load(relays[0]), c.load(children[0])
					time.Sleep(3 * time.Second)
					c.slow([]string{region}, slowed, slowness)
					c.expectFresh(15*time.Second, slices.Concat(relays, children)...)
					if slices.ContainsFunc(relays, func(n *node) bool { return n.voters.current().addr == region }) {
						c.Error("a relay still uses the slow voter")
					}
					c.expectPrompt(stopRelay())
					c.expectPrompt(stopChild())
				})
			})
		}
	}
}
