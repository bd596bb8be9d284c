package feed

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// queueTime is how much longer than a probe a proposal may take. It covers syncs and the hold, and the rest is a queue.
	queueTime = 400 * time.Millisecond
	// tripCreep is how much each probe may raise the least trip, so that a longer route is learned in a minute or so.
	tripCreep = time.Millisecond
	// leastWindowBytes is the window for small proposals of a node that has had none committed lately.
	leastWindowBytes = 64 << 10
	// A delivery counts for its weight times windowTime over the time that it took, up to maxGain times.
	maxGain = 3
	// maxGapTime is the most that one gap between records counts for, so that an election does not close the window.
	maxGapTime = 200 * time.Millisecond

	// A key's small writes are refused once it has burstBytes waiting and roomTime's worth, or one has waited for overdueTime.
	burstBytes  = 4 << 20
	roomTime    = 2 * time.Second
	overdueTime = 4 * time.Second

	// A proposal waits only until its deadline is leastTripTime away, or half of its time is gone if that is later.
	leastTripTime = time.Second

	// applyPoll is how often a door with waiters looks at how far the node has applied the log.
	applyPoll = 5 * time.Millisecond
)

// door decides which of one lane's proposals go to the log, which wait, and which are refused.
//
// A proposal is under way from when it is sent until it is delivered: answered, and applied by this node. The weight
// that is under way is at most the window, which is the least window and what was delivered in the last windowTime.
// While the log keeps up that is more than is under way, and it grows with each round trip. Once the log or this node
// is saturated, a proposal takes a little over windowTime and no longer, however many are offered. So a flood waits
// here, where it delays no probe. The least window is what makes the nodes' shares equal.
//
// The rest wait in a queue for each client key. The queues take turns, so one key's flood keeps no other out.
// Only small writes are refused. Heavier ones are few, and the memory for requests bounds them.
type door struct {
	lane voter.Lane
	// applied returns the revision that this node has applied, or zero if nothing should wait for it.
	applied func() tuple.Revision

	mu     sync.Mutex // guards the fields below
	queues map[string]*keyQueue
	// turns holds the same queues, none of which is empty. The first goes next.
	turns list.List
	// underWayBytes includes all that is in unapplied.
	underWayBytes int
	unapplied     []answered
	// recentBytes is what has been delivered, each weight decayed by its age over windowTime, as of agedAt,
	// when the node had applied agedRevision.
	recentBytes  float64
	agedAt       time.Time
	agedRevision tuple.Revision
	// leastTrip is that of the node's probes, which take the same way as proposals but wait behind none.
	leastTrip time.Duration
	polling   bool
}

type keyQueue struct {
	key      string
	turn     *list.Element
	entrants list.List
	bytes    int
}

type entrant struct {
	bytes    int
	since    time.Time
	admitted chan struct{}
}

type answered struct {
	bytes    int
	revision tuple.Revision
	sent     time.Time
}

// enter waits until a proposal may be sent, which must then deliver or abandon. It returns change.ErrBusy at once
// if the proposal may be refused and its key has too many waiting. The context must have a deadline.
func (d *door) enter(ctx context.Context, key string, bytes int, refusable bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.advance()
	if d.turns.Len() == 0 && d.fits(bytes) {
		d.underWayBytes += bytes
		return nil
	}
	q := d.queues[key]
	if q == nil {
		q = &keyQueue{key: key}
		q.turn, d.queues[key] = d.turns.PushBack(q), q
	} else if refusable && d.full(q) {
		return change.ErrBusy
	}
	e := &entrant{bytes: bytes, since: time.Now(), admitted: make(chan struct{})}
	place := q.entrants.PushBack(e)
	q.bytes += bytes
	d.advance()

	d.mu.Unlock()
	e.wait(ctx)
	d.mu.Lock()
	select {
	case <-e.admitted:
		return nil
	default:
		d.remove(q, place)
		d.advance()
		return errKeptWaiting
	}
}

