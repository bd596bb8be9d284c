package feed

import (
	"context"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// A feed has stalled if two stallTimes with busyBatches or more are followed by one with none.
	stallTime   = 150 * time.Millisecond
	busyBatches = 8
	// reliefPoll is how soon a stand-in is dropped once it is not needed.
	reliefPoll = 10 * time.Millisecond
)

// coverStalls takes records from the standby too, while a busy feed has stalled. A voter whose machine
// has frozen or vanished resets nothing, and the probes take over a second to give up on it.
func (c *Client) coverStalls() {
	batches := &c.subscriptions.batches
	var earlier, previous uint64
	for seen := batches.Load(); pause.For(c.ctx, stallTime); {
		latest := batches.Load() - seen
		if seen += latest; latest == 0 && earlier+previous >= busyBatches {
			c.standIn(seen)
			earlier, previous = 0, 0
		} else {
			earlier, previous = previous, latest
		}
	}
}

// standIn subscribes on the standby, if there is one, until the usual subscriptions have had more than seen batches.
func (c *Client) standIn(seen uint64) {
	addr := c.standby.ready()
	if addr == "" {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	var receiving sync.WaitGroup
	receiving.Go(func() {
		defer cancel()
		_ = c.subscriptions.receive(ctx, addr, true, func(tuple.Revision) {}) // The usual subscriptions carry on regardless.
	})
	for ctx.Err() == nil && c.subscriptions.batches.Load() == seen {
		pause.For(ctx, reliefPoll)
	}
	cancel()
	receiving.Wait()
}
