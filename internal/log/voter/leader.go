package voter

import (
	"cmp"
	"crypto/rand"
	"time"

	"go.etcd.io/raft/v3"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// A lone voter whose nodes need their cores leaves loneGap after a batch for each request in it. That delays
	// nothing below 10,000 writes a second, and above it the batches grow until each sync is shared by dozens.
	loneGap = 100 * time.Microsecond
	// From loneRate writes a second it leaves the longest gap for any several nodes, each of whose frames would otherwise be a batch for all.
	loneRate = 12_000
	// idleInterval is how long the log's time may stand still.
	idleInterval = 500 * time.Millisecond
	// maxInFlightBytes bounds the entries that are appended but not yet applied.
	maxInFlightBytes = 64 << 20
	// maxQueueBytes bounds one lane's queue. A request that is dropped is sent again.
	maxQueueBytes = 256 << 20
	// maxFillTime is how long the core resolves requests before it turns to its heartbeats.
	maxFillTime = 20 * time.Millisecond
)

// leading is the state of one term as leader.
type leading struct {
	// sequencer is nil until the leader has applied all that earlier terms left it.
	sequencer     *sequence.Sequencer
	queues        [Lanes]queue
	inFlightBytes int
	overlaps      overlaps
	slowStart     slowStart
	// batchedAt is when the last batch was appended, and recordedAt when the last record was. Zero is never.
	batchedAt, recordedAt time.Time
	// batchedByWall and batchedByHardware are what those clocks showed at the last batch, or zero.
	batchedByWall, batchedByHardware tuple.Time
	// gapTermsPaidAt is the uptime by which each term that began at a gap has had its gapTermInterval.
	gapTermsPaidAt time.Duration
	// stamps has one for each batch with records, from the last that is applied.
	stamps []stamp
	// creditedAt is the uptime at which the lanes were last given credit, and batched counts the requests of the last batch.
	creditedAt time.Duration
	batched    int
	// decoder and prepared hold the small proposal that is being resolved.
	decoder  change.ProposalDecoder
	prepared sequence.Prepared
	// outshoneTicks counts the ticks for which another voter would have made a better leader.
	outshoneTicks int
	// slowMajorityTicks counts those for which every majority within reach has had a slow disk.
	slowMajorityTicks int
	// transferee, if set, is the voter that this one is about to hand over to. Nothing is appended meanwhile.
	transferee uint64
	// handedOver is set once it has tried to.
	handedOver bool
	// owesFork is set from the operator's declaration of a rollback until the next batch.
	owesFork bool
	// deaf is set while no majority is heard. The leader then sends no heartbeats or batches, in case the others
	// still hear it: they would elect nobody until Raft noticed, seconds later.
	deaf bool
}

// readyBytes is the size of the queues from which something may be appended.
func (l *leading) readyBytes() (size int) {
	for lane := range Lanes {
		if q := &l.queues[lane]; q.admits(lane, 0) {
			size += q.bytes
		}
	}
	return size
}

// heldBack reports whether requests are waiting for nodes to apply earlier ones.
func (l *leading) heldBack() bool {
	for lane := range Lanes {
		if q := &l.queues[lane]; q.bytes > 0 && !q.admits(lane, 0) {
			return true
		}
	}
	return false
}

// takeOffice starts resolving requests, once the entry that opened this voter's term is applied.
func (c *core) takeOffice() {
	if c.sequencer == nil && c.appliedTerm == c.term && c.leads() {
		c.sequencer = sequence.NewSequencer(c.machine)
		c.slowStart = newSlowStart(c.uptime(), c.reach())
	}
}

// enqueue takes a request for the next batch. One that is dropped will be sent again.
func (c *core) enqueue(r request) {
	if q := &c.queues[r.lane()]; c.leader == c.id && q.bytes+r.footprint() <= maxQueueBytes {
		if q.bytes > 0 || c.inFlightBytes > 0 {
			c.overlaps.add()
		}
		q.push(r, min(c.bytesIn(shortQueueTime), maxMessageBytes))
	}
}

// appendRequests appends a batch if one is needed, or returns how soon it will.
func (c *core) appendRequests() time.Duration {
	c.grantCredit()
	idle, readyBytes := time.Since(c.recordedAt) >= idleInterval || c.recordedAt.Before(c.clock.jumpedAt), c.readyBytes()
	needless := readyBytes == 0 && !idle
	paused := c.transferee != raft.None || c.deaf || c.members.PausesWritesFor(c.proposed)
	awaitsOnlyDisk := len(c.members.List) == 1 && c.diskBusy
	if needless || paused || awaitsOnlyDisk || c.inFlightBytes > maxInFlightBytes {
		return 0
	}
	roomBytes := c.slowStart.roomBytes(c.uptime())
	if roomBytes == 0 && !idle {
		return shortestCadence
	}
	if wait := c.batchGap() - time.Since(c.batchedAt); wait > 0 && min(readyBytes, roomBytes) < maxMessageBytes {
		return wait
	}
	began := time.Now()
	now, off, known := c.logTime()
	if !known || !c.leads() || c.transferring() {
		return 0
	}
	batch := c.fillBatch(began, now, off, idle)
	if err := c.raft.Propose(batch); err != nil {
		c.stop(err) // The sequencer is now ahead of the log. The checks above leave Raft no reason to refuse.
	}
	c.inFlightBytes += len(batch)
	c.slowStart.appended(c.uptime(), len(batch))
	return 0
}

