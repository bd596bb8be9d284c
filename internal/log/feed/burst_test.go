package feed

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// timedWrite says when a write was sent, when it was acknowledged, and when every node had applied it.
type timedWrite struct{ sent, acknowledged, applied time.Time }

func (c *cluster) timeWrite(writer *node, metadataBytes int) timedWrite {
	p := writer.proposal(metadataBytes)
	_, _ = rand.Read(p.Metadata) // The log would compress zeros.
	w := timedWrite{sent: time.Now()}
	revision, err := writer.Propose(c.Context(), p)
	if err != nil {
		c.Errorf("write at %s: %v", writer.name, err)
	}
	w.acknowledged = time.Now()
	for slices.ContainsFunc(c.nodes, func(n *node) bool { return n.head() < revision }) {
		time.Sleep(5 * time.Millisecond)
	}
	w.applied = time.Now()
	return w
}

// The log takes 2 MB/s, and a node can apply 5.
func TestTheWritesThatWaitedForAnElectionAreUsableEverywhereSoonAfterTheirAcknowledgement(t *testing.T) {
	simulate(t, func(c *cluster) {
		for from := range c.regions {
			for to := range c.regions {
				c.network.ImitateTCP(from, to)
			}
		}
		ctx, cancel := context.WithTimeout(c.Context(), 4500*time.Millisecond)
		defer cancel()
		var writers sync.WaitGroup
		var mu sync.Mutex
		var writes []timedWrite
		for _, n := range c.nodes {
			n.perMiB.Store(int64(200 * time.Millisecond))
			writers.Go(func() {
				for pause.For(ctx, 20*time.Millisecond) {
					writers.Go(func() {
						w := c.timeWrite(n, 8000)
						mu.Lock()
						defer mu.Unlock()
						writes = append(writes, w)
					})
				}
			})
		}
		time.Sleep(2 * time.Second)
		killed := time.Now()
		c.kill[c.leader()]()
		writers.Wait()

		resumed, longestWait := time.Hour, time.Duration(0)
		for _, w := range writes {
			if w.sent.After(killed) {
				resumed = min(resumed, w.acknowledged.Sub(killed))
			}
			if w.acknowledged.After(killed) {
				longestWait = max(longestWait, w.applied.Sub(w.acknowledged))
			}
		}
		c.Logf("in simulated time, writes went on after %v, and a check would have waited up to %v", resumed, longestWait)
		if resumed > 1500*time.Millisecond || longestWait > 150*time.Millisecond {
			c.Error("want at most 1.5 s and 150 ms")
		}
	})
}
