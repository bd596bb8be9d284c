package feed

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// queueTime is how much longer than a probe a proposal may take. It covers syncs and applying, and the rest is a queue.
	queueTime = 400 * time.Millisecond
	// A proposal that takes lateTime longer than a probe has met a queue.
	lateTime = queueTime / 2
	// tripCreep is how much each probe may raise the least trip, so that a route that lengthens by degrees is learned too.
	tripCreep = time.Millisecond
	// A key may have lightBytes under way even if others have filled the window.
	lightBytes = 16 << 10
	// A delivery counts for its weight times windowTime over the time that it took, up to maxGain times.
	maxGain = 3
	// maxGapTime is the most that one gap between records counts for, so that an election does not close the window.
	maxGapTime = 200 * time.Millisecond

	// A key's small writes are refused once it has burstBytes waiting and roomTime's worth, or one has waited for overdueTime.
	burstBytes  = 4 << 20
	roomTime    = time.Second
	overdueTime = 4 * time.Second
	// A window takes some trips to open, so each burstDelay by which they have been held up gives a burst that room again.
	burstDelay = 300 * time.Millisecond
	// Medium writes of up to syncWriteBytes come in thousands, as from a directory sync. They are refused once their key has
	// syncRoomBytes waiting and roomTime's worth, which leaves memory for its small writes.
	syncWriteBytes, syncRoomBytes = 64 << 10, 16 << 20
	// A burst has become a flood once all of its key's proposals have met a queue beyond the door for standingTime,
	// or it overflows with one that has waited so long here. The room is then floodRoomTime's worth, or floodRoomBytes,
	// until nothing has been refused for floodMemory.
	standingTime   = time.Second
	floodRoomTime  = 300 * time.Millisecond
	floodMemory    = 2 * time.Second
	floodRoomBytes = 256 << 10
	// If the rate then falls, a write of the flood that has waited for floodWait is refused after all.
	floodWait = 2500 * time.Millisecond
	// A node trails once it has not applied a commit for trailTime. No small write then waits for longer than that.
	trailTime = time.Second
	// A stall of the log adds its length to either room, which shrinks again over recoveryFactor times as long.
	recoveryFactor = 8
	// slowStartLoss is about how much of a busy log's time a new leader's slow start costs. It adds to a burst's room.
	slowStartLoss = 500 * time.Millisecond
)

// leastWindowBytes is each lane's window on a node that has had none of its proposals committed lately.
var leastWindowBytes = [voter.Lanes]int{voter.Small: 64 << 10, voter.Medium: 2 << 20, voter.Large: 2 << 20}

// door decides which of one lane's proposals go to the log, which wait, and which are refused. It uses no clock, lock
// or network. It is the only place that refuses a write for its rate: the nodes' governors set that, the leader keeps
// to it, and the window here follows.
//
// A proposal is under way from when it is admitted until it is delivered: answered, and applied by this node. The weight
// that is under way is at most the window, which is the least window and what was delivered in the last windowTime.
// While the log keeps up that is more than is under way, and it grows with each round trip. Once the log or this node
// is saturated, a proposal takes a little over windowTime and no longer, however many are offered. So a flood waits
// here, where it delays no probe. The least window is what makes the nodes' shares equal.
//
// The rest wait in a queue for each client key. The queues take turns, so one key's flood keeps no other out.
// Only light writes are refused on arrival. Heavier ones are few, the memory for requests bounds them, and they are
// refused if they are still here when their time is nearly up.
type door struct {
	lane voter.Lane

	queues map[string]*keyQueue
	// turns holds the queues that are not empty, which have waitingBytes in all. The first goes next.
	turns        []*keyQueue
	waitingBytes int
	// underWayBytes includes all that is in unapplied and withheld.
	underWayBytes       int
	unapplied, withheld []delivery
	// recentBytes is what has been delivered, each weight decayed by its age over windowTime, as of agedAt,
	// when the node had applied agedRevision.
	recentBytes  float64
	agedAt       time.Time
	agedRevision tuple.Revision
	// plainBytes is recentBytes with every delivery counted for its weight alone.
	plainBytes float64
	// peakBytes is the most that deliveredBytes has lately been. It decays recoveryFactor times as slowly.
	peakBytes float64
	// stalled is how much of the log's recent stalls still adds to the room.
	stalled time.Duration
	// A gap between records may have been an election, after which the log starts slowly. So until recoversAt, lateness shows
	// no flood, and the room goes by bytesBeforeGap, which is what peakBytes was then. The last moment's rate would be too
	// low, since a dying leader's last records may straggle in.
	recoversAt     time.Time
	bytesBeforeGap float64
	// leastTrip is that of the node's probes, which take the same way as proposals but wait behind none.
	// detour is what is left of their last sudden rise. A queue that the window feeds rises by degrees, and a route at once.
	leastTrip, lastTrip, detour time.Duration
}

