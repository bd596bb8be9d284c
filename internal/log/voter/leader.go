package voter

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// idleInterval is how long the log's time may stand still.
	idleInterval = 500 * time.Millisecond
	// maxInFlightBytes bounds the entries that are appended but not yet applied.
	maxInFlightBytes = 64 << 20
	// maxFillTime is how long the core resolves requests before it turns to its heartbeats.
	maxFillTime = 20 * time.Millisecond
)

// leading is the state of one term as leader.
type leading struct {
	// sequencer is nil until the leader has applied all that earlier terms left it.
	sequencer     *sequence.Sequencer
	queues        [Lanes]queue
	inFlightBytes int
	// batchedAt is when the last batch was appended, and recordedAt when the last record was. Zero is never.
	batchedAt, recordedAt time.Time
	// creditedAt is the uptime at which the lanes were last given credit.
	creditedAt time.Duration
	// decoder and prepared hold the small proposal that is being resolved.
	decoder  change.ProposalDecoder
	prepared sequence.Prepared
	// worseTicks counts the ticks for which another voter would have made a better leader.
	worseTicks int
	// heir, if set, is the voter that this one is about to hand over to. Nothing is appended meanwhile.
	heir uint64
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
	}
}

// enqueue takes a request for the next batch. The voters' windows bound the queues. A voter that does not lead drops
// the request, and its sender, which is about to learn of another term, sends it again.
func (c *core) enqueue(r request) {
	if c.leader == c.id {
		c.queues[r.lane()].push(r, min(c.bytesIn(lightTime), maxMessageBytes))
	}
}

// appendRequests appends a batch if one is needed, or returns how soon it will.
func (c *core) appendRequests() time.Duration {
	c.grantCredit()
	idle, readyBytes := time.Since(c.recordedAt) >= idleInterval, c.readyBytes()
	alone, needed := len(c.members.Seats) == 1, readyBytes > 0 || idle
	if !needed && !c.cadence.busy() || c.inFlightBytes > maxInFlightBytes || c.heir != raft.None || alone && c.diskBusy {
		return 0
	}
	if wait := c.cadence.get() - time.Since(c.batchedAt); wait > 0 && readyBytes < maxMessageBytes && c.gathers() {
		return wait
	}
	now, known := c.logTime()
	if !needed || !c.leads() || c.raft.BasicStatus().LeadTransferee != raft.None || !known && c.sequencer.Revision() == 0 {
		return 0
	}
	batch := c.fillBatch(now, idle)
	if err := c.raft.Propose(batch); err != nil {
		c.stop(err) // The sequencer is now ahead of the log. The checks above leave Raft no reason to refuse.
	}
	c.inFlightBytes += len(batch)
	return 0
}

// gathers reports whether entries keep to the cadence. A lone voter's do only when several nodes keep it busy: the frames
// of a single node are gathered already, and its callers may be waiting for each answer.
func (c *core) gathers() bool {
	return len(c.members.Seats) > 1 || c.cadence.busy() && len(c.nodesLimits()) > 1
}

func (c *core) fillBatch(now tuple.Time, needsRecord bool) []byte {
	s := c.sequencer
	before := s.Revision()
	began := time.Now()
	s.Begin(now, began.Sub(cmp.Or(c.batchedAt, began)))
	c.batchedAt = began
	if before == 0 {
		s.Genesis(newCluster())
	}
	if c.lossAccepted && c.recordedAt.IsZero() {
		s.Break()
	}
	if (c.lossAccepted || !c.warm) && c.recordedAt.IsZero() && before != 0 {
		s.BeginEpoch(newEpochID())
	}
	for lane := range Lanes {
		c.fillFrom(lane)
	}
	if needsRecord && s.Revision() == before {
		s.Tick()
	}
	if s.Revision() > before {
		c.recordedAt = time.Now()
	}
	return s.Finish()
}

// fillFrom resolves a lane's requests. Each lane that is ready gives at least one, so none starves.
func (c *core) fillFrom(lane Lane) {
	const perClockReading = 16
	q, size := &c.queues[lane], 0
	for taken := 0; size < maxMessageBytes && q.admits(lane, size); taken++ {
		if taken > 0 && (lane != Small || taken%perClockReading == 0) && time.Since(c.batchedAt) >= maxFillTime {
			break
		}
		r := q.pop()
		size += r.footprint()
		c.resolve(&r)
	}
	if size > 0 {
		q.creditBytes -= size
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

func newCluster() (cluster ident.Cluster) {
	for _, field := range [][]byte{cluster.Name[:], cluster.HashKey[:], cluster.TokenKey[:]} {
		rand.Read(field)
	}
	return cluster
}

func newEpochID() token.EpochID {
	var random [4]byte
	rand.Read(random[:])
	return max(token.EpochID(binary.BigEndian.Uint32(random[:])), 1)
}

// logTime returns the lower median of the voters' clocks, which one wrong clock among three or more cannot move.
// Without a majority of clocks it returns zero and false, and the log's time stands still.
func (c *core) logTime() (tuple.Time, bool) {
	clocks := []tuple.Time{tuple.Time(c.config.Clock().UnixMicro())}
	for _, p := range c.healthyVoters() {
		clocks = append(clocks, p.report.Clock+tuple.Time((c.uptime()-p.heardAt+p.roundTrip()/2).Microseconds()))
	}
	if len(clocks) < c.roster.quorum() {
		return 0, false
	}
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2], true
}

func (c *core) tickLeader() {
	if c.sequencer != nil && c.leads() {
		c.drainBacklogs()
		c.yieldLeadership()
		c.handOver()
		c.completeSwap()
	}
}
