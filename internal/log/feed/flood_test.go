package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/model/change"
)

// A write of the flood is nearly as heavy as a small one can be, so that few of them fill the door.
const floodBytes = 7 << 10

// tally is what became of the writes that one key offered.
type tally struct {
	mu                     sync.Mutex
	saved, refused, failed int
	slowestSave            time.Duration
}

// offer starts writes at a rate for a time, whatever becomes of the earlier ones, and waits for them all.
// Only a refusal that comes at once counts as one.
func (c *cluster) offer(nodes []*node, key string, perSecond int, period, timeout time.Duration) *tally {
	var t tally
	var writers sync.WaitGroup
	body := change.Body{Kind: change.Write, Author: key, Metadata: make([]byte, floodBytes)}
	for sent, start := 0, time.Now(); time.Since(start) < period; time.Sleep(20 * time.Millisecond) {
		for ; sent < int(time.Since(start)*time.Duration(perSecond)/time.Second); sent++ {
			n := nodes[sent%len(nodes)]
			writers.Go(func() {
				ctx, cancel := context.WithTimeout(c.Context(), timeout)
				defer cancel()
				began := time.Now()
				_, err := n.Commit(ctx, change.Proposal{ReadAt: n.head(), Body: body})
				t.mu.Lock()
				defer t.mu.Unlock()
				switch {
				case err == nil:
					t.saved, t.slowestSave = t.saved+1, max(t.slowestSave, time.Since(began))
				case errors.Is(err, change.ErrBusy) && time.Since(began) < 100*time.Millisecond:
					t.refused++
				default:
					t.failed++
				}
			})
		}
	}
	writers.Wait()
	return &t
}

const floodCapacity, floodTime = 200, 10 * time.Second // writes a second

func limitTheLog(n *node) { n.SetWriteLimit(func() int { return floodCapacity * floodBytes }) }

func slowTheNode(n *node) { n.perMiB.Store(int64(time.Second << 20 / floodCapacity / floodBytes)) }

// flood offers a multiple of the capacity through two nodes, and requires that no node and no other key suffers.
func (c *cluster) flood(bottleneck func(*node), times int, timeout time.Duration) (flood *tally, applied int64) {
	for _, n := range c.nodes {
		bottleneck(n)
	}
	time.Sleep(time.Second)
	var other *tally
	var clients sync.WaitGroup
	defer clients.Wait()
	clients.Go(func() { flood = c.offer(c.nodes[:2], "flood", times*floodCapacity, floodTime, timeout) })
	clients.Go(func() { other = c.offer(c.nodes[:3], "other", 6, floodTime, time.Minute) })
	c.expectFresh(floodTime, c.nodes...)
	applied = c.nodes[4].writes.Load()
	c.expectFresh(6*time.Second, c.nodes...)
	clients.Wait()
	if other.refused+other.failed > 0 || other.slowestSave > 2500*time.Millisecond {
		c.Errorf("another key's writes: %+v", other)
	}
	c.Logf("%d applied; the flood: %+v; the other key: %+v", applied, flood, other)
	return flood, applied
}

func TestAFloodIsRefusedAtTheDoor(t *testing.T) {
	for name, bottleneck := range map[string]func(*node){"the log": limitTheLog, "the nodes": slowTheNode} {
		for _, times := range []int{1, 3, 10} {
			t.Run(fmt.Sprint(times, " times the rate of ", name), func(t *testing.T) {
				simulate(t, func(c *cluster) {
					flood, applied := c.flood(bottleneck, times, time.Minute)
					if want := int64(0.8 * floodCapacity * floodTime.Seconds()); applied < want {
						c.Errorf("%d writes were applied during the flood, want %d", applied, want)
					}
					if (flood.refused > 0) != (times > 1) || flood.failed > 0 {
						c.Errorf("the flood's writes: %+v", flood)
					}
				})
			})
		}
	}
}

func TestAFloodWhoseCallersLeaveAtOnceIsHeldAtTheDoorToo(t *testing.T) {
	simulate(t, func(c *cluster) { c.flood(slowTheNode, 10, 20*time.Millisecond) })
}

func TestAFloodWithShortDeadlinesIsStillServed(t *testing.T) {
	simulate(t, func(c *cluster) {
		if flood, applied := c.flood(limitTheLog, 3, 2*time.Second); flood.saved < int(applied)*3/4 {
			c.Errorf("%d writes were applied, but only %d were acknowledged in time", applied, flood.saved)
		}
	})
}

func TestAnElectionRefusesNoWrite(t *testing.T) {
	simulate(t, func(c *cluster) {
		leader := c.leader()
		time.AfterFunc(3*time.Second, func() { c.isolate(leader) })
		// The pause holds about twice a burst.
		got := c.offer([]*node{c.nodeIn("us-west")}, "app", 800, 6*time.Second, time.Minute)
		if got.refused+got.failed > 0 || got.slowestSave > 2*time.Second {
			c.Errorf("the writes: %+v", got)
		}
		c.Logf("%+v", got)
	})
}

// Overloaded voters all answer late, so a node goes from one to the next.
func TestABusyNodeThatChangesVotersAllTheTimeSeldomResends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addrs := []string{"a", "b", "c"}
		v := newVoters(t.Context(), Config{Voters: addrs, Logger: slog.New(slog.DiscardHandler)}, func() bool { return true })
		const changes, gap = 30, 300 * time.Millisecond
		var recalledAt []time.Time
		var mu sync.Mutex
		for i := range changes {
			context.AfterFunc(v.entrust().ctx, func() {
				mu.Lock()
				defer mu.Unlock()
				recalledAt = append(recalledAt, time.Now())
			})
			time.Sleep(gap)
			v.replace(addrs[i%3], addrs[(i+1)%3])
		}
		synctest.Wait()
		mu.Lock()
		defer mu.Unlock()
		if got, want := len(slices.Compact(recalledAt)), 1+int(changes*gap/recallGap); got != want {
			t.Errorf("%d changes of voter recalled the proposals %d times, want %d", changes, got, want)
		}
	})
}

// lengthenRoute offers the bytes of 10,000 ordinary writes a second, which the log takes with ease, and adds a delay after some time.
func lengthenRoute(delay, after time.Duration) func(*testing.T) {
	return func(t *testing.T) {
		simulate(t, func(c *cluster) {
			n := c.nodeIn("us-east")
			time.AfterFunc(after, func() {
				for name := range c.voters {
					c.network.Delay(name, n.name, netem.RoundTrip(name, "us-east")/2+delay)
				}
			})
			got := c.offer([]*node{n}, "app", 900, after+4*time.Second, time.Minute)
			if got.refused+got.failed > 0 || got.slowestSave > 3*time.Second {
				c.Errorf("the writes: %+v", got)
			}
		})
	}
}

func TestARouteThatLengthensAtOnceRefusesNoWrite(t *testing.T) {
	for _, each := range []struct{ delay, after time.Duration }{
		{300 * time.Millisecond, 0}, {300 * time.Millisecond, 2 * time.Second}, {600 * time.Millisecond, 2 * time.Second},
	} {
		t.Run(fmt.Sprint("by ", each.delay, " after ", each.after, " of writes"), lengthenRoute(each.delay, each.after))
	}
}

func TestAnIdleNodeWhoseRouteLengthensMuchRefusesNoWrite(t *testing.T) {
	knownbug.Expect(t, "longer-route-taken-for-flood", "the writes:", lengthenRoute(600*time.Millisecond, 0))
}
