package fetch

import "time"

const (
	// A peer in this region is slow if it takes slowFactor times the usual to answer a frame, within these bounds.
	// One in another region is allowed the most.
	leastAllowed = 10 * time.Millisecond
	mostAllowed  = 500 * time.Millisecond
	slowFactor   = 4
	// Each answer moves the estimate by this fraction of itself.
	estimateStep = 16
)

type health uint8

const (
	good health = iota
	slow
	down
)

// health is the one judgement of a peer, for checks and for calls that are handed over.
func (d *dispatcher) health(p *peer) health {
	if p.last == good && p.waited(d.now) > d.allowed(p) {
		return slow
	}
	return p.last
}

// waited returns for how long the peer has left a frame unanswered.
func (p *peer) waited(now time.Time) time.Duration {
	if len(p.unanswered) == 0 {
		return 0
	}
	return now.Sub(p.unanswered[0].since)
}

// outage returns for how long the peer has been tried, and has not answered. It takes nil.
func (p *peer) outage(now time.Time) time.Duration {
	switch {
	case p == nil, !p.dialed && now.Sub(p.lastDue) > flightTimeout:
		return 0
	case p.failingSince.IsZero():
		return p.waited(now)
	}
	return now.Sub(p.failingSince)
}

// allowed returns how long a peer may take to answer a frame.
func (d *dispatcher) allowed(p *peer) time.Duration {
	if p.far {
		return mostAllowed
	}
	return d.usual.allowed()
}

// usualWait estimates slowFactor times the median time in which this region's peers answer a frame.
//
// Going round a slow peer helps only if the others are faster. When all are slow, the cause is this node,
// the network or general overload, and second requests and new connections would keep it so. A peer
// that is paused or dead gives no answers, so it does not move the estimate.
type usualWait time.Duration

func (u *usualWait) note(wait time.Duration) {
	old := u.allowed()
	step := old / estimateStep
	if wait*slowFactor < old {
		step = -step
	}
	*u = usualWait(min(old+step, mostAllowed))
}

func (u *usualWait) allowed() time.Duration { return max(leastAllowed, time.Duration(*u)) }
