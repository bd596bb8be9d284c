package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// The nodes let the log commit floodCapacity writes a second, each of the least weight, and it is offered floodRate.
	floodCapacity, floodRate, leastWeight = 150, 1000, 256
	// At a node's door a write of the flood weighs floodWeight, by a field that writes do not carry. So few fill it.
	floodWeight = 7 << 10
)

// TestFloodSeeds runs every fourth seed beside a flood of writes from another key: alone, and then with faults.
func TestFloodSeeds(t *testing.T) {
	for seed := *firstSeed + -*firstSeed%4; seed < *firstSeed+*seedCount; seed += 4 {
		w := &world{seed: seed}
		w.flood = &flood{world: w, outcomes: map[string]floodOutcome{}}
		run(t, fmt.Sprint(seed), w)
	}
}

type flood struct {
	*world
	mu sync.Mutex // guards outcomes
	// outcomes has that of each write, by the id of the absent relationship that it deletes.
	outcomes map[string]floodOutcome
}

type floodOutcome struct {
	revision tuple.Revision
	err      error
}

func (f *flood) runFaults(ctx context.Context, clients *sync.WaitGroup) {
	w := f.world
	for _, p := range w.Nodes {
		p.Node.Feed.SetWriteLimit(func() int { return floodCapacity * leastWeight })
	}
	clients.Go(func() { f.offer(ctx) })

	f.expectCalm(6 * time.Second)
	for _, begin := range []func() func(){
		func() func() { return w.crash(w.leader()) },
		pick(w.random, w.partition, w.stall, w.cutOneWay, w.isolateLeadersRegion),
	} {
		repair := begin()
		w.wait(time.Second, 3*time.Second)
		repair()
		w.settle()
	}
}

// offer sends writes through two nodes, whatever becomes of the earlier ones.
func (f *flood) offer(ctx context.Context) {
	const perStep = 20
	var writers sync.WaitGroup
	defer writers.Wait()
	ballast := make([]byte, floodWeight)
	for n := 0; pause.For(ctx, perStep*time.Second/floodRate); {
		for range perStep {
			n++
			node, id := f.Nodes[n%2*(len(f.Nodes)-1)].Node, fmt.Sprint("flood", n)
			updates := []tuple.Update{{Tuple: tuple.MustParse("receipt:" + id + "#owner@user:0"), Delete: true}}
			writers.Go(func() {
				revision, err := node.Feed.Propose(f.Context(), change.Proposal{
					ReadAt: node.Replica.Head().Revision, Body: change.Body{Kind: change.Write, Author: "flood", Updates: updates, Data: ballast},
				})
				f.mu.Lock()
				defer f.mu.Unlock()
				f.outcomes[id] = floodOutcome{revision, err}
			})
		}
	}
}

// expectCalm requires that for a time the flood refuses no check, and no write of the other key.
func (f *flood) expectCalm(period time.Duration) {
	time.Sleep(period)
	f.record.mu.Lock()
	defer f.record.mu.Unlock()
	for _, op := range f.record.checks {
		if op.consistency == nil && op.err != nil {
			f.Errorf("%s refused a check at %s: %v", op.node, f.clock(op.sent), op.err)
		}
	}
	for _, op := range f.record.writes {
		if plain := len(op.updates) > 0 && op.absent == nil && op.present == nil; plain && refusal(op.err) {
			f.Errorf("%s refused another key's write at %s: %v", op.node, f.clock(op.sent), op.err)
		}
	}
}

// verify requires each write to be in the log once if it was acknowledged, never if it was refused, and never twice.
func (f *flood) verify() {
	logged := map[string][]tuple.Revision{}
	for _, r := range f.log.through(f.log.last()) {
		if r.Author == "flood" {
			id := r.Updates[0].Resource.ID
			logged[id] = append(logged[id], r.Revision)
		}
	}
	saved, refused := 0, 0
	for id, o := range f.outcomes {
		at, rejected := logged[id], errors.Is(o.err, change.ErrBusy) || errors.Is(o.err, change.ErrConflict)
		if len(at) > 1 || rejected && len(at) > 0 || o.err == nil && (len(at) == 0 || at[0] != o.revision) {
			f.Fatalf("P1: %s is at revisions %v, and its writer was told %d, %v", id, at, o.revision, o.err)
		}
		if o.err == nil {
			saved++
		} else if errors.Is(o.err, change.ErrBusy) {
			refused++
		}
	}
	f.note("of the flood's %d writes, %d were saved and %d refused", len(f.outcomes), saved, refused)
	if saved == 0 || refused == 0 {
		f.Error("the flood showed nothing")
	}
}