// batchGap is the least time from the last batch to the next.
func (c *core) batchGap() time.Duration {
	switch {
	case len(c.members.List) > 1:
		return c.haste().Shorten(c.cadence.get())
	case len(c.nodesLimits()) > 1 && c.cadence.perSecond >= loneRate:
		return shortestCadence / 2
	case c.limit == NoLimit:
		return 0
	}
	return min(time.Duration(c.batched)*loneGap, shortestCadence/2)
}

// fillBatch makes a batch whose records bear the time now, which was read just after began.
func (c *core) fillBatch(began time.Time, now tuple.Time, off Offset, needsRecord bool) []byte {
	s := c.sequencer
	before, first := s.Revision(), c.batchedAt.IsZero()
	c.endTermAtGap()
	s.DoubtTime(off.TooLarge())
	if first && len(c.members.List) > 1 { // A lone voter's restart ends the connections that late proposals are on.
		s.TakeOver(now)
	}
	s.BoundTime(off.latest(now))
	s.Begin(now, began.Sub(cmp.Or(c.batchedAt, began)))
	c.batchedAt, c.batched = began, 0
	if before == 0 {
		s.Genesis(c.newCluster())
	}
	if c.life.OwesBreak() && c.recordedAt.IsZero() {
		s.Break()
	}
	// An old log is raised at once, since every process that can reach this one reads the oldest format that is served.
	// Such a log may owe an epoch that it had no way to record, and so may one that has no placement yet.
	oldest := c.config.Format.Oldest()
	if c.owesFork || (first && before != 0 && (c.life.OwesEpoch() || s.Format() < max(oldest, format.Level3))) {
		s.BeginEpoch(newEpochID(), c.owesFork || c.life.Forks(), c.life.DoubtedRecords(), oldest)
	}
	if first || c.owesFork {
		s.BeginTerm(c.nextTermNumber())
	}
	c.owesFork = false
	for lane := range Lanes {
		c.fillFrom(lane)
	}
	if needsRecord && s.Revision() == before {
		s.Tick()
	}
	if s.Revision() > before {
		c.forgetStamps()
		c.recordedAt, c.stamps = began, append(c.stamps, stamp{last: s.Revision(), at: began, doubted: off.TooLarge()})
	}
	return s.Finish()
}

// fillFrom resolves a lane's requests. Each lane that is ready gives at least one, so none starves.
func (c *core) fillFrom(lane Lane) {
	q, size, room := &c.queues[lane], 0, min(maxMessageBytes, c.slowStart.roomBytes(c.uptime()))
	for size < room && q.admits(lane, size) {
		if size > 0 && time.Since(c.batchedAt) >= maxFillTime {
			break
		}
		r := q.pop()
		size, c.batched = size+r.footprint(), c.batched+1
		c.resolve(&r)
	}
	if size > 0 {
		q.creditBytes -= size
		c.slowStart.weightBytes += size
		q.backlog.add(backlogged{last: c.sequencer.Revision(), at: c.uptime(), bytes: size})
	}
}

func (c *core) resolve(r *request) {
	switch {
	case r.Trim != nil:
		c.sequencer.Trim(r.Trim.ID, r.Trim.Through, r.Trim.Placement)
	case r.prepared != nil:
		c.sequencer.Propose(r.prepared)
	default:
		p, _ := c.decoder.Decode(r.Proposal) // It was decoded to be weighed.
		c.prepared.Reset(p)
		c.prepared.SizeBytes = len(r.Proposal)
		c.sequencer.Propose(&c.prepared)
	}
}

func (c *core) newCluster() (cluster ident.Cluster) {
	for _, field := range [][]byte{cluster.Name[:], cluster.HashKey[:], cluster.TokenKey[:]} {
		rand.Read(field)
	}
	if c.config.Format.Reads() >= format.Level5 { // A test may found a cluster as an early release did.
		rand.Read(cluster.SlotKey[:])
	}
	return cluster
}

func (c *core) tickLeader() {
	c.overlaps.tick()
	c.deaf = c.leader == c.id && !c.hearsMajority()
	c.giveWay()
	if c.sequencer != nil && c.leads() {
		c.drainBacklogs()
		c.yieldLeadership()
		c.handOver()
		c.completeSwap()
		c.commitAddresses()
	}
}
