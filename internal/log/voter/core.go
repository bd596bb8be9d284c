package voter

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
)

const (
	// tickInterval is the grain of the core's timeouts.
	tickInterval = 50 * time.Millisecond
	// maxStepsPerRound bounds how many inbox steps share one round of disk writes and messages.
	maxStepsPerRound = 1024
	// maxMessageBytes is how much is batched into one entry or frame, unless a single item is larger.
	maxMessageBytes = 1 << 20
)

// core is the state that the voter's one loop owns.
type core struct {
	*Voter
	self    Member
	id      uint64
	started time.Time
	ticks   int
	cadence cadence
	// tickedAt is the uptime of the last tick, and wokeAt that of the last one to end a pause, or zero.
	tickedAt, wokeAt time.Duration
	// ticksAwake counts the ticks since then. Unlike the uptime, it does not grow while the loop is not running.
	ticksAwake int
	// calledUntil is just past the last tick at which a caller had yet to say who it is.
	calledUntil int
	// appliedAtTick is a ring of the applied index at the last ticks.
	appliedAtTick [momentTicks]uint64

	life life.Machine
	// raft is nil until the others have vouched for this voter.
	raft *raft.RawNode
	// term and leader are as of the last round.
	term, leader uint64
	// neededForKeysAt is the last tick at which new idempotency keys could not be left to the others.
	neededForKeysAt int

	applied
	memberships
	peering
	noting
	lapsing
	births
	leading
	writing
	election election
	requests requests
	reads    reads
	clock    timekeeper
	// limit is the cluster's, and nodeIsStrained is set if any node has one. See limit.go.
	limit          int
	nodeIsStrained bool
	// typicalRoomAt is the last uptime at which this disk had room, or a majority was not known to have.
	typicalRoomAt time.Duration
	recentRoom    recentRoom
	judging
}

func newCore(v *Voter, self Member) *core {
	c := &core{
		Voter: v, self: self, id: self.ID(), started: time.Now(), limit: NoLimit,
		applied: applied{machine: sequence.NewMachine(sequence.State{})},
		births:  births{newBirths: make(chan struct{}, 1)},
		peering: peering{peers: map[uint64]*peer{}},
		writing: writing{toDisk: make(chan []diskWrite, 1)},
	}
	c.election, c.reads = election{core: c}, reads{core: c}
	c.requests = requests{core: c, pending: map[change.RequestID]*pending{}}
	return c
}

// start does what need not wait for the loop, so that a lone voter is ready when Open returns.
func (c *core) start() {
	c.clock.hardware = c.hardware
	c.clock.readClock()
	if kept := c.marking.kept; kept != nil {
		c.bootClocks = kept.BootClocks()
	}
	config := life.Config{Self: c.self, Listed: c.config.Members, Reachable: c.config.isReachable(), Private: c.config.Private}
	config.Lockset, config.Copied = c.config.lockset(bootName()), c.config.isCopy()
	if config.Copied && config.Private {
		c.config.Logger.Warn("the data folder is a copy, so proxies and Go clients refuse this server. If it is to take the original's place, run `pemba promote`")
	}
	c.tell(life.Started{Config: config, Note: c.recall(), DiskIsLatest: c.marking.diskIsLatest, Clock: c.config.Clock(), Seed: rand.Uint64()})
	c.tickLife()
	c.publishStatus()
}

// run is the loop. It returns the reason why the voter stopped.
func (c *core) run() (err error) {
	defer func() {
		// Raft panics when its storage returns an error.
		if c.log.Err() != nil {
			_ = recover()
			err = c.log.Err()
		}
	}()
	ticker, batchTimer := time.NewTicker(tickInterval), time.NewTimer(time.Hour)
	defer ticker.Stop()
	defer batchTimer.Stop()
	for c.running.Err() == nil {
		if wait := c.round(); wait > 0 {
			batchTimer.Reset(wait)
		}
		select {
		case step := <-c.inbox:
			c.take(step)
			for range min(len(c.inbox), maxStepsPerRound) {
				c.take(<-c.inbox)
			}
			select {
			case <-ticker.C: // A full inbox must not space out the heartbeats.
				c.tick()
			default:
			}
		case <-ticker.C:
			c.tick()
		case <-batchTimer.C:
		case <-c.log.Failed():
			return c.log.Err()
		case <-c.running.Done():
		}
	}
	return errStopped
}

