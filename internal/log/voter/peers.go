package voter

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/recovery"
)

const (
	pingTicks   = 5
	healthyTime = life.HealthyTime
	// tripSamples is how many round trips a peer's is the least of.
	tripSamples = 8
	// distanceTime is how long a round trip counts towards a peer's distance, at least.
	distanceTime = 5 * time.Minute
)

// peering is what a voter knows of the others.
type peering struct {
	peers map[uint64]*peer
	// quietUntil is the tick before which no further refused voter is logged.
	quietUntil int
}

type peer struct {
	Member
	id uint64
	// Entries and small requests travel on bulk, so that a large entry delays no heartbeat, and other requests on heavy.
	control, bulk, heavy *link
	disconnect           context.CancelFunc

	// epoch counts the peer's restarts that this voter has heard of.
	epoch int
	// report is its last answer to a ping, or nil. Package life knows when that came, and whether it is still good.
	report   *report
	trips    []time.Duration
	distance distance
	// receivedBytes counts what its streams have brought. Their goroutines add to it.
	receivedBytes atomic.Int64
	// doubted is set if a stream from the peer has ended since that report.
	doubted bool
	// restarted is set from its start until it answers a request for pre-votes, or this voter has a leader.
	restarted bool
	// redialledAt is the uptime at which its links were last replaced for its silence.
	redialledAt time.Duration
	// heardOfAt is the uptime at which another voter last said that it was up.
	heardOfAt time.Duration
	// answerDueAt is the uptime by which it should report, since it has taken a call.
	answerDueAt time.Duration
	// listensSince is the uptime since which all its reports have said Listening, in any of its runs, or zero.
	listensSince time.Duration
}

// distance is the least round trip of the last minutes, which is the network's. The latest ones also hold the
// queues of two machines, and the leader's is always the busiest, so by them every leader would look misplaced.
type distance struct {
	period            time.Duration
	current, previous time.Duration
}

func (d *distance) add(trip, now time.Duration) {
	if period := 1 + now/distanceTime; period != d.period {
		if d.period == 0 {
			d.current = trip
		}
		d.period, d.previous, d.current = period, d.current, trip
	}
	d.current = min(d.current, trip)
}

func (d *distance) get() time.Duration { return min(d.current, d.previous) }

func (p *peer) linkFor(r request) *link {
	if r.lane() == Small {
		return p.bulk
	}
	return p.heavy
}

func (p *peer) roundTrip() time.Duration {
	if len(p.trips) == 0 {
		return 0
	}
	return slices.Min(p.trips)
}

func (c *core) healthy(p *peer) bool {
	return p != nil && p.report != nil && c.life.Healthy(p.id, c.uptime())
}

// sound reports whether a peer is healthy, and has recovered.
func (c *core) sound(p *peer) bool { return c.healthy(p) && p.report.Standing == recovery.Sound }

func (c *core) reportedAt(p *peer) time.Duration {
	_, answeredAt := c.life.Heard(p.id)
	return answeredAt
}

func (c *core) healthyVoters() []*peer { return c.otherVoters(c.healthy) }

func (c *core) soundVoters() []*peer { return c.otherVoters(c.sound) }

func (c *core) otherVoters(test func(*peer) bool) (voters []*peer) {
	for _, s := range c.life.Membership().List {
		if p := c.peers[s.ID()]; p != nil && s.Voting() && test(p) {
			voters = append(voters, p)
		}
	}
	return voters
}

func (c *core) upVoters() (ids []uint64) {
	for _, p := range c.otherVoters(func(p *peer) bool { return c.isUp(p.id) }) {
		ids = append(ids, p.id)
	}
	return ids
}

// heardByOthers reports whether another voter has heard a peer within life.DemotionTime. Its word outlasts that by up to healthyTime.
func (c *core) heardByOthers(p *peer) bool {
	return p != nil && c.uptime()-p.heardOfAt < life.DemotionTime-2*healthyTime
}

// connect makes links to a voter, in place of any to another address.
func (c *core) connect(m Member) {
	p := c.peers[m.ID()]
	if p == nil {
		p = &peer{id: m.ID(), disconnect: func() {}}
		c.peers[p.id] = p
	}
	p.Member, p.distance = m, distance{}
	c.openLinks(p)
}

