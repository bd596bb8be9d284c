package voter

import (
	"slices"
	"time"
)

// Nobody calls a voter that has been removed, so old disks of such voters learn of the change only from one that stayed.
// A cold start therefore also waits while another voter listens, and for one that has taken its call to answer.

const (
	// An answer comes on the other voter's own call, so it takes over four round trips.
	answerTrips = 6
	// longestAnswerTicks bounds that wait, since a voter may refuse call after call.
	longestAnswerTicks = int(StartingTime / tickInterval)
	// othersListeningTime outlasts another voter's listening. One that keeps restarting listens for ever.
	othersListeningTime = 3 * time.Second
)

// expectAnswer is told that a peer has accepted or refused a hello, and how long that took.
func (c *core) expectAnswer(name string, trip time.Duration) {
	if p := c.peers[Member{Name: name}.ID()]; p != nil {
		p.answerDueAt = max(p.answerDueAt, c.uptime()+answerTrips*trip)
	}
}

func (c *core) answerIsDue() bool {
	if c.ticksAwake >= longestAnswerTicks {
		return false
	}
	for _, p := range c.peers {
		if p.report == nil && c.uptime() < p.answerDueAt {
			return true
		}
	}
	return false
}

func (c *core) othersListen() bool {
	return c.raft == nil && slices.ContainsFunc(c.healthyVoters(), func(p *peer) bool {
		return p.report.Listening && c.uptime()-p.listensSince < othersListeningTime
	})
}
