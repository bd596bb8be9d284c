package feed

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// listInterval is how often a node with no healthy voter reads its config again.
const listInterval = time.Second

// followList probes the voters that the operator has listed since the start, while no known one answers. All of those
// may have been replaced and stopped. An address that was ever known is skipped: its voter has left, and may have an old disk.
func (c *Client) followList(first []string, listed func() []string) {
	known := map[string]bool{}
	for pause.For(c.ctx, listInterval) {
		for _, addr := range slices.Concat(first, c.Voters()) {
			known[addr] = true
		}
		if !c.searching.Load() {
			continue
		}
		for _, addr := range listed() {
			if !known[addr] {
				c.running.Go(func() { c.prove(addr) })
			}
		}
	}
}
