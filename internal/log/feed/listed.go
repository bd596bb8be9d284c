package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/feed/fresh"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/platform/pause"
)

// listInterval is how often a node with no healthy voter reads its config again.
const listInterval = time.Second

// followList probes the voters that the operator has listed since the start, while no known one answers. All of those
// may have been replaced and stopped. An address that was ever known is skipped: its voter has left, and may have an old disk.
func (c *Client) followList(first []string) {
	known := map[string]bool{}
	for pause.For(c.ctx, listInterval) {
		for _, addr := range slices.Concat(first, c.Voters()) {
			known[addr] = true
		}
		if !c.searching.Load() {
			continue
		}
		for _, v := range c.configured.current() {
			if !known[v.Addr] {
				c.running.Go(func() { c.prove(v.Addr) })
			}
		}
	}
}

// followHints is followList, for addresses that the operator has not given. A copy of the log begins an epoch, which could
// pass for the log's next. So it probes only a voter that has the node's history already.
func (c *Client) followHints(hinted func(context.Context) []string) {
	for pause.For(c.ctx, listInterval) {
		own := c.clusterName()
		if !c.searching.Load() || own == (message.ClusterName{}) {
			continue
		}
		ctx, cancel := context.WithTimeout(c.ctx, fresh.ProbeTimeout)
		known := c.Voters()
		var pings sync.WaitGroup
		for _, addr := range slices.DeleteFunc(hinted(ctx), func(addr string) bool { return slices.Contains(known, addr) }) {
			pings.Go(func() {
				if r, err := c.exchange(ctx, addr, message.PingMethod, message.Request{Cluster: own}); err == nil && r.Cluster == own {
					c.prove(addr)
				}
			})
		}
		pings.Wait()
		cancel()
	}
}
