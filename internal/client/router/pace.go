package router

import (
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// A packet costs as much as several checks, so under load a link holds checks back to share a message. That only
// pays if more are coming, and none are if every goroutine that makes checks is waiting for one.
const (
	// A link sends one message in each gatherTime, or two after a lull. It is just under a millisecond,
	// so that checks which arrive on a port's tick never wait twice.
	gatherTime = 900 * time.Microsecond
	// While no more than fewChecks are in flight, they are never held back.
	fewChecks = 8
	// peakWindow is how many checks a peak is taken over.
	peakWindow = 2048
)

// pacer spaces one link's messages.
type pacer struct {
	// due is when the next message would go, if the link had sent one in each gatherTime.
	due time.Time
}

func (p *pacer) wait(now time.Time) time.Duration { return p.due.Sub(now) - gatherTime }

func (p *pacer) sent(now time.Time) {
	p.due = now.Add(gatherTime + min(max(p.due.Sub(now), 0), gatherTime))
}

// peak follows the most checks that a router has in flight. A fixed number of goroutines reach it again and
// again, and checks that arrive by themselves hardly ever do. Its races only blur that.
type peak struct {
	started       atomic.Uint32
	last, current atomic.Int32
}

// reached counts a check that has brought those in flight to a number, and reports whether that is the last window's peak.
func (p *peak) reached(inFlight int32) bool {
	if inFlight > p.current.Load() {
		p.current.Store(inFlight)
	}
	if p.started.Add(1)%peakWindow == 0 {
		p.last.Store(p.current.Swap(0))
	}
	return inFlight == p.last.Load()
}

// hurry ends the wait of the checks that are being held back.
func (r *Router) hurry() {
	routes := r.routes.Load()
	for _, nodes := range [...][]*node{routes.usual, routes.spares} {
		for _, n := range nodes {
			if l := n.up(); l != nil {
				pause.Wake(l.hurried)
			}
		}
	}
}
