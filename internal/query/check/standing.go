package check

import (
	"context"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// An impaired node looks at the others once in each lookInterval.
	lookInterval = 250 * time.Millisecond
	// A node that has started waits for startGrace, though no other could stand in for it. Saved
	// files are mostly restored by then, and sooner than beside checks.
	startGrace = 10 * time.Second
	// A node counts as overloaded for crowdedTime after a client's lane was crowded.
	crowdedTime = time.Second
)

// StandIn says where there is a node that is not impaired, and so could take this one's clients.
// The best comes last.
type StandIn uint8

// The places of a stand-in.
const (
	NoStandIn StandIn = iota
	InAnotherRegion
	// InItsCell is one that would still ask this node for its slots' lists.
	InItsCell
	InAnotherCell
)

// stance is what a node says to clients.
type stance uint32

const (
	// starting is spared, before the node has ever served.
	starting stance = iota
	// spared fails health checks, and answers the ordinary calls that still come.
	spared
	// shunning also sends the clients of those away.
	shunning
	serving
)

// sight is what an impaired node sees at one look.
type sight struct {
	impairment   impairment
	isOverloaded bool
	standIn      StandIn
	// aloneFor is how long no look has found a stand-in.
	aloneFor time.Duration
	// hasServed is set if the node has done so since its start.
	hasServed bool
}

// next is the whole rule for when an impaired node takes clients. It leaves them to others only
// while those are not impaired, so nodes that all follow one log never all turn them away. And it
// returns only once it has healed or is needed, since it is no longer overloaded once they have left.
func (s stance) next(seen sight) stance {
	mayLeave := seen.standIn == InAnotherCell
	if !seen.hasServed {
		mayLeave = seen.standIn >= InItsCell
	}
	switch {
	case seen.impairment == whole:
		return serving
	case mayLeave && (seen.isOverloaded || s == shunning):
		return shunning
	case !seen.hasServed && (seen.impairment == unloaded || seen.aloneFor < startGrace):
		return starting
	case mayLeave && (seen.impairment >= bare || s == spared):
		return spared
	}
	return serving
}

// standing keeps a node's stance.
type standing struct {
	stance    atomic.Uint32
	hasServed atomic.Bool
	// crowdedUntil is a time by the engine's clock.
	crowdedUntil atomic.Int64
	// findStandIn is nil until the node can ask others.
	findStandIn atomic.Pointer[func(context.Context) StandIn]
	// impaired wakes keepStanding.
	impaired chan struct{}
}

func (e *Engine) changeStance(from, to stance) {
	if to == serving && !e.standing.hasServed.Swap(true) {
		e.Logger.Info("taking clients for the first time", "after", time.Since(e.started).Round(time.Millisecond))
	}
	e.standing.stance.CompareAndSwap(uint32(from), uint32(to))
}

// FindStandInsWith gives the engine its way to ask other nodes whether they are impaired.
func (e *Engine) FindStandInsWith(find func(context.Context) StandIn) {
	e.standing.findStandIn.Store(&find)
}

// stance does not wait for the next look if the node has healed. The only node of a cluster is
// needed as soon as its own lists are in memory.
func (e *Engine) stance() stance {
	s := stance(e.standing.stance.Load())
	if s == serving || !e.Replica.Ready() {
		return s
	}
	if lack := e.impairment(); lack == whole || (lack < unloaded && len(e.Replica.Routes().Placement.Members()) == 1) {
		e.changeStance(s, serving)
		return serving
	}
	return s
}

// IsSpared reports whether the node had better not have its share of the clients, because it is
// impaired and another could do better. It can still answer.
func (e *Engine) IsSpared() bool { return e.stance() != serving }

// Shuns reports whether the node IsSpared, and has been overloaded too. It had then better have no client.
func (e *Engine) Shuns() bool { return e.stance() == shunning }

func (e *Engine) noteCrowd(now time.Duration) {
	e.standing.crowdedUntil.Store(int64(now + crowdedTime))
}

func (e *Engine) isOverloaded() bool {
	return e.Replica.Store().Governor().Saturated() || e.clock() < time.Duration(e.standing.crowdedUntil.Load())
}

// keepStanding chooses the stance whenever the node is impaired, until the engine stops.
func (e *Engine) keepStanding() {
	for {
		e.standWhileImpaired()
		select {
		case <-e.standing.impaired:
		case <-e.ctx.Done():
			return
		}
	}
}

func (e *Engine) standWhileImpaired() {
	standInSeen, wantedToLeave := time.Now(), false
	for pause.For(e.ctx, lookInterval) {
		was, find := e.stance(), e.standing.findStandIn.Load()
		if find == nil || !e.Replica.Ready() {
			standInSeen = time.Now()
			continue
		}
		seen := sight{impairment: e.impairment(), isOverloaded: e.isOverloaded(), standIn: InAnotherCell, hasServed: e.standing.hasServed.Load()}
		if seen.impairment == whole && was == serving {
			return
		}
		if was != serving || was.next(seen) != serving { // Otherwise no answer could matter.
			seen.standIn = (*find)(e.ctx)
		}
		if seen.standIn != NoStandIn || seen.impairment == unloaded {
			standInSeen = time.Now()
		}
		seen.aloneFor = time.Since(standInSeen)
		// It leaves only at the second look, since the other may have yet to apply what has impaired this node.
		next := was.next(seen)
		leaves := was == serving && next != serving
		if next != was && (!leaves || wantedToLeave) {
			e.logStance(next)
			e.changeStance(was, next)
		}
		wantedToLeave = leaves
	}
}

func (e *Engine) logStance(next stance) {
	switch next {
	case spared:
		e.Logger.Warn("failing health checks until the node has read what checks need, since another cell has that")
	case shunning:
		e.Logger.Warn("sending clients to other nodes, since this one is overloaded until it has read what checks need")
	case serving:
		e.Logger.Info("taking clients while the node reads what checks need, since no other could do better")
	case starting:
	}
}