// keyQueue is one client key's part of a door.
type keyQueue struct {
	waiting                     []*proposal
	waitingBytes, underWayBytes int
	// Every delivery from lateSince to lateUntil met a queue beyond the door. Both are zero if the last one did not.
	lateSince, lateUntil time.Time
	lastTook             time.Duration
	// floodedAt is when a proposal was last refused as part of a flood.
	floodedAt time.Time
}

// delivery is proposals of one key that were admitted and answered together, and the last of their revisions.
type delivery struct {
	queue                  *keyQueue
	bytes                  int
	revision               tuple.Revision
	admittedAt, answeredAt time.Time
}

func newDoor(lane voter.Lane) door { return door{lane: lane, queues: map[string]*keyQueue{}} }

// enter puts a proposal at the end of its key's queue, or reports false to refuse it.
func (d *door) enter(p *proposal) bool {
	q := d.queues[p.key]
	if q == nil {
		q = new(keyQueue)
		d.queues[p.key] = q
	}
	if len(q.waiting) == 0 {
		d.turns = append(d.turns, q)
	} else if p.refusable && p.weightBytes <= syncWriteBytes && d.refuses(q, p.arrivedAt) {
		return false
	}
	p.inFlood = p.refusable && p.arrivedAt.Sub(q.floodedAt) <= floodMemory
	p.queue, q.waiting = q, append(q.waiting, p)
	d.countWaiting(q, p.weightBytes)
	return true
}

func (d *door) refuses(q *keyQueue, now time.Time) bool {
	waited := now.Sub(q.waiting[0].arrivedAt)
	excused := d.stalled + min(now.Sub(d.agedAt), overdueTime)
	if d.lane != voter.Small {
		return q.waitingBytes >= max(syncRoomBytes, d.burstRoomBytes(excused))
	}
	refused := q.waitingBytes >= d.burstRoomBytes(excused) || waited > overdueTime
	longRefused := refused && waited > standingTime+excused
	unexplained := q.standing() && !d.recovering()
	standing := unexplained || longRefused
	if !standing && now.Sub(q.floodedAt) > floodMemory {
		return refused
	}
	room := max(floodRoomBytes, d.bytesIn(floodRoomTime+excused))
	hasItsShare := d.waitingBytes >= room && q.waitingBytes >= room/len(d.turns)
	if refused || hasItsShare {
		q.floodedAt = now
	}
	return refused || hasItsShare
}

// burstRoomBytes is how much a key that is not flooding may have waiting.
func (d *door) burstRoomBytes(excused time.Duration) int {
	opening := min(int(burstBytes*(burstDelay+d.detour+excused)/burstDelay), syncRoomBytes)
	if d.recovering() {
		excused += slowStartLoss
	}
	return max(opening, d.bytesIn(roomTime+excused))
}

