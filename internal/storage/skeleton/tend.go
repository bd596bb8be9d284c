package skeleton

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// A snapshot can be read for keptTicks after the next has come.
	tick      = time.Second
	keptTicks = 4
	// Links that have expired are looked for every expiryTicks.
	expiryTicks = 600
	// Labels are recomputed for at most this share of the time.
	relabelShare, urgentRelabelShare = 20, 2
	// Once an urgentShare of the objects have edits to fold, or of the labels are blurred, as after a large import, checks
	// cost several times as much. Mending that then does not give way to them, or they would leave it no time.
	urgentShare, fewChains = 8, 1 << 15
	// Objects that have no relationships may take about a fiftieth of the budget, and as much as those that have.
	bytesPerDeadObject = 2048
)

var errGarbage = errors.New("most of its objects have no relationships left")

// run does all that would hold up the log, and returns why the graph has been given up.
func (f *follower) run() error {
	var workers sync.WaitGroup
	for p := range parts {
		workers.Go(func() { f.end(f.keepReading(p)) })
	}
	workers.Go(func() { f.end(f.keepUp()) })
	workers.Go(func() { f.end(f.keepSweeping()) })
	workers.Go(func() { f.end(f.keepHubs()) })
	workers.Go(func() { f.end(f.keepSharpening()) })
	workers.Go(f.keepWeighingOmissions)
	f.end(f.tend())
	workers.Wait()
	return context.Cause(f.ctx)
}