func (c *core) take(step func(*core)) {
	c.notePause()
	step(c)
}

func (c *core) tick() {
	c.notePause()
	if c.uptime()-c.tickedAt > healthyTime {
		c.wokeAt, c.ticksAwake = c.uptime(), 0
	}
	c.ticks, c.ticksAwake, c.tickedAt = c.ticks+1, c.ticksAwake+1, c.uptime()
	c.appliedAtTick[c.ticks%momentTicks] = c.appliedIndex
	c.tickClock()
	c.tickPeers()
	c.tickLimit()
	c.cadence.tick()
	c.tickRoom()
	c.tickKeys()
	c.tickLife()
	if c.raft != nil {
		c.tickFitness()
		c.election.tick()
		c.requests.tick()
		c.reads.tick()
		c.tickLeader()
	}
	c.publishStatus()
}

// round acts on all that the last steps left to do. It returns how soon a batch that is being held back is due.
func (c *core) round() (wait time.Duration) {
	c.notePause()
	appended := false
	for c.raft != nil && c.running.Err() == nil {
		forwardIn := c.requests.send()
		switch inFlight := c.inFlightBytes; {
		case c.sequencer == nil:
			wait = forwardIn
		case !appended: // One batch a round, so that no queue of requests keeps the core from its inbox.
			wait = c.appendRequests()
			appended = c.inFlightBytes > inFlight
		}
		c.reads.send()
		if !c.raft.HasReady() {
			break
		}
		c.handle(c.raft.Ready())
	}
	if appended && c.readyBytes() > 0 {
		wait = time.Nanosecond
	}
	c.flushDisk()
	c.requests.flushCallers()
	c.flushPeers()
	return wait
}

func (c *core) handle(ready raft.Ready) {
	c.reads.dropDoubtful(&ready)
	if status := c.raft.BasicStatus(); status.GetTerm() != c.term || status.Lead != c.leader {
		c.changeLeader(status.GetTerm(), status.Lead)
	}
	for _, m := range ready.Messages {
		c.route(m)
	}
	c.reads.confirm(ready.ReadStates)
}

// route hands a message from Raft to the disk, the state machine, a peer, or back to Raft.
func (c *core) route(m *raftpb.Message) {
	switch m.GetTo() {
	case raft.LocalAppendThread:
		c.store(m)
	case raft.LocalApplyThread:
		if err := c.apply(m.GetEntries()); err != nil {
			c.stop(err)
			return
		}
		for _, response := range m.GetResponses() {
			c.route(response)
		}
	case c.id:
		c.step(m)
	default:
		if !c.deaf || m.GetType() != raftpb.MsgHeartbeat {
			c.sendRaft(m)
		}
	}
}

// step gives Raft a message. It refuses only those from voters that it does not know, which is no fault here.
func (c *core) step(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgReadIndex && len(m.GetEntries()) == 1 {
		c.reads.tellTiming(m.GetEntries()[0].GetData())
	}
	if err := c.raft.Step(m); err != nil {
		c.config.Logger.Debug("dropped a Raft message", "type", m.GetType(), "cause", err)
	}
}

func (c *core) changeLeader(term, leader uint64) {
	c.noteLostLead()
	c.election.yieldsUntil = 0
	if term != c.term && leader == raft.None {
		c.election.await(term)
	}
	if leader != raft.None {
		c.election.terms = 0
		c.config.Logger.Info("the log has a leader", "leader", c.life.NameOf(leader), "term", term)
	}
	c.term, c.leader, c.leading = term, leader, leading{}
	c.tell(life.ViewChanged{})
	c.requests.redirect()
	c.reads.resend()
	c.publishStatus()
}

// leads reports whether this voter is the leader now, which a step since the last round may have changed.
func (c *core) leads() bool {
	if c.leader != c.id {
		return false
	}
	status := c.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == c.term
}

// justWoke reports whether answers that waited through a pause of this voter may still pass for recent ones.
func (c *core) justWoke() bool {
	now := c.uptime()
	return now-c.tickedAt > healthyTime || (c.wokeAt != 0 && now-c.wokeAt < 2*healthyTime)
}

// uptime is the voter's monotonic clock.
func (c *core) uptime() time.Duration { return time.Since(c.started) }
