package fetch

import (
	"time"

	"quillhouse.example/pemba/internal/platform/peers"
)

// A peer is slow if it takes longer than this allows to answer a frame. One in another region is allowed the most.
var patience = peers.Patience{Factor: 4, Least: 10 * time.Millisecond, Most: 500 * time.Millisecond}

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
		return patience.Most
	}
	return d.usual.Allowed(patience)
}
