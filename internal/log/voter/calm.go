package voter

import "time"

// A handover pauses every write, and gains some tens of milliseconds on each. A probation ends
// by a timer, which could make that pause fall into a flood or into the next fault. So a voter
// that has proved itself stays last in line until the cluster is calm. If it leads meanwhile, its
// wait is over, since that could then only cause a handover.
const (
	// The cluster is calm once the term and the number of other voters that are able have not
	// changed for calmTime, and no node has asked for fewer writes.
	calmTime = 45 * time.Second
	// maxCalmWait ends the wait under a load that never eases.
	maxCalmWait = 8 * time.Minute
)

// calm extends a probation. It does no I/O, and its times are uptimes.
type calm struct {
	last surroundings
	// disturbedAt is when the surroundings last changed or were busy.
	disturbedAt time.Duration
	// provingAt is the last moment at which the voter had yet to prove itself.
	provingAt time.Duration
	awaited   bool
}

// surroundings are what a voter sees of the cluster's troubles.
type surroundings struct {
	term uint64
	able int
	busy bool
}

func (c *calm) step(now time.Duration, seen surroundings, proving, leads bool) {
	if seen != c.last || seen.busy {
		c.last, c.disturbedAt = seen, now
	}
	switch {
	case proving:
		c.awaited, c.provingAt = true, now
	case leads, now-c.disturbedAt >= calmTime, now-c.provingAt >= maxCalmWait:
		c.awaited = false
	}
}

func (c *core) tickCalm() {
	seen := surroundings{term: c.term, busy: c.nodeIsStrained || c.sendingLarge()}
	for _, s := range c.life.Membership().List {
		if s.ID() != c.id && c.impairment(s.ID()) == Able {
			seen.able++
		}
	}
	c.calm.step(c.uptime(), seen, c.fitness.OnProbation(), c.leads())
}

// onProbation reports whether others are to be preferred for the lead.
func (c *core) onProbation() bool { return c.fitness.OnProbation() || c.calm.awaited }
