package feed

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

// A write of the flood weighs as much as a small one can at the door, so that few of them fill it. To keep the test
// quick, the weight is that of a field which a write does not carry: at the voters it has the least.
const floodWeight, floodBytes = 7 << 10, 256

// tally is what became of the writes that one key offered.
type tally struct {
	mu                         sync.Mutex
	saved, refused             int
	slowestSave, slowestRefuse time.Duration
	// slowestLaterSave leaves out the writes that began while a flood could not be told from a burst.
	slowestLaterSave time.Duration
}

// offer starts writes at a rate for a time, whatever becomes of the earlier ones, and waits for them all.
func (c *cluster) offer(nodes []*node, key string, perSecond int, period time.Duration) *tally {
	const interval = 20 * time.Millisecond
	var t tally
	var writers sync.WaitGroup
	body := change.Body{Kind: change.Write, Author: key, Metadata: make([]byte, floodBytes/4), Data: make([]byte, floodWeight)}
	for sent, start := 0, time.Now(); time.Since(start) < period; time.Sleep(interval) {
		for ; sent < int(time.Since(start)*time.Duration(perSecond)/time.Second); sent++ {
			n := nodes[sent%len(nodes)]
			writers.Go(func() {
				began := time.Now()
				_, err := n.Commit(c.Context(), change.Proposal{ReadAt: n.head(), Body: body})
				t.mu.Lock()
				defer t.mu.Unlock()
				switch {
				case err == nil:
					t.saved, t.slowestSave = t.saved+1, max(t.slowestSave, time.Since(began))
					if began.Sub(start) > 2*standingTime {
						t.slowestLaterSave = max(t.slowestLaterSave, time.Since(began))
					}
				case errors.Is(err, change.ErrBusy):
					t.refused, t.slowestRefuse = t.refused+1, max(t.slowestRefuse, time.Since(began))
				case !c.Failed():
					c.Errorf("a write of %s: %v", key, err)
				}
			})
		}
	}
	writers.Wait()
	return &t
}

func TestAFloodIsRefusedAtTheDoor(t *testing.T) {
	const capacity, period = 300, 8 * time.Second // writes a second
	for bottleneck, slow := range map[string]func(*node){
		"the log":   func(n *node) { n.SetWriteLimit(func() int { return capacity * floodBytes }) },
		"the nodes": func(n *node) { n.perMiB.Store(int64(time.Second << 20 / capacity / (floodBytes / 4))) },
	} {
		for _, times := range []int{1, 10} {
			t.Run(fmt.Sprint(times, " times the rate of ", bottleneck), func(t *testing.T) {
				simulate(t, func(c *cluster) {
					for _, n := range c.nodes {
						slow(n)
					}
					time.Sleep(time.Second)
					var flood, other *tally
					var clients sync.WaitGroup
					defer clients.Wait()
					clients.Go(func() { flood = c.offer(c.nodes[:2], "flood", times*capacity, period) })
					clients.Go(func() { other = c.offer(c.nodes[:2], "other", 5, period) })
					c.expectFresh(period, c.nodes...)
					applied := c.nodes[4].writes.Load()
					clients.Wait()
					if want := int64(0.8 * capacity * period.Seconds()); applied < want {
						c.Errorf("%d writes were applied during the flood, want %d", applied, want)
					}
					if (flood.refused > 0) != (times > 1) || flood.slowestRefuse > 0 {
						c.Errorf("%d writes were refused, one after %v", flood.refused, flood.slowestRefuse)
					}
					// The first writes also wait for both nodes' bursts to be committed.
					const longest, burstTime = 2500 * time.Millisecond, 2 * burstBytes * time.Second / (capacity * floodWeight)
					if flood.slowestLaterSave > longest || flood.slowestSave > longest+burstTime {
						c.Errorf("a write took %v, and one that came after the first burst %v", flood.slowestSave, flood.slowestLaterSave)
					}
					if other.refused > 0 || other.slowestSave > 500*time.Millisecond {
						c.Errorf("%d of another key's writes were refused, and one took %v", other.refused, other.slowestSave)
					}
					c.Logf("flood: %+v, other: %+v", flood, other)
				})
			})
		}
	}
}

func TestAnElectionRefusesNoWrite(t *testing.T) {
	simulate(t, func(c *cluster) {
		leader := c.leader()
		time.AfterFunc(2*time.Second, func() { c.isolate(leader) })
		// The pause holds several times a burst.
		got := c.offer([]*node{c.nodeIn("us-west")}, "app", 1500, 4*time.Second)
		if got.refused > 0 {
			c.Errorf("%d writes were refused", got.refused)
		}
		c.Logf("%+v", got)
	})
}
