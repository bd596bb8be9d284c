package feed

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/feed/lag"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// The steady load is 70 KB/s that do not compress.
const loadBytes, loadInterval = 7000, 100 * time.Millisecond

var slownesses = map[string]netem.Slowness{
	"delay":        {Delay: 900 * time.Millisecond},
	"rising delay": {Delay: 3 * time.Second, Ramp: 20 * time.Second},
	"narrow link":  {BytesPerSecond: 30_000},
	"loss":         {Loss: 0.4},
	"stutter":      {Stutter: netem.Stutter{Running: 50 * time.Millisecond, Stopped: 1500 * time.Millisecond}},
}

func (c *cluster) hosts() []string { return slices.Collect(maps.Keys(c.regions)) }

// slow puts one bottleneck in the way of all that some hosts send to others.
func (c *cluster) slow(from, to []string, s netem.Slowness) (mend func()) {
	obstruct := func(o mesh.Obstacle) {
		for _, a := range from {
			for _, b := range to {
				c.network.Obstruct(a, b, o)
			}
		}
	}
	obstruct(netem.NewBottleneck(s, 1))
	return func() { obstruct(nil) }
}

// service is what some writes got. A write is done once it is acknowledged, and applied by its node.
type service struct{ slowestWrite, longestPause time.Duration }

// expectPrompt fails unless each write, and each pause between two, ended within a proof of freshness.
func (c *cluster) expectPrompt(got service) {
	const limit = 3500 * time.Millisecond
	c.Logf("the slowest write took %v of simulated time, and the longest pause %v", got.slowestWrite, got.longestPause)
	if max(got.longestPause, got.slowestWrite) > limit {
		c.Fail()
	}
}

// load writes steadily through a node.
func (c *cluster) load(n *node) (stop func() service) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	var mu sync.Mutex
	var got service
	doneAt := time.Now()
	write := func() {
		began, p := time.Now(), n.proposal(loadBytes)
		rand.Read(p.Metadata)
		revision, err := n.Propose(ctx, p)
		if err != nil && ctx.Err() == nil {
			c.Errorf("a write at %s: %v", n.name, err)
			cancel()
		}
		for n.head() < revision && pause.For(ctx, loadInterval) {
		}
		mu.Lock()
		defer mu.Unlock()
		got = service{max(got.slowestWrite, time.Since(began)), max(got.longestPause, time.Since(doneAt))}
		doneAt = time.Now()
	}
	writers.Go(func() {
		for pause.For(ctx, loadInterval) {
			writers.Go(write)
		}
	})
	stop = func() service {
		cancel()
		writers.Wait()
		return got
	}
	c.Cleanup(func() { stop() })
	return stop
}

func TestANodeLeavesASlowVoterUntilItHasProvedItself(t *testing.T) {
	const region = "eu-north"
	for name, slowness := range slownesses {
		for _, way := range []string{"out", "in", "both ways", "to its node"} {
			t.Run(fmt.Sprint(name, " ", way), func(t *testing.T) {
				simulate(t, func(c *cluster) {
					n, voter := c.nodeIn(region), []string{region}
					c.load(c.nodes[0])
					stop := c.load(n)
					time.Sleep(time.Second)
					receivers := map[string][]string{"out": c.hosts(), "both ways": c.hosts(), "to its node": {n.name}}
					senders := map[string][]string{"in": c.hosts(), "both ways": c.hosts()}
					mendOut, mendIn := c.slow(voter, receivers[way], slowness), c.slow(senders[way], voter, slowness)
					c.expectFresh(12*time.Second, c.nodes...)
					away := n.voters.current()
					c.expectFresh(12*time.Second, c.nodes...)
					if away.addr == region || away.ctx.Err() != nil {
						c.Errorf("the node used %s, and then %s", away.addr, n.voters.current().addr)
					}
					mendOut()
					mendIn()
					c.expectFresh(15*time.Second, c.nodes...)
					if got := n.voters.current().addr; got != region {
						c.Errorf("after the repair the node still uses %s", got)
					}
					c.expectPrompt(stop())
				})
			})
		}
	}
}

// Only proposals show this fault, so the node tries the voter again after each probation.
func TestWritesGoRoundASlowLinkToTheVoter(t *testing.T) {
	for name, slowness := range slownesses {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				n := c.nodeIn("eu-north")
				stop := c.load(n)
				time.Sleep(time.Second)
				c.slow([]string{n.name}, []string{"eu-north"}, slowness)
				c.expectFresh(30*time.Second, c.nodes...)
				c.expectPrompt(stop())
			})
		})
	}
}

