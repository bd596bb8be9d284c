package feed

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// queueTime is how long proposals may queue beyond the door, at the voters and before this node applies them.
	queueTime = 200 * time.Millisecond
	// leastWindowNodes is how many nodes may each have a whole least window. More than that share them.
	leastWindowNodes = 8
	// A key with less than lightBytes unanswered does not wait for the window, which another may have filled.
	lightBytes = 32 << 10
	// rateGain is the weight of a sample that is below the rate. A higher one replaces it.
	rateGain = 1.0 / 8

	// burstBytes of small proposals, or about 6,000 writes, may wait at the door.
	burstBytes = 4 << 20
	// Once a key's queue has not been empty for standingTime, because the window is full, it holds no more than
	// the log commits in standingWork. That lasts until it has refused nothing for standingTime.
	standingTime = time.Second
	standingWork = 500 * time.Millisecond
	// The log has stalled, as it does in an election, if no probe has been answered for overdueTime. For recoveryTime
	// after that, the queues hold what it would have committed in outageTime, up to outageBytes.
	overdueTime  = probeInterval + 200*time.Millisecond
	recoveryTime = 5 * time.Second
	outageTime   = 4 * time.Second
	outageBytes  = 32 << 20
)

// leastWindowBytes is the window of a door that has seen no commits.
var leastWindowBytes = [voter.Lanes]int{voter.Small: 512 << 10, voter.Medium: 4 << 20, voter.Large: 16 << 20}

// door decides which of one lane's proposals go to the log, which wait, and which are refused. It is the only place
// where writes meet overload, and it uses no clock, lock or network.
//
// A proposal is under way from when it is sent until this node has applied its record. The window bounds the weight
// that is under way, and is
//
//	least window + rate × (least delay + queueTime)
//
// where the rate is that at which this node's proposals have lately been applied. While the log keeps up, that is more
// than is under way, and it grows with each round trip. Once the log or this node is saturated, the delay rises until
// about queueTime of work is queued beyond the door, and no further. The least window is what makes nodes' shares equal.
//
// The rest wait here, in a queue for each key, and the queues take turns. Small proposals are refused when their
// key has its share of the room. Heavier ones are few, and the memory for requests bounds them.
type door struct {
	lane voter.Lane
	// leastDelay is a proposal's round trip on an idle log, and nodes is about how many the cluster has.
	leastDelay time.Duration
	nodes      int

	queues map[string]*keyQueue
	// turns holds the queues that are not empty, and turn is the index of the next to give a proposal.
	turns []*keyQueue
	turn  int

	// underWayBytes is unansweredBytes and all that is in unapplied.
	underWayBytes, unansweredBytes int
	unapplied                      []delivery
	deliveredBytes                 int
	bytesPerSecond                 float64
	// provedAt is when the node's voter last answered a probe, and stalledAt when that was last too long ago.
	provedAt, stalledAt time.Time
}

type keyQueue struct {
	first, last            *proposal
	bytes, unansweredBytes int
	// since is when it was last empty, and refusedAt when it last refused a proposal.
	since, refusedAt time.Time
}

// departure is when a proposal was sent, and how much had been delivered by then.
type departure struct {
	at             time.Time
	deliveredBytes int
}

// delivery is proposals that were answered together, the last of their revisions, and the last one's departure.
type delivery struct {
	bytes    int
	revision tuple.Revision
	departure
}

func (d *door) bytesIn(period time.Duration) int { return int(d.bytesPerSecond * period.Seconds()) }

func (d *door) windowBytes() int {
	least := leastWindowBytes[d.lane] / max(d.nodes/leastWindowNodes, 1)
	return min(least+d.bytesIn(d.leastDelay+queueTime), d.lane.WindowBytes())
}