var errKeptWaiting = errors.New("other writes of this size kept this one waiting")

// wait gives up while there is still time for a trip. Otherwise a long queue would send only what is about to time out.
func (e *entrant) wait(ctx context.Context) {
	deadline, _ := ctx.Deadline()
	left := time.Until(deadline)
	late := time.NewTimer(left - min(left/2, leastTripTime))
	defer late.Stop()
	select {
	case <-e.admitted:
	case <-late.C:
	case <-ctx.Done():
	}
}

// deliver notes that the log has answered a proposal. The revision is zero if it made no record.
func (d *door) deliver(bytes int, sent time.Time, revision tuple.Revision) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unapplied = append(d.unapplied, answered{bytes, revision, sent})
	d.advance()
}

// abandon gives up on a proposal. The log may still have it, so a caller that leaves at once frees no room at once.
func (d *door) abandon(bytes int, sent time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	time.AfterFunc(d.windowTime()-time.Since(sent), func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.underWayBytes -= bytes
		d.advance()
	})
}

// noteTrip takes the time of a probe.
func (d *door) noteTrip(trip time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.leastTrip = min(trip, cmp.Or(d.leastTrip, trip)+tripCreep)
}

// windowTime is how much work the log is given.
func (d *door) windowTime() time.Duration { return d.leastTrip + queueTime }

func (d *door) fits(bytes int) bool {
	window := d.lane.WindowBytes()
	if d.lane == voter.Small {
		window = min(window, leastWindowBytes+int(d.recentBytes))
	}
	return d.underWayBytes == 0 || d.underWayBytes+bytes <= window
}

func (d *door) full(q *keyQueue) bool {
	room := max(burstBytes, int(d.recentBytes*float64(roomTime)/float64(d.windowTime())))
	oldest := q.entrants.Front().Value.(*entrant)
	return d.lane == voter.Small && (q.bytes >= room || time.Since(oldest.since) > overdueTime)
}

// advance frees the window of what has been applied, and fills it from the queues.
func (d *door) advance() {
	d.collect()
	for d.turns.Len() > 0 {
		q := d.turns.Front().Value.(*keyQueue)
		first := q.entrants.Front()
		e := first.Value.(*entrant)
		if !d.fits(e.bytes) {
			break
		}
		d.underWayBytes += e.bytes
		d.turns.MoveToBack(q.turn)
		d.remove(q, first)
		close(e.admitted)
	}
	if d.turns.Len() > 0 && !d.polling {
		d.polling = true
		time.AfterFunc(applyPoll, d.poll)
	}
}

func (d *door) poll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.polling = false
	d.advance()
}

func (d *door) collect() {
	applied := d.applied()
	d.age(applied)
	for len(d.unapplied) > 0 && (applied == 0 || d.unapplied[0].revision <= applied) {
		first := d.unapplied[0]
		took := max(time.Since(first.sent), d.windowTime()/maxGain)
		d.underWayBytes -= first.bytes
		d.recentBytes += float64(first.bytes) * float64(d.windowTime()) / float64(took)
		d.unapplied = d.unapplied[1:]
	}
}

// age decays recentBytes by the time for which the log has been committing. This node's own answers cannot show
// that: they come in bunches, between those of other nodes.
func (d *door) age(applied tuple.Revision) {
	now := time.Now()
	elapsed := now.Sub(d.agedAt)
	if d.underWayBytes > 0 && applied != 0 {
		if applied == d.agedRevision {
			return
		}
		elapsed = min(elapsed, maxGapTime)
	}
	d.recentBytes *= math.Exp(-float64(elapsed) / float64(d.windowTime()))
	d.agedAt, d.agedRevision = now, applied
}

func (d *door) remove(q *keyQueue, place *list.Element) {
	q.bytes -= q.entrants.Remove(place).(*entrant).bytes
	if q.entrants.Len() == 0 {
		d.turns.Remove(q.turn)
		delete(d.queues, q.key)
	}
}