func TestNoWriteIsLeftInALinkThatHasLostARace(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodeIn("eu-north")
		chosen, small := n.voters.current(), n.lanes[voter.Small]
		c.load(n)
		time.Sleep(time.Second)
		c.slow([]string{n.name}, []string{chosen.addr}, slownesses["narrow link"])
		if pause.For(chosen.ctx, 10*time.Second) {
			c.Fatal("the node has not left its voter")
		}
		leftAt := time.Now()
		time.Sleep(time.Second)
		small.mu.Lock()
		defer small.unlock()
		small.sweep(time.Now(), func(p *proposal) {
			if p.arrivedAt.Before(leftAt) {
				c.Errorf("a write from %v before the node left its voter is still unanswered", leftAt.Sub(p.arrivedAt))
			}
		})
	})
}

func TestAChildFollowsItsRelayAwayFromAVoterOnANarrowLink(t *testing.T) {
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
		c.load(c.nodes[0])
		stop := c.load(child)
		time.Sleep(5 * time.Second)
		narrow := netem.Slowness{BytesPerSecond: 1_000_000}
		mend := c.slow([]string{region}, c.hosts(), narrow)
		if c.expectFresh(20*time.Second, nodes...); child.voters.current().addr == region {
			c.Error("the child still uses the slow voter")
		}
		mend()
		if c.expectFresh(10*time.Second, nodes...); child.voters.current().addr != region {
			c.Error("the child has not returned")
		}
		c.expectPrompt(stop())
	})
}

func TestAFloodMovesNoNode(t *testing.T) {
	simulate(t, func(c *cluster) {
		var choices []choice
		for _, n := range c.nodes {
			n.SetWriteLimit(func() int { return floodCapacity / 10 * floodBytes })
			choices = append(choices, n.voters.current())
		}
		c.offer(c.nodes, "flood", floodCapacity, floodTime, time.Minute)
		for i, n := range c.nodes {
			if choices[i].ctx.Err() != nil {
				c.Errorf("%s left its voter", n.name)
			}
		}
	})
}

func TestSlownessThatNoOtherVoterWouldMendMovesNoNode(t *testing.T) {
	for name, slowness := range map[string]netem.Slowness{
		"rising delay": {Delay: 1500 * time.Millisecond, Ramp: 10 * time.Second},
		"narrow link":  {BytesPerSecond: 50_000},
	} {
		for _, where := range []string{"from every voter", "to every node"} {
			t.Run(fmt.Sprint(name, " ", where), func(t *testing.T) {
				simulate(t, func(c *cluster) {
					c.load(c.addNode("writer", "us-east"))
					var names []string
					var choices []choice
					nodes := c.nodes[:len(c.voters)]
					for _, n := range nodes {
						names, choices = append(names, n.name), append(choices, n.voters.current())
					}
					for i, region := range netem.Regions() {
						if where == "from every voter" {
							c.slow([]string{region}, names, slowness)
						} else {
							c.slow(netem.Regions(), names[i:i+1], slowness)
						}
					}
					const samples = 300
					trials := 0
					for range samples {
						time.Sleep(200 * time.Millisecond)
						for _, n := range nodes {
							sources, _ := n.voters.subscribe(true)
							trials += len(sources) - 1
						}
					}
					for i, n := range nodes {
						if choices[i].ctx.Err() != nil {
							c.Errorf("%s left its voter", n.name)
						}
					}
					share := float64(trials) / float64(samples*len(nodes))
					if c.Logf("nodes had a second stream for %.0f%% of the time", 100*share); share > 0.2 {
						c.Fail()
					}
				})
			})
		}
	}
}

// The voter answers often enough to seem alive, but would take seconds to pass on the writes that it holds.
func TestNoWriteIsLeftWithAVoterThatWasFoundSlow(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodeIn("eu-north")
		left, small := n.voters.entrust(), n.lanes[voter.Small]
		f := &flight{sent: []*proposal{{}}, owedSince: time.Now()}
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go func() {
			for pause.For(ctx, loadInterval) {
				c.must(small.settle(f, message.Answers{}))
			}
		}()
		n.voters.measure(func(lags *lag.Judge, _ time.Time) { lags.Outrun(left.addr) })
		if n.voters.note(n.voters.next(), healthy, true); left.ctx.Err() == nil {
			c.Fatal("the node has not recalled its writes")
		}
		recalledAt := time.Now()
		small.drain(ctx, f, left)
		if kept := time.Since(recalledAt); kept > 2*time.Second {
			c.Errorf("the slow voter kept the writes for %v after their recall", kept)
		}
	})
}
