package api

import (
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/server/methods"
)

// A node proposes a write only if its caller has not hung up. But the node may be paused between
// that look and the sending. If the write has no deadline, nothing would then keep it from landing
// long after the hang-up. So each attempt at such a write gets a short limit, which the leader
// judges. If that passes, the log rejects the attempt for good, and the node looks and tries again.

const (
	// An attempt's life is leastLife, which outlasts an election. For slowSpell after one has proved
	// too short, it is slowLife, so that a slow log is not given every write twice.
	leastLife, slowLife, slowSpell = 2 * time.Second, 4 * time.Second, 10 * time.Second
	// lifeBytes of a request add a second.
	lifeBytes = 256 << 10
)

// attemptLives remembers when one of a node's attempts last ran out of time.
type attemptLives struct{ ranOutAt atomic.Pointer[time.Time] }

// attempts follows those of one call.
type attempts struct {
	// lookedAt, if set, is when the port looked for a hang-up on behalf of the next attempt. Any other
	// attempt looks after it has been given its limit.
	lookedAt time.Time
	// first is when the first attempt began, and lapse when the last one ends.
	first, lapse time.Time
}

// next returns when the next attempt ends. Its life grows with the time that the call has taken.
func (a *attempts) next(lives *attemptLives, sizeBytes int) time.Time {
	began := a.lookedAt
	if began.IsZero() {
		began = time.Now()
	}
	if a.first.IsZero() {
		a.first = began
	} else if began.After(a.lapse) {
		lives.ranOutAt.Store(new(began))
	}
	life := leastLife
	if at := lives.ranOutAt.Load(); at != nil && began.Sub(*at) < slowSpell {
		life = slowLife
	}
	life += 2*began.Sub(a.first) + time.Duration(sizeBytes)*time.Second/lifeBytes
	a.lookedAt, a.lapse = time.Time{}, began.Add(life)
	return a.lapse
}

// attemptDeadline returns the call's deadline, or else one for its next attempt, or zero. An import
// gets none, since another attempt would check all its rows again.
func (c *caller) attemptDeadline(level format.Level) time.Time {
	if !c.deadline.IsZero() || c.Effect != methods.ChangesOnce || level < format.Level7 {
		return c.deadline
	}
	sizeBytes := 0
	if sized, ok := c.request.(interface{ SizeVT() int }); ok {
		sizeBytes = sized.SizeVT()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.attempts.next(&c.attemptLives, sizeBytes)
}