// sheds reports whether a proposal that waits must be refused because this node trails the log. Other nodes' writes
// may keep it behind for as long as they last, and its window then hardly opens. The key's next ones count as a flood.
func (d *door) sheds(p *proposal, now time.Time) bool {
	trails := len(d.unapplied) > 0 && now.Sub(d.unapplied[0].answeredAt) > trailTime
	shed := trails && p.refusable && d.lane == voter.Small && now.Sub(p.arrivedAt) > trailTime
	if shed {
		p.queue.floodedAt = now
	}
	return shed
}

func (d *door) empty() bool { return len(d.turns) == 0 }

// next returns the proposal whose turn it is, now under way, or nil if none may go. It must be followed by deliver,
// withhold or release. One that has waited too long comes out even if there is no room, to be released.
func (d *door) next(now time.Time) *proposal {
	if d.empty() {
		return nil
	}
	turn := 0
	if !d.fits(d.turns[0].waiting[0].weightBytes) {
		turn = slices.IndexFunc(d.turns, func(q *keyQueue) bool {
			return q.underWayBytes+q.waiting[0].weightBytes <= lightBytes || q.waiting[0].waitedTooLong(now)
		})
	}
	if turn < 0 {
		return nil
	}
	q := d.turns[turn]
	p := q.waiting[0]
	q.waiting[0], d.turns = nil, slices.Delete(d.turns, turn, turn+1)
	if len(q.waiting) > 1 {
		q.waiting, d.turns = q.waiting[1:], append(d.turns, q)
	} else {
		q.waiting = q.waiting[:0] // The next one has its place.
	}
	d.countWaiting(q, -p.weightBytes)
	d.countUnderWay(q, p.weightBytes)
	p.admittedAt = now
	return p
}

// remove takes the proposals that are no longer wanted out of the queues.
func (d *door) remove(unwanted func(*proposal) bool) {
	d.turns = slices.DeleteFunc(d.turns, func(q *keyQueue) bool {
		q.waiting = slices.DeleteFunc(q.waiting, func(p *proposal) bool {
			gone := unwanted(p)
			if gone {
				d.countWaiting(q, -p.weightBytes)
			}
			return gone
		})
		return len(q.waiting) == 0
	})
}

// deliver notes that the log has answered a proposal. The revision is zero if it made no record.
func (d *door) deliver(p *proposal, revision tuple.Revision, now time.Time) {
	if n := len(d.unapplied); n > 0 {
		if last := &d.unapplied[n-1]; last.queue == p.queue && revision == last.revision+1 &&
			last.bytes < lightBytes && p.admittedAt.Sub(last.admittedAt).Abs() < longestFrameGap {
			last.bytes, last.revision = last.bytes+p.weightBytes, revision
			return
		}
	}
	d.unapplied = append(d.unapplied, delivery{p.queue, p.weightBytes, revision, p.admittedAt, now})
}

// withhold gives up on a proposal that a voter has turned away, or may still have. Its room is freed only when a
// delivery's would be, or else a flood of them would pass the door at any rate.
func (d *door) withhold(p *proposal) {
	d.withheld = append(d.withheld, delivery{queue: p.queue, bytes: p.weightBytes, admittedAt: p.admittedAt})
}

// release gives up on a proposal that was never sent.
func (d *door) release(p *proposal) { d.countUnderWay(p.queue, -p.weightBytes) }

// noteTrip takes the time of a probe.
func (d *door) noteTrip(trip time.Duration) {
	if rise := trip - cmp.Or(d.lastTrip, trip); rise > lateTime/2 {
		d.detour = max(d.detour, rise)
	}
	d.leastTrip, d.lastTrip = min(trip, cmp.Or(d.leastTrip, trip)+tripCreep), trip
	d.detour = min(d.detour, trip-d.leastTrip)
}

// trip is how long a proposal takes that meets no queue.
func (d *door) trip() time.Duration { return d.leastTrip + d.detour }

