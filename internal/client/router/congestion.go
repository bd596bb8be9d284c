package router

import (
	"slices"
	"time"
)

// A node that cannot keep up reads its streams later and later, and would end by answering only checks that have
// expired. So checks are refused here, where that costs it nothing, for as long as its queue is too long.
//
// A pause, a burst and a longer route make messages wait too, but overload makes the wait go on growing. A small client
// cannot tell that from a congested network, so a node that many clients have overloaded also says that it is busy.
const (
	// maxQueueTime, beyond the node's distance, is how long a message may wait to be read.
	maxQueueTime = 50 * time.Millisecond
	// While the waits show overload, a link takes no check that it expects to wait over maxExpectedWait. That is a little
	// longer, so that they go on showing it for as long as the flood lasts.
	maxExpectedWait = maxQueueTime * 5 / 4
	// An episode of long waits is judged by their growth after its first settleTime. It ends with a break of episodeGap,
	// and is judged afresh after maxEpisode.
	settleTime = 250 * time.Millisecond
	episodeGap = 500 * time.Millisecond
	maxEpisode = 10 * time.Second
	// Fewer checks than leastBacklog are a millisecond's work. Their wait has another cause, such as a congested
	// network, and refusing them would not shorten it.
	leastBacklog = 256
)

// progress says how well a node is reading a link's messages.
type progress int32

const (
	keepingUp progress = iota
	// A node that is behind is passed over for another owner.
	behind
	overloaded
)

// queue follows the messages that a node has yet to read. It does no I/O.
type queue struct {
	// unread holds the times at which they were sent, and read counts those before them as the node does.
	unread []time.Time
	read   uint16
	// lastWait is how long the last message that was read had waited.
	lastWait time.Duration
	// The latest episode's first and last long waits, and the wait at which it settled.
	first, last time.Time
	settled     time.Duration
	grew        bool
	// saidBusy is when the node last did.
	saidBusy time.Time
}

func (q *queue) sent(now time.Time) { q.unread = append(q.unread, now) }

// newlyRead returns how many of the unread messages the node's count takes in.
func (q *queue) newlyRead(read uint16) int { return min(int(read-q.read), len(q.unread)) }

// update takes the node's count of the messages that it has read.
func (q *queue) update(read uint16, now time.Time, distance time.Duration) progress {
	if count := q.newlyRead(read); count > 0 {
		q.lastWait = now.Sub(q.unread[count-1]) - distance
		q.unread = slices.Delete(q.unread, 0, count)
	}
	q.read = read
	if len(q.unread) == 0 {
		return keepingUp
	}
	switch wait := now.Sub(q.unread[0]) - distance; {
	case wait <= lateTime:
		return keepingUp
	case wait > maxQueueTime && q.hasGrown(wait, now), wait >= maxQueueTime && q.isBusy(now):
		return overloaded
	default:
		return behind
	}
}

// isBusy reports whether the node has lately said that it is.
func (q *queue) isBusy(now time.Time) bool { return now.Sub(q.saidBusy) < episodeGap }

// isLong reports whether an episode of long waits is going on.
func (q *queue) isLong(now time.Time) bool { return now.Sub(q.last) < episodeGap }

// hasGrown notes a long wait.
func (q *queue) hasGrown(wait time.Duration, now time.Time) bool {
	if !q.isLong(now) || now.Sub(q.first) >= maxEpisode {
		q.first, q.grew = now, false
	}
	q.last = now
	if now.Sub(q.first) < settleTime {
		// After a lull, the oldest unread message has had only part of its wait. The rest would seem to be growth.
		q.settled = max(wait, q.lastWait)
	}
	q.grew = q.grew || wait > q.settled+maxQueueTime
	return q.grew
}
