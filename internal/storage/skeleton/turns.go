package skeleton

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

// mostTurnWait is about twice what the largest graph takes to read.
const mostTurnWait = 2 * time.Hour

// awaitTurn reports whether the graph that serves needs a successor, once that may begin.
//
// A large successor pushes lists out of memory, and one that does not fit ends the graph that serves. A new schema would
// have that happen on every node at once. So cells take turns, and clients and peers always have one that is whole.
func (k *Keeper) awaitTurn(ctx context.Context) bool {
	f := k.serving.Load()
	if f == nil || !f.spent.Load() {
		return false
	}
	f.mu.Lock()
	isCostly := k.isLarge(f.graph.Objects) || 2*f.graph.Bytes > k.config.MaxBytes || f.hasGarbage // Garbage can always wait.
	f.mu.Unlock()
	for began := time.Now(); isCostly && k.config.Peers != nil && time.Since(began) < mostTurnWait; {
		if k.turn() != replica.TurnWanted || k.config.Peers.MayTakeTurn(ctx, FileName) || !pause.For(f.ctx, tick) {
			break
		}
	}
	return true
}

// turn is taken for as long as any graph is being read whole, unless that has been failing.
func (k *Keeper) turn() replica.Turn {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.failingSince.IsZero() {
		return replica.TurnUnwanted
	}
	if len(k.followers) != 1 {
		return replica.TurnTaken
	}
	f := k.followers[0]
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.spent.Load():
		return replica.TurnWanted
	case f.awaitsSubjects():
		return replica.TurnTaken
	default:
		return replica.TurnUnwanted
	}
}