func (c *core) openLinks(p *peer) {
	p.disconnect()
	ctx, cancel := context.WithCancel(c.running)
	p.disconnect = cancel
	p.control = c.openLink(ctx, p.Member, func(c *core) { c.ping(p) })
	p.bulk = c.openLink(ctx, p.Member, func(c *core) { c.lostEntries(p) })
	p.heavy = c.openLink(ctx, p.Member, func(c *core) { c.lostRequests(p, p.heavy) })
}

func (c *core) openLink(ctx context.Context, to Member, opened func(*core)) *link {
	l := &link{queue: make(chan *envelope, maxQueuedEnvelopes)}
	c.publishAwareness()
	greeting := c.life.Hello(to.Name)
	if c.config.Endpoint != nil && to.Addr != "" {
		c.workers.Go(func() { c.keepOpen(ctx, l, to.Addr, greeting, opened) })
	}
	return l
}

func (c *core) tickPeers() {
	c.redialSilentPeers()
	if c.ticks%pingTicks != 0 && c.life.Sound() && c.leader != raft.None && !c.heldBack() {
		return
	}
	for _, p := range c.peers {
		c.ping(p)
	}
}

func (c *core) ping(p *peer) {
	c.envelopeFor(p, p.control, 0).Ping = &ping{Incarnation: c.life.Claim().Run, Uptime: c.uptime(), Applied: historyOf(&c.machine.Checkpoint).Last}
}

func (c *core) answerPing(p *peer, asked ping) {
	if !c.claimIsSynced(p.id) {
		return
	}
	if e := p.control.filling; e != nil && e.Report != nil && e.Report.Ping.Incarnation != asked.Incarnation {
		c.flushLink(p, p.control) // The answers to a trial and to a ping must not replace each other.
	}
	_, roomBytes := c.room.RoomBytes()
	c.envelopeFor(p, p.control, 0).Report = &report{
		Ping: asked, Testimony: c.life.Testify(p.id, asked.Applied, c.config.Format.Reads()),
		Clock: c.clock.readClock(), SettledTime: c.clock.settledTime(), RememberedTime: c.clock.rememberedTime(),
		TimeSlack: c.clock.reckoning.slack, TimeContested: c.clock.reckoning.contested, ClockStopped: c.clock.clockStopped, Cost: c.cost(), SyncTime: c.syncTime(),
		OnwardTrip: time.Duration(c.onwardTrip.Load()), Reach: c.reach(), Followed: c.followedHere(), SendingLarge: c.sendingLarge(),
		Limits: c.nodesLimits(), LacksKeys: c.lacksKeys() || !c.life.Warm(), LacksTrail: c.lacksTrail(), Least: c.room.Least(), RoomBytes: roomBytes,
		Pace: c.fitness.Pace(), Objection: c.fitness.Objection(), Haste: c.haste(), ShortHanded: c.shortHanded(),
		SyncsQuickly: c.syncsQuickly(), Hears: c.upVoters(), Listening: c.life.Listening(), BootClock: c.readBootClock(),
	}
}

func (c *core) hearReport(p *peer, cluster life.Cluster, r *report) {
	if r.Ping.Incarnation != c.life.Claim().Run {
		c.hearTrial(r.Ping)
		return
	}
	now := c.uptime()
	p.report, p.doubted, p.restarted = r, false, p.restarted && c.leader == raft.None
	if p.listensSince = cmp.Or(p.listensSince, now); !r.Listening {
		p.listensSince = 0
	}
	if now-r.Ping.Uptime < healthyTime { // A later answer could hide as much lost time.
		c.noteBootClock(r.BootClock)
	}
	p.trips = append(p.trips[max(len(p.trips)+1-tripSamples, 0):], now-r.Ping.Uptime)
	p.distance.add(now-r.Ping.Uptime, now)
	c.tell(life.Answered{From: p.id, Cluster: cluster, Testimony: r.Testimony})
	for _, id := range r.Hears {
		if other := c.peers[id]; other != nil && c.members.Votes(p.id) && c.isUp(p.id) {
			other.heardOfAt = now
		}
	}
}
