package api

import (
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/budget"
)

// A node proposes a write only if its caller has not hung up. But the node may be paused between
// that look and the sending. If the write has no deadline, nothing would then keep it from landing
// long after the hang-up. So each attempt at such a write gets a short limit, which the leader
// judges. If that passes, the log rejects the attempt for good, and the node looks and tries again.
//
// A large write or an import is too dear to try again merely because it is slow. So its short limit
// is a change.Lease, which the node renews for as long as the caller waits.

const (
	// leastLife outlasts an election. An attempt gets twice as long as others have lately taken, if that
	// is more, so that a slow log is not given every write twice.
	leastLife = 2 * time.Second
	// Each lifeBytes of a proposal add a second. One of over maxRepeatedBytes is too dear to send twice.
	lifeBytes, maxRepeatedBytes = 64 << 10, 256 << 10
	// A lease is twice as long as that of the attempt before, up to maxDoublings times.
	maxDoublings = 4
)

// attempts follows those of one call.
type attempts struct {
	// lookedAt, if set, is when the port looked for a hang-up on behalf of the next attempt. Any other
	// attempt looks after it has been given its limit.
	lookedAt time.Time
	// first and last are when those attempts began.
	first, last time.Time
	sizeBytes   int
	// leased counts the attempts that have had a lease.
	leased int
}

// writeKind tells apart the writes that wait in different queues.
type writeKind struct {
	keyName string
	lane    voter.Lane
}

// next returns when the next attempt ends. Its life grows with the time that the call has taken.
func (a *attempts) next(slowest time.Duration, sizeBytes int) time.Time {
	a.sizeBytes = sizeBytes
	if a.last, a.lookedAt = a.lookedAt, (time.Time{}); a.last.IsZero() {
		a.last = time.Now()
	}
	if a.first.IsZero() {
		a.first = a.last
	}
	return a.last.Add(max(leastLife, 2*slowest, 2*a.last.Sub(a.first)) + uploadTime(sizeBytes))
}

// nextLease returns the life of each lease of the next attempt. How long the last attempt took says
// nothing of how long a renewal takes.
func (a *attempts) nextLease(slowest time.Duration, sizeBytes int) time.Duration {
	a.leased++
	return max(leastLife<<min(a.leased-1, maxDoublings), 2*slowest) + uploadTime(sizeBytes)
}

func uploadTime(sizeBytes int) time.Duration {
	return time.Duration(min(sizeBytes, maxRepeatedBytes)) * time.Second / lifeBytes
}

// noteSaved notes how long the attempt took that has saved the call's write, if that had a limit of its own.
func (c *caller) noteSaved() {
	if a := &c.attempts; !a.last.IsZero() {
		c.slowestAttempt.Note(writeKind{c.keyName, voter.LaneOf(a.sizeBytes)}, time.Since(a.last), leastLife/2)
	}
}

// attemptDeadline returns the call's deadline, or else one for its next attempt, or zero if that
// has a lease in its place.
func (c *caller) attemptDeadline(level format.Level, p *change.Proposal) time.Time {
	if !c.deadline.IsZero() || level < format.Level7 {
		return c.deadline
	}
	sizeBytes := p.SizeBytes()
	if c.isDear(sizeBytes) {
		return time.Time{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.attempts.next(c.slowestAttempt.Get(), sizeBytes)
}

// isDear reports whether another attempt would send much again, or check all the rows of an import.
func (c *caller) isDear(sizeBytes int) bool {
	return sizeBytes > maxRepeatedBytes || c.Memory == budget.Imports
}

// Leases gives them to a dear proposal even if the call has a deadline, which may be far off. One
// that changes neither relationships nor the schema can undo nothing, and gets none.
func (c *caller) Leases(p *change.Proposal) func() change.Lease {
	changes := len(p.Updates) > 0 || p.Kind == change.Import || p.Kind == change.Schema
	sizeBytes := p.SizeBytes()
	if !changes || !c.isDear(sizeBytes) || c.Replica.Head().Format < format.Level7 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	life := c.attempts.nextLease(c.slowestAttempt.Get(), sizeBytes)
	return func() change.Lease {
		ends, head := time.Now().Add(life), c.Replica.Head()
		return change.Lease{From: head.Revision, Until: c.logTimeAt(ends, head.Time)}
	}
}
