package store

import (
	"sync"
	"sync/atomic"
)

// closeGate counts the calls in progress, because Pebble panics if it is used during or after its Close.
type closeGate struct {
	// calls is negative once the gate is shut.
	calls    atomic.Int64
	idle     chan struct{}
	idleOnce sync.Once
}

const gateShut = -1 << 63

func (g *closeGate) enter() bool {
	if g.calls.Add(1) < 0 {
		g.leave()
		return false
	}
	return true
}

func (g *closeGate) leave() {
	if g.calls.Add(-1) == gateShut {
		g.idleOnce.Do(func() { close(g.idle) })
	}
}

// shut refuses new calls and waits for the others. It reports whether the gate was open.
func (g *closeGate) shut() bool {
	calls := g.calls.Or(gateShut)
	if calls > 0 {
		<-g.idle
	}
	return calls >= 0
}