// keepUp finishes what the log has left.
func (f *follower) keepUp() error {
	for {
		if err := f.catchUp(); err != nil {
			return err
		}
		if err := f.flood(); err != nil {
			return err
		}
		select {
		case <-f.wake:
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
	}
}

// settleLabels is the writer's. It floods labels for a moment, and leaves the rest to keepUp.
func (f *follower) settleLabels() {
	if !f.graph.flood(sliceLinks, false) {
		pause.Wake(f.wake)
	}
	f.blurred.Store(f.graph.isBlurred())
}

// flood finishes the floods of labels, and lets the log in between. It does not give way to checks, whose searches do
// without labels meanwhile.
func (f *follower) flood() (err error) {
	for done := false; !done && err == nil; f.keeper.yield() {
		err = f.locked(func() error { done = f.graph.flood(sliceLinks, true); return nil })
	}
	return err
}

// tend folds edits, renews labels, and decides about subjects.
func (f *follower) tend() error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var kept []*replica.Snapshot
	var relabelled time.Time
	var relabelTime time.Duration
	for {
		var oldest *replica.Snapshot
		select {
		case <-ticker.C:
			kept = append(kept, f.weighAtTick())
			if len(kept) > keptTicks {
				oldest, kept = kept[0], kept[1:]
			}
		case oldest = <-f.cluttered:
			pause.For(f.ctx, tick/8) // The checks that began before the import end meanwhile.
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
		err := f.fold(oldest)
		rest := relabelShare * relabelTime
		if f.blurred.Load() {
			rest = urgentRelabelShare * relabelTime
		}
		if began := time.Now(); err == nil && began.Sub(relabelled) >= rest {
			err = f.relabelIfWorn()
			relabelled, relabelTime = began, time.Since(began)
		}
		if err != nil {
			return err
		}
	}
}

// weighAtTick decides about subjects, and returns the newest snapshot.
func (f *follower) weighAtTick() *replica.Snapshot {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() == nil {
		f.weighAheads()
		f.weighSubjects()
	}
	return f.through
}

func (g *graph) isBlurred() bool   { return g.wear*urgentShare > g.labelled }
func (g *graph) isCluttered() bool { return len(g.chains) > max(g.Objects/urgentShare, fewChains) }

// pacer gives way to checks, unless the work is urgent or the labels are blurred.
func (f *follower) pacer(urgent bool) func() {
	giveWay, spell := f.keeper.config.Pacer(), new(pace.Spell)
	return func() {
		if urgent || f.blurred.Load() {
			runtime.Gosched()
			spell.Step()
		} else {
			giveWay()
		}
	}
}

// fold gives up the snapshots before one, unless that is nil.
func (f *follower) fold(oldest *replica.Snapshot) error {
	if oldest == nil {
		return nil
	}
	var chains []chain
	var through [parts]tuple.Revision
	pace := func() {}
	err := f.locked(func() error {
		if !f.replaying {
			pace = f.pacer(f.graph.isCluttered())
		}
		chains = f.graph.forget(oldest.Revision, oldest.Time)
		for p, reads := range f.reads {
			if through[p] = oldest.Revision; len(reads) > 0 {
				through[p] = min(through[p], reads[0].revision)
			}
		}
		return nil
	})
	var s scratch
	links := 0
	for i := 0; i < len(chains) && err == nil; i++ {
		if i%overlap == 0 {
			f.graph.warmChains(chains[i:min(i+overlap, len(chains))])
		}
		f.rewriting.Lock()
		folding := f.graph.prepareFold(&s, chains[i], through[partOf(chains[i].direction)])
		err = f.locked(func() error { f.graph.fold(&folding); return nil })
		f.rewriting.Unlock()
		s.reset()
		links += 8 + folding.links.Len()
		if links > sliceLinks {
			pace()
			links = 0
		}
	}
	if err != nil {
		return err
	}
	return f.locked(func() error {
		u := f.graph.Usage
		awaitsLinks := len(f.reads[innerPart])+len(f.reads[subjectPart]) > 0 || slices.ContainsFunc(f.aheads, (*ahead).hasLinks)
		if !awaitsLinks && u.Objects > 2*(u.Relationships+u.Memberships)+f.keeper.config.MaxBytes/bytesPerDeadObject {
			f.retire(errGarbage)
		} else if f.graph.isNearlyOutOfNumbers() && int(f.graph.lastVertex)*objectBytes < f.keeper.config.MaxBytes {
			f.narrow.Store(true)
			f.retire(errNarrow)
		}
		return f.checkSize()
	})
}

// keepSweeping frees memory, until the graph is given up.
func (f *follower) keepSweeping() error {
	for ticks := 1; pause.For(f.ctx, tick); ticks++ {
		for p := range parts {
			if err := f.sweep(p, ticks%expiryTicks == 0, f.keeper.config.Pacer()); err != nil {
				return err
			}
		}
	}
	return f.ctx.Err()
}

// sweep empties a part's sparse slabs. If it has none, it goes through the records only to drop the links that have expired.
func (f *follower) sweep(p part, forExpiry bool, pace func()) error {
	var sparse map[int]bool
	var blocks int
	err := f.locked(func() error {
		sparse, blocks = f.graph.sparseSlabs(p), f.graph.blocks
		return nil
	})
	if sparse == nil && !forExpiry {
		return err
	}
	for block := 0; block < blocks && err == nil; block++ {
		pace()
		err = f.locked(func() error {
			for d := range directions {
				if partOf(d) == p {
					f.graph.sweep(Vertex(block*blockSize), d, sparse)
				}
			}
			return nil
		})
	}
	return err
}

// relabelIfWorn does not wait for another relabelling to end, since edits would go unfolded meanwhile.
func (f *follower) relabelIfWorn() error {
	if !f.relabelling.TryAcquire(1) {
		return nil
	}
	defer f.relabelling.Release(1)
	return f.relabel(f.pacer(false), func() bool { return f.graph.isWorn() && f.mayRelabel() })
}

func (f *follower) mayRelabel() bool { return len(f.reads[innerPart]) == 0 && !f.applying }

// relabel computes new labels if they are due, which it asks as the writer. The caller holds f.relabelling.
func (f *follower) relabel(pace func(), isDue func() bool) error {
	var r *relabeller
	err := f.locked(func() error {
		if isDue() {
			r = f.beginRelabel(pace)
		}
		return nil
	})
	if r == nil {
		return err
	}
	r.compute()
	return f.locked(func() error {
		if f.graph.sinceRelabel == nil {
			return nil // A large import has overtaken it.
		}
		r.install()
		f.graph.Relabellings++
		f.publish()
		return nil
	})
}

// labelImport makes the nesting edges that an import has added keep the labels' rule. Flooded one by one, in no order,
// those of a new hierarchy would raise its labels again and again, while every search did without. So if they are many,
// the hierarchies that they touch are labelled afresh, while searches go on with the old labels. If those hierarchies are far
// larger than the import, only the groups that had no label get theirs together, and the edges that join them to others are flooded.
func (f *follower) labelImport() error {
	g := f.graph
	var r *relabeller
	var edges []nesting
	var firstPart int
	err := f.locked(func() error {
		edges, firstPart, g.imported, g.importing = g.imported, g.parts+1, nil, false
		if len(edges) > sliceLinks && g.haveLabels(edges) {
			edges = g.passLabelled(edges)
		}
		if len(edges) > sliceLinks {
			r, g.sinceRelabel = g.newRelabeller(runtime.Gosched), nil
			r.isAwaited = true
		}
		return nil
	})
	parts := 0
	if r != nil {
		var afresh bool
		if parts, afresh = r.computeTouched(edges, firstPart); !afresh {
			if err := f.locked(func() error { r = g.newRelabeller(runtime.Gosched); return nil }); err != nil {
				return err
			}
			parts = r.computeNew(edges, firstPart)
		}
		for block := 0; block < len(r.labels) && err == nil; block++ {
			err = f.locked(func() error { r.installNew(block); return nil })
		}
		if afresh && err == nil {
			err = f.locked(func() error { r.installTouched(); return nil })
		}
		edges = slices.DeleteFunc(edges, g.keepsRule)
	}
	if err == nil {
		err = f.locked(func() error {
			g.parts += parts
			if r != nil && r.owesRegions {
				g.wear = max(g.wear, g.labelled/wornShare+1)
			}
			for _, e := range edges {
				g.noteNesting(e.parent, e.child)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return f.flood()
}
