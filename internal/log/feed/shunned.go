package feed

import (
	"context"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// A node asks its relay which voters to shun every relayPoll while there is a sign of trouble, and otherwise every quietRelayPoll.
const relayPoll, quietRelayPoll = 500 * time.Millisecond, 20 * time.Second

// heedRelay makes a node shun the voters that its relay does. The node takes no records from them, so it cannot see
// for itself that a link which carries its probes is too narrow for its proposals.
func (c *Client) heedRelay() {
	var shunned []string
	var askedAt time.Time
	for pause.For(c.ctx, relayPoll) {
		relays := *c.subscriptions.relays.Load()
		troubled := len(shunned) > 0 || c.subscriptions.hasSpares.Load()
		switch {
		case len(relays) == 0:
			shunned = nil
		case troubled || time.Since(askedAt) >= quietRelayPoll:
			shunned, askedAt = c.askRelays(relays), time.Now()
		}
		c.voters.setShunnedByRelay(shunned)
	}
}

// askRelays returns the answer of the first relay that gives one.
func (c *Client) askRelays(relays []string) []string {
	for _, addr := range relays {
		ctx, cancel := context.WithTimeout(c.ctx, answerTimeout)
		shunned, err := mesh.Call[struct{}, []string](ctx, c.endpoint, addr, message.ShunnedMethod, struct{}{})
		cancel()
		if err == nil {
			return shunned
		}
	}
	return nil
}

func (v *voters) serveShunned(context.Context, struct{}) ([]string, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(v.addrs(), func(addr string) bool { return !v.shuns(addr) }), nil
}

func (v *voters) setShunnedByRelay(addrs []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.shunnedByRelay = addrs
}

// shuns reports whether this node or a relay above it has found a voter slow.
func (v *voters) shuns(addr string) bool {
	return v.lags.Slow(addr) || slices.Contains(v.shunnedByRelay, addr)
}

// foundSlow is shuns, for a caller that does not hold the lock.
func (v *voters) foundSlow(addr string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.shuns(addr)
}

// SlowVoters returns the addresses of the voters that this node has left, and that still answer too slowly.
func (c *Client) SlowVoters() (addrs []string) {
	v := c.voters
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, s := range v.ranked {
		if v.lags.StillSlow(time.Now(), s.addr) {
			addrs = append(addrs, s.addr)
		}
	}
	return addrs
}

// SlowRelay returns the address of this node's relay if that is up, but a spare has had to stand in for it. Otherwise it returns "".
func (c *Client) SlowRelay() string {
	if relays := *c.subscriptions.relays.Load(); len(relays) > 0 && c.subscriptions.relayTrails.Load() {
		return relays[0]
	}
	return ""
}