// advance frees the window of what this node has applied, through a revision. Zero means that nothing should wait for that.
func (d *door) advance(applied tuple.Revision, now time.Time) {
	d.age(applied, now)
	for len(d.unapplied) > 0 {
		first := d.unapplied[0]
		if applied != 0 && first.revision > applied {
			break
		}
		d.unapplied = d.unapplied[1:]
		took := now.Sub(first.admittedAt)
		d.countUnderWay(first.queue, -first.bytes)
		d.recentBytes += float64(first.bytes) * float64(d.windowTime()) / float64(max(took, d.windowTime()/maxGain))
		d.plainBytes += float64(first.bytes)
		first.queue.lastTook = took
		first.queue.noteDelivery(took > d.trip()+lateTime, now)
	}
	for len(d.withheld) > 0 && now.Sub(d.withheld[0].admittedAt) >= d.windowTime() {
		d.countUnderWay(d.withheld[0].queue, -d.withheld[0].bytes)
		d.withheld = d.withheld[1:]
	}
}

// standing reports whether the key's proposals have long been meeting a queue beyond the door.
func (q *keyQueue) standing() bool { return q.lateUntil.Sub(q.lateSince) > standingTime }

func (q *keyQueue) noteDelivery(late bool, now time.Time) {
	switch {
	case !late:
		q.lateSince, q.lateUntil = time.Time{}, time.Time{}
	case now.Sub(q.lateUntil) > overdueTime:
		q.lateSince, q.lateUntil = now, now
	default:
		q.lateUntil = now
	}
}

// age decays recentBytes by the time for which the log has been committing. This node's own answers cannot show
// that: they come in bunches, between those of other nodes.
func (d *door) age(applied tuple.Revision, now time.Time) {
	elapsed := now.Sub(d.agedAt)
	d.peakBytes = max(d.peakBytes, d.deliveredBytes())
	if d.underWayBytes > 0 && applied != 0 {
		if applied == d.agedRevision {
			return
		}
		if elapsed > queueTime {
			d.stalled = min(d.stalled+elapsed, overdueTime)
		}
		if elapsed > maxGapTime {
			d.recoversAt, d.bytesBeforeGap = now.Add(voter.SlowStartTime), d.peakBytes
			elapsed = maxGapTime
		}
	}
	decay := math.Exp(-float64(elapsed) / float64(d.windowTime()))
	d.recentBytes *= decay
	d.plainBytes *= decay
	d.peakBytes *= math.Pow(decay, 1.0/recoveryFactor)
	d.stalled = max(d.stalled-elapsed/recoveryFactor, 0)
	d.agedAt, d.agedRevision = now, applied
}

func (d *door) recovering() bool { return d.agedAt.Before(d.recoversAt) }

// windowTime is how much work the log is given.
func (d *door) windowTime() time.Duration { return d.trip() + queueTime }

// deliveredBytes is what was delivered in the last windowTime.
func (d *door) deliveredBytes() float64 { return min(d.recentBytes, d.plainBytes) }

// bytesIn returns what is delivered in a period.
func (d *door) bytesIn(period time.Duration) int {
	delivered := d.deliveredBytes()
	if d.recovering() {
		delivered = max(delivered, d.bytesBeforeGap)
	}
	return int(delivered * float64(period) / float64(d.windowTime()))
}

func (d *door) fits(bytes int) bool {
	window := min(d.lane.WindowBytes(), leastWindowBytes[d.lane]+int(d.recentBytes))
	return d.underWayBytes == 0 || d.underWayBytes+bytes <= window
}

func (d *door) countWaiting(q *keyQueue, bytes int) {
	q.waitingBytes += bytes
	d.waitingBytes += bytes
}

func (d *door) countUnderWay(q *keyQueue, bytes int) {
	q.underWayBytes += bytes
	d.underWayBytes += bytes
	if invariants.Enabled {
		invariants.Assert(0 <= q.underWayBytes && q.underWayBytes <= d.underWayBytes,
			"a key has %d of the %d bytes that are under way", q.underWayBytes, d.underWayBytes)
	}
}
