package budget

import (
	"context"
	"slices"
	"time"
)

// turnPatience is how long a call that takes turns waits in a line that stands still. A client that holds up
// the line by reading nothing is abandoned sooner.
const turnPatience = 2 * Patience

// TakeTurns marks a call that from now on works in rounds, and gives back all that a round took, as a watch does with
// each batch of the log. One large batch wakes all watchers at once, so such a call waits for as long as its line moves.
//
// A round takes its memory in steps, so those that have begun may fill the account and all need more. They go before those that
// wait for a turn, and one may overdraw however little it needs. So some round can always finish.
func (g *Grant) TakeTurns() {
	if g == nil {
		return
	}
	g.budget.mu.Lock()
	defer g.budget.mu.Unlock()
	g.takesTurns, g.standingBytes = true, g.heldBytes
	g.budget.standingBytes += g.standingBytes
}

// rest keeps an account that has just repaid from overdrawing again, until each other key that waits could have had as long.
// Turn for turn would not do: a key's stalled clients would take 30 s for each millisecond that another's prompt ones got.
func (b *Budget) rest(a *account) {
	var owed time.Duration
	for _, other := range b.queued {
		if other != a && other.kind == a.kind && !other.resting && len(other.waiters) > 0 {
			owed += time.Since(a.overdrewAt)
		}
	}
	if owed == 0 {
		return
	}
	a.resting = true
	time.AfterFunc(min(owed, turnPatience), func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		a.resting = false
		b.admitWaiters()
	})
}

// TryGrow makes the part at least a size, if that needs no wait.
func (p *Part) TryGrow(sizeBytes int) bool {
	g, more := p.Grant, Excess(sizeBytes)-p.heldBytes
	if g == nil || more <= 0 {
		return true
	}
	g.budget.mu.Lock()
	defer g.budget.mu.Unlock()
	if g.closed || g.heldBytes+more > g.budget.MostBytes() || !g.budget.admit(g, more, awaited) {
		return false
	}
	p.heldBytes += more
	return true
}

// IsWanted reports whether some call of the part's kind is waiting for room.
func (p *Part) IsWanted() bool {
	g := p.Grant
	if g == nil {
		return false
	}
	g.budget.mu.Lock()
	defer g.budget.mu.Unlock()
	return slices.ContainsFunc(g.budget.queued, func(a *account) bool { return a.kind == g.account.kind && len(a.waiters)+len(a.entrants) > 0 })
}

// AwaitTurn gives back the part, and waits to begin a round with a size. That may take long, so the call must hold nothing that is not charged.
func (p *Part) AwaitTurn(ctx context.Context, sizeBytes int) error {
	p.Release()
	err := p.Grant.await(ctx, sizeBytes, beginning)
	if err == nil {
		p.heldBytes = sizeBytes
	}
	return err
}

// patienceLeft is how much longer a waiter stays in line.
func (w *waiter) patienceLeft(since time.Time) time.Duration {
	a := w.grant.account
	if !w.grant.takesTurns || w.crowdedOut() {
		return a.kind.patience() - time.Since(since)
	}
	return turnPatience - min(time.Since(since), time.Since(a.movedAt[w.rank]))
}

// crowdedOut reports whether a waiter would lack room even if every other round ended. Then only refusals make room.
func (w *waiter) crowdedOut() bool {
	g, b := w.grant, w.grant.budget
	return g.heldBytes-g.standingBytes+w.sizeBytes > b.roomBytes-b.connectedBytes-b.standingBytes-overdraftsLeave
}