// refuses decides whether to refuse a key's next proposal.
func (d *door) refuses(key string, now time.Time) bool {
	q := d.queues[key]
	if d.lane != voter.Small || q == nil || q.first == nil {
		return false
	}
	if now.Sub(d.provedAt) > overdueTime {
		d.stalledAt = now
	}
	room := burstBytes
	switch {
	case now.Sub(d.stalledAt) < recoveryTime:
		room = max(room, min(d.bytesIn(outageTime), outageBytes))
	case now.Sub(q.refusedAt) < standingTime, now.Sub(q.since) > standingTime && d.underWayBytes > d.windowBytes()/2:
		room = min(room, d.bytesIn(standingWork))
	}
	if q.bytes < room/len(d.turns) {
		return false
	}
	q.refusedAt = now
	return true
}

// add puts a proposal at the end of its key's queue.
func (d *door) add(p *proposal, now time.Time) {
	q := d.queues[p.key]
	if q == nil {
		q = new(keyQueue)
		d.queues[p.key] = q
	}
	if q.first == nil {
		q.first, q.since, d.turns = p, now, append(d.turns, q)
	} else {
		q.last.next = p
	}
	q.last, q.bytes = p, q.bytes+p.weightBytes
}

func (d *door) empty() bool { return len(d.turns) == 0 }

// next returns the proposal whose turn it is, and counts it as under way. It returns nil if none waits, or the window
// has no room for it. One that is larger than the window goes alone.
func (d *door) next(now time.Time) *proposal {
	if d.empty() {
		return nil
	}
	d.turn %= len(d.turns)
	if d.underWayBytes > 0 && d.underWayBytes+d.turns[d.turn].first.weightBytes > d.windowBytes() {
		light := slices.IndexFunc(d.turns, func(q *keyQueue) bool { return q.unansweredBytes+q.first.weightBytes <= lightBytes })
		if light < 0 {
			return nil
		}
		d.turn = light
	}
	q := d.turns[d.turn]
	p := q.pop()
	if q.first == nil {
		d.turns = slices.Delete(d.turns, d.turn, d.turn+1)
	} else {
		d.turn++
	}
	p.departure = departure{now, d.deliveredBytes}
	d.underWayBytes += p.weightBytes
	d.unansweredBytes += p.weightBytes
	q.unansweredBytes += p.weightBytes
	return p
}

func (q *keyQueue) pop() *proposal {
	p := q.first
	q.first, p.next, q.bytes = p.next, nil, q.bytes-p.weightBytes
	return p
}

// remove takes the proposals that are no longer wanted out of the queues, and returns them.
func (d *door) remove(unwanted func(*proposal) bool) (removed []*proposal) {
	queues := d.turns
	d.turns = nil
	for _, q := range queues {
		old := *q
		q.first, q.bytes = nil, 0
		for old.first != nil {
			if p := old.pop(); unwanted(p) {
				removed = append(removed, p)
			} else {
				d.add(p, old.since)
			}
		}
	}
	return removed
}

// abandon stops counting a proposal that will have no answer.
func (d *door) abandon(p *proposal) {
	d.underWayBytes -= p.weightBytes
	d.answer(p)
}

// answer stops counting a proposal as unanswered. It stays under way until its delivery is applied.
func (d *door) answer(p *proposal) {
	d.unansweredBytes -= p.weightBytes
	d.queues[p.key].unansweredBytes -= p.weightBytes
}

// deliver notes that the log has answered some proposals together.
func (d *door) deliver(answered delivery) { d.unapplied = append(d.unapplied, answered) }

// apply frees the window of all that this node has applied, and takes the rate from each delivery: what was
// delivered while it was under way, over that time. Bunched answers cannot inflate that.
func (d *door) apply(applied tuple.Revision, now time.Time) {
	done := 0
	for ; done < len(d.unapplied) && d.unapplied[done].revision <= applied; done++ {
		e := &d.unapplied[done]
		d.underWayBytes -= e.bytes
		d.deliveredBytes += e.bytes
		sample := float64(d.deliveredBytes-e.deliveredBytes) / max(now.Sub(e.at), time.Millisecond).Seconds()
		d.bytesPerSecond = max(sample, d.bytesPerSecond+rateGain*(sample-d.bytesPerSecond))
	}
	d.unapplied = slices.Delete(d.unapplied, 0, done)
}
