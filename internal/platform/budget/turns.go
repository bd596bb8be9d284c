package budget

import (
	"context"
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
	g.takesTurns = true
}

// TryGrow makes the part at least a size, if that needs no wait.
func (p *Part) TryGrow(sizeBytes int) bool {
	g, more := p.Grant, Excess(sizeBytes)-p.heldBytes
	if g == nil || more <= 0 {
		return true
	}
	g.budget.mu.Lock()
	defer g.budget.mu.Unlock()
	if g.closed || g.heldBytes+more > g.budget.mostBytes() || !g.budget.admit(g, more, awaited) {
		return false
	}
	p.heldBytes += more
	return true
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
	if !w.grant.takesTurns {
		return a.kind.patience() - time.Since(since)
	}
	return turnPatience - min(time.Since(since), time.Since(a.movedAt[w.rank]))
}
