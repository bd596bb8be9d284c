package feed

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/log/feed/fresh"
	"quillhouse.example/pemba/internal/log/feed/lag"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// probeInterval leaves about 4 s of every lease for an election.
const probeInterval = 250 * time.Millisecond

// Fresh reports whether a snapshot at the applied revision may stand for the present, as fresh.Proofs.Fresh does.
func (c *Client) Fresh(applied tuple.Revision) bool { return c.proofs.Fresh(applied) }

// HasWrites is Fresh for a snapshot in which nothing can expire.
func (c *Client) HasWrites(applied tuple.Revision) bool { return c.proofs.HasWrites(applied) }

// ReadHardwareClock makes FrozenSince hold for the calls that have arrived so far. It can take hardwareclock.HungTime.
func (c *Client) ReadHardwareClock() { c.proofs.Hardware.Refresh() }

// FrozenSince reports whether a snapshot that is Fresh needs a new probe all the same, as fresh.Proofs.FrozenSince does.
func (c *Client) FrozenSince(applied tuple.Revision) bool { return c.proofs.FrozenSince(applied) }

// CheckTime refuses to let a snapshot's time stand for the present, while the log's time is in doubt.
func (c *Client) CheckTime(snapshotTime tuple.Time) error {
	if problem := c.proofs.Offset(snapshotTime).Problem(); problem != "" {
		return fault.Unavailable("expiry cannot be judged, as %s", problem)
	}
	return nil
}

// LogTimeAt returns a time that the log's clock will have reached at a moment, as fresh.Proofs.LogTimeAt does.
func (c *Client) LogTimeAt(moment time.Time) tuple.Time { return c.proofs.LogTimeAt(moment) }

// JustCommitted reports whether the log has acknowledged a proposal of this node within the last second.
func (c *Client) JustCommitted() bool {
	at := c.acknowledgedAt.Load()
	return at != nil && time.Since(*at) < time.Second
}

// Probe returns a revision that covers every write acknowledged before the call. It costs a trip to a quorum.
func (c *Client) Probe(ctx context.Context) (tuple.Revision, error) { return c.probes.Ask(ctx, 0) }

func (c *Client) probeNow(ctx context.Context) (tuple.Revision, error) {
	asked := c.proofs.Now()
	r, err := c.insist(ctx, message.ProbeMethod, message.Request{})
	if err != nil {
		return 0, fault.Unavailable("a majority of regions did not confirm the newest revision: %v", err)
	}
	if timing := r.Timing(); timing.Offset.TooLarge() {
		c.proofs.Accept(asked, r.Revision, timing)
	}
	return r.Revision, nil
}

// keepProving sends the standing probes, which also tell which voters are worth using.
// It never waits for one, so a probe that is lost or stuck delays nothing.
func (c *Client) keepProving() {
	for sinceSearch := maxCrowding; ; sinceSearch++ {
		c.raceDue.Store(true)
		r, hasTurn := c.voters.toProbe(), sinceSearch >= c.voters.crowd.factor()
		c.searching.Store(r.searching)
		c.startCalls(r, hasTurn)
		if len(r.addrs) > 1 && hasTurn {
			sinceSearch = 0
		}
		interval := probeInterval
		if c.proofs.Empty() && len(r.addrs) == 1 {
			interval = min(c.voters.crowd.retryPause(), probeInterval) // The only voter may be starting in this very process.
		}
		if !pause.For(c.ctx, interval) {
			return
		}
	}
}

// startCalls makes one round's calls. Between its turns to search (see crowd), a node only probes the chosen voter.
func (c *Client) startCalls(r round, hasTurn bool) {
	if !hasTurn {
		r.addrs = []string{r.chosen}
	}
	asksAll := r.searching && hasTurn
	for _, addr := range r.addrs {
		if addr == r.chosen {
			c.running.Go(func() { c.prove(addr) })
		} else {
			c.inquireOnce(addr, message.ProbeMethod, c.prove)
		}
		if asksAll {
			c.inquireOnce(addr, message.PingMethod, c.ping)
		}
		if asksAll || c.voters.isPassedOver(addr) {
			c.inquireOnce(addr, message.MembersMethod, c.askForMembers)
		}
	}
	hedging := r.searching || c.voters.chosenLags()
	mayPing := hasTurn || c.hasWrites()
	if next := c.voters.next(); hedging && mayPing && !asksAll && next != "" { // So that it can take hedges.
		c.inquireOnce(next, message.PingMethod, c.ping)
	}
}

func (c *Client) prove(addr string) {
	ctx, cancel := context.WithTimeout(c.ctx, fresh.ProbeTimeout)
	defer cancel()
	sent := c.proofs.Now()
	asked := sent.Time
	c.voters.measure(func(lags *lag.Judge, _ time.Time) { lags.Asked(asked, addr) })
	r, err := c.call(ctx, addr, message.ProbeMethod, message.Request{Patient: true, Revision: c.progress(), Number: uint64(c.writeLimit())})
	if err == nil {
		c.proofs.Accept(sent, r.Revision, r.Timing())
		if addr == c.voters.current().addr { // One that is only being compared may be well ahead of this region.
			for _, l := range c.lanes {
				l.noteTrip(time.Since(asked))
			}
			c.subscriptions.allowance.Store(int64(r.RelayAllowance()))
			c.subscriptions.expect(r.Revision)
		}
		c.following.reassure()
		c.voters.learn(addr, r.Voters, r.MembershipIndex())
	}
	c.voters.measure(func(lags *lag.Judge, now time.Time) {
		if err != nil {
			lags.Failed(addr, asked)
			return
		}
		lags.Excuse(now, time.Duration(r.Number()))
		lags.Answered(now, addr, asked, r.Revision)
	})
	if err == nil || time.Since(asked) <= answerTimeout { // A later failure does not say how the voter is now.
		c.voters.note(addr, healthy, err == nil)
	}
}

// ping finds a voter to be subscribed to already when an election ends.
func (c *Client) ping(addr string) {
	ctx, cancel := context.WithTimeout(c.ctx, c.voters.pingTimeout(addr))
	defer cancel()
	asked := time.Now()
	r, err := c.call(ctx, addr, message.PingMethod, message.Request{})
	c.voters.measure(func(lags *lag.Judge, now time.Time) { lags.Excuse(now, time.Duration(r.Number())) })
	c.voters.notePing(addr, time.Since(asked))
	c.voters.note(addr, reachable, err == nil)
}
