package budget

import (
	"slices"
	"time"
)

// Memory is idle if a cache holds it, or a connection that has no call. It is freed for a large call that lacks nothing else.

// makeWayEvery spaces the searches for idle memory on behalf of one waiter, since all connections may be busy.
const makeWayEvery = 100 * time.Millisecond

// YieldConnections sets how idle connections make way for a large call: closeIdle closes some until enough reports true.
func (b *Budget) YieldConnections(closeIdle func(enough func() bool)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closeIdle = closeIdle
}

// Yield marks a grant whose memory only saves time, and is taken only with Spare. Drop gives all of that back.
// It is called without the budget's lock, and perhaps just after Close.
func (g *Grant) Yield(drop func()) {
	if g == nil {
		return
	}
	g.budget.mu.Lock()
	defer g.budget.mu.Unlock()
	g.drop, g.budget.caches = drop, append(g.budget.caches, g)
}

// makeWay has idle memory freed, for as long as that is all that a waiter needs.
func (b *Budget) makeWay(w *waiter) {
	if !b.onlyIdleBars(w) || time.Since(w.madeWayAt) < makeWayEvery {
		return
	}
	w.madeWayAt = time.Now()
	go b.freeIdle(func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return !slices.Contains(w.grant.account.waiters, w) || !b.onlyIdleBars(w)
	})
}

// takeFromIdle is try for a call that cannot wait, and has idle memory freed at once if that is all that it
// needs. It is called with the budget's lock, which it lets go meanwhile.
func (g *Grant) takeFromIdle(sizeBytes int, n need) (settled bool, err error) {
	b, w := g.budget, &waiter{grant: g, sizeBytes: sizeBytes, need: n}
	if n == optional || !b.onlyIdleBars(w) {
		return false, nil
	}
	b.mu.Unlock()
	defer b.mu.Lock()
	b.freeIdle(func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		settled, err = g.try(sizeBytes, n)
		return settled || !b.onlyIdleBars(w)
	})
	return settled, err
}

// freeIdle drops caches and then closes connections. It asks enough before and after each, until that reports true.
func (b *Budget) freeIdle(enough func() bool) {
	b.mu.Lock()
	caches, closeIdle := slices.Clone(b.caches), b.closeIdle
	b.mu.Unlock()
	for ; !enough(); caches = caches[1:] {
		if len(caches) == 0 {
			if closeIdle != nil {
				closeIdle(enough)
			}
			return
		}
		caches[0].drop()
	}
}

// onlyIdleBars reports whether a waiter lacks the room to overdraw, and would have it beside a hundred connections and no cache.
func (b *Budget) onlyIdleBars(w *waiter) bool {
	overdrawn := b.overdrawn[w.grant.account.kind]
	if (overdrawn != nil && overdrawn != w.grant) || !w.grant.mayOverdraw(w.sizeBytes, w.need) || w.sizeBytes <= b.overdraftRoom() {
		return false
	}
	idleBytes := b.connectedBytes
	for _, g := range b.caches {
		idleBytes += g.heldBytes
	}
	return w.sizeBytes <= b.roomLeft()+idleBytes-keptBytes
}
