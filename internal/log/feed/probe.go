package feed

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// probeInterval leaves about 4 s of every lease for an election.
const probeInterval = 250 * time.Millisecond

// Probe returns a revision that covers every write acknowledged before the call. It costs a trip to a quorum.
func (c *Client) Probe(ctx context.Context) (tuple.Revision, error) { return c.probes.ask(ctx, 0) }

func (c *Client) probeNow(ctx context.Context) (tuple.Revision, error) {
	r, err := c.insist(ctx, probeMethod, request{})
	if err != nil {
		return 0, fault.Unavailable("a majority of regions did not confirm the newest revision: %v", err)
	}
	return r.Revision, c.checkEpoch(r)
}

// SetEpochCheck has every probe fail if check refuses the log's epoch: its revisions are then not the node's.
func (c *Client) SetEpochCheck(check func(token.Epoch) error) { c.epochCheck.Store(&check) }

func (c *Client) checkEpoch(probed reply) error {
	check := c.epochCheck.Load()
	_, numberBytes := binary.Uvarint(probed.Encoded)
	if check == nil || numberBytes <= 0 {
		return nil
	}
	return (*check)(token.Epochs(probed.Encoded[numberBytes:]).Last())
}

// keepProving sends the standing probes, which also tell which voters are worth using.
// It never waits for one, so a probe that is lost or stuck delays nothing.
func (c *Client) keepProving() {
	for {
		addrs, searching := c.voters.toProbe()
		for _, addr := range addrs {
			c.running.Go(func() { c.prove(addr) })
			if searching {
				c.running.Go(func() { c.ping(addr) })
			}
		}
		for _, l := range c.lanes {
			l.tend(c.probeTimes.least(), int(c.regionSize.Load())*len(c.Voters()))
			if next := c.voters.next(); searching && next != "" {
				c.running.Go(func() { l.prepare(next) })
			} else {
				l.standby.set("", nil)
			}
		}
		interval := probeInterval
		if c.proofs.live.Load() == nil && len(addrs) == 1 {
			interval = retryPause // The only voter may be starting in this very process.
		}
		if !pause.For(c.ctx, interval) {
			return
		}
	}
}

func (c *Client) prove(addr string) {
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	defer cancel()
	asked := time.Now()
	r, err := c.call(ctx, addr, probeMethod, request{Patient: true, Revision: c.progress(), Number: uint64(c.writeLimit())})
	if err == nil {
		err = c.checkEpoch(r)
	}
	if err == nil {
		c.probeTimes.add(time.Since(asked))
		c.proofs.add(proof{asked, r.Revision})
		c.subscriptions.grace.Store(int64(r.number()))
		c.subscriptions.expect(r.Revision)
		c.voters.learn(addr, r.Voters)
		if addr == c.voters.current().addr {
			c.lanes[voter.Small].noteProof()
		}
	}
	if time.Since(asked) <= answerLife { // A later answer does not say how the voter is now.
		c.voters.note(addr, healthy, err == nil)
	}
}

// ping finds a voter to be subscribed to already when an election ends.
func (c *Client) ping(addr string) {
	ctx, cancel := context.WithTimeout(c.ctx, answerLife)
	defer cancel()
	r, err := c.call(ctx, addr, pingMethod, request{})
	c.voters.setGrace(addr, time.Duration(r.number()))
	c.voters.note(addr, reachable, err == nil)
}

// probeTimes holds how long the standing probes of the last seconds took. A probe goes the way of a proposal, to the
// leader and a majority, but it waits behind none. So the least of them is a proposal's delay on an idle log.
type probeTimes struct {
	mu    sync.Mutex // guards times
	times []time.Duration
}

func (p *probeTimes) add(took time.Duration) {
	const kept = 32
	p.mu.Lock()
	defer p.mu.Unlock()
	p.times = append(p.times[max(len(p.times)+1-kept, 0):], took)
}

func (p *probeTimes) least() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.times) == 0 {
		return 0
	}
	return slices.Min(p.times)
}
