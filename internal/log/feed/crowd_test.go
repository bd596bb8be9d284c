package feed

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/mesh"
)

const largeRegion = 192

// Voters that are starting refuse every call, and those that are overloaded answer none in time.
func TestANodeOfALargeRegionDoesNotStormVotersThatAllFail(t *testing.T) {
	for _, refuse := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := &cluster{T: t, network: mesh.NewMemory(), regions: map[string]string{}}
			var calls atomic.Int64
			for _, region := range netem.Regions() {
				voter := c.listen(region, region)
				defer voter.Close()
				for _, method := range []string{message.ProbeMethod, message.PingMethod, message.MembersMethod, message.CheckpointMethod} {
					mesh.Handle(voter, method, func(ctx context.Context, _ any) (struct{}, error) {
						if calls.Add(1); !refuse {
							<-ctx.Done()
						}
						return struct{}{}, fault.Unavailable("not now")
					})
				}
			}
			endpoint := c.listen("node", netem.Regions()[0])
			defer endpoint.Close()
			client := Connect(Config{Endpoint: endpoint, RegionNodes: largeRegion, Voters: netem.Regions(), Logger: slog.New(slog.DiscardHandler)})
			var starting sync.WaitGroup
			defer starting.Wait()
			defer client.Close()
			starting.Go(func() { _, _ = client.Checkpoint(context.Background()) })
			const probes = 80
			time.Sleep(probes * probeInterval)
			if got := calls.Load(); got < probes || got > 5*probes {
				t.Errorf("refusing %v: the voters had %d calls, where a sound log gets %d", refuse, got, probes)
			}
		})
	}
}

// childOfLargeRegion adds a node that is fed by a relay, and that relay. The rest of the region is only named.
func (c *cluster) childOfLargeRegion(region string) *node {
	members := map[string]string{}
	for i := range largeRegion {
		members[fmt.Sprint(region, "-", i+1)] = ""
	}
	for i := 1; ; i++ {
		name := fmt.Sprint(region, "-", i)
		if relays := relay.Upstreams(name, members); relays != nil {
			c.addNode(relays[0], region).SetRelays(relays[0], members)
			child := c.addNode(name, region)
			child.SetRelays(name, members)
			return child
		}
	}
}

func TestANodeOfALargeRegionLeavesAVoterThatFailsJustAfterASearch(t *testing.T) {
	const region = "eu-north"
	for name, fail := range map[string]func(*cluster){
		"killed":  func(c *cluster) { c.kill[region]() },
		"cut off": func(c *cluster) { c.isolate(region) },
		"cut off, and so is the next": func(c *cluster) {
			child := c.nodes[len(c.nodes)-1]
			left := child.voters.current()
			c.isolate(region)
			<-left.ctx.Done()
			c.isolate(child.voters.current().addr)
		},
		"slow": func(c *cluster) { c.slow([]string{region}, c.hosts(), slownesses["delay"]) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				child := c.childOfLargeRegion(region)
				time.Sleep(2 * time.Second)
				stop := c.load(child)
				heal := c.isolate(region)
				for !child.searching.Load() {
					time.Sleep(10 * time.Millisecond)
				}
				heal()
				for child.searching.Load() {
					time.Sleep(10 * time.Millisecond)
				}
				fail(c)
				if c.expectFresh(8*time.Second, child); child.voters.current().addr == region {
					c.Error("the node has not left its voter")
				}
				c.expectPrompt(stop())
			})
		})
	}
}

func TestANodeOfALargeRegionThatHasJustMovedBearsALongerSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{RegionNodes: largeRegion, Voters: []string{"a", "b", "c", "d"}, Logger: slog.New(slog.DiscardHandler)}
		v := newVoters(t.Context(), config, func() bool { return false })
		expectMoveAfter := func(silence time.Duration, to string) {
			t.Helper()
			began, from := time.Now(), v.current().addr
			for v.note(from, healthy, true); v.current().addr == from; v.note(to, healthy, true) {
				time.Sleep(probeInterval)
			}
			if took := time.Since(began); took != silence {
				t.Errorf("the node left %s after %v, want %v", from, took, silence)
			}
		}
		expectMoveAfter(answerTimeout, "b")
		expectMoveAfter(unsettledTimeout, "c")
		time.Sleep(unsettledTime)
		expectMoveAfter(answerTimeout, "d")
	})
}

// A late voter makes every relay late alike. It could never catch up while it fed all their children too.
func TestChildrenReturnToRelaysThatAreAllLate(t *testing.T) {
	simulate(t, func(c *cluster) {
		const region = "eu-west"
		var nodes, children []*node
		members := map[string]string{}
		for i := range 3 * relay.FanOut {
			n := c.addNode(fmt.Sprint(region, "-", i+1), region)
			nodes, members[n.name] = append(nodes, n), ""
		}
		for _, n := range nodes {
			n.SetRelays(n.name, members)
			if relay.Upstreams(n.name, members) != nil {
				children = append(children, n)
			} else {
				c.network.Delay(region, n.name, 300*time.Millisecond)
			}
		}
		defer c.keepWriting(c.nodes[0], 100*time.Millisecond)()
		awaitBypassing := func(what string, suffices func(bypassing int) bool) {
			for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				bypassing := 0
				for _, child := range children {
					if child.subscriptions.hasSpares.Load() {
						bypassing++
					}
				}
				if suffices(bypassing) {
					return
				}
			}
			c.Fatalf("the children never %s their relays", what)
		}
		awaitBypassing("left", func(bypassing int) bool { return bypassing == len(children) })
		awaitBypassing("returned to", func(bypassing int) bool { return bypassing <= relay.FanOut })
	})
}
