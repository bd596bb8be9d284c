package budget

import (
	"slices"
	"time"
)

// makeWayEvery spaces the searches for idle connections on behalf of one waiter, since all may be busy.
const makeWayEvery = 100 * time.Millisecond

// Connect takes room for what a connection holds even while it is idle, or reports that there is none.
//
// Connections may have half of the process's room. They are in no account, since a client that keeps thousands
// open would then have little left for its calls, even on a node with memory to spare. They leave some for
// small calls, whatever else is held.
func (b *Budget) Connect(sizeBytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	fits := sizeBytes <= min(b.roomBytes/2-b.connectedBytes, b.roomLeft()-connectionsLeave)
	if fits {
		b.connectedBytes += sizeBytes
	}
	return fits
}

// YieldConnections sets how idle connections make way for a large call: closeIdle closes some until enough reports true.
func (b *Budget) YieldConnections(closeIdle func(enough func() bool)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closeIdle = closeIdle
}

// makeWay has idle connections closed, for as long as that is all that a waiter needs.
func (b *Budget) makeWay(w *waiter) {
	if b.closeIdle == nil || !b.onlyConnectionsBar(w) || time.Since(w.madeWayAt) < makeWayEvery {
		return
	}
	w.madeWayAt = time.Now()
	go b.closeIdle(func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return !slices.Contains(w.grant.account.waiters, w) || !b.onlyConnectionsBar(w)
	})
}

// onlyConnectionsBar reports whether a waiter lacks the room to overdraw, and would have it beside a hundred connections.
func (b *Budget) onlyConnectionsBar(w *waiter) bool {
	overdrawn, lackingBytes := b.overdrawn[w.grant.account.kind], w.sizeBytes+overdraftsLeave-b.roomLeft()
	return (overdrawn == nil || overdrawn == w.grant) && w.grant.mayOverdraw(w.sizeBytes, w.need) &&
		lackingBytes > 0 && lackingBytes <= b.connectedBytes-(keptBytes-overdraftsLeave)
}

// Disconnect gives back what Connect took.
func (b *Budget) Disconnect(sizeBytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.connectedBytes -= sizeBytes
	b.admitWaiters()
}
