package router

import (
	"slices"
	"time"
)

// intakePeriod is the least time over which a node's intake is measured.
const intakePeriod = 10 * time.Millisecond

// intake measures how fast a node reads a link's checks while they queue. That tells a new check's wait beforehand.
// The age of the oldest would tell it too late: by then a flood of four times the node's rate has queued four times as much.
// It does no I/O.
type intake struct {
	// unread has the number of checks in each message that the node has yet to read.
	unread []int
	// The node has read so many checks since a time, which is zero while there is no queue.
	since  time.Time
	checks int
	// periods has the time for a check in the last two. One of them may have held a pause.
	periods [2]time.Duration
}

func (n *intake) sent(checks int) { n.unread = append(n.unread, checks) }

// read takes the oldest messages out, and counts their checks.
func (n *intake) read(messages int) (checks int) {
	for _, count := range n.unread[:messages] {
		checks += count
	}
	n.unread, n.checks = slices.Delete(n.unread, 0, messages), n.checks+checks
	return checks
}

// update follows read. It returns the time that the node takes for each check, or zero if that is not known.
func (n *intake) update(now time.Time, queues bool) time.Duration {
	switch elapsed := now.Sub(n.since); {
	case !queues:
		*n = intake{unread: n.unread}
	case n.since.IsZero():
		n.since, n.checks = now, 0
	case elapsed >= intakePeriod && n.checks > 0:
		n.periods = [2]time.Duration{n.periods[1], elapsed / time.Duration(n.checks)}
		n.since, n.checks = now, 0
	}
	return min(n.periods[0], n.periods[1])
}

// expectedWait returns how long a new check would wait to be read, beyond the node's distance, or zero if that is not known.
func (l *link) expectedWait() time.Duration {
	each := time.Duration(l.timeForEach.Load())
	if each == 0 {
		return 0
	}
	return max(each*time.Duration(l.unread.Load())-l.node.roundTrip(), 0)
}

// refuses reports whether a check that has no better link than this one should fail at once.
func (l *link) refuses(k *Check) bool { return l.progress() == overloaded || l.isTooLateFor(k) }

// isTooLateFor reports whether a check would spend over half of the time that it can spare in the link's queue.
// A queue that is as long as its checks' deadlines has the node answer only those that have expired.
func (l *link) isTooLateFor(k *Check) bool {
	wait := l.expectedWait()
	return wait > lateTime && 2*wait > time.Until(k.deadline())-l.node.roundTrip()
}
