package skeleton

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// A snapshot can be read for keptTicks after the next has come.
	tick      = time.Second
	keptTicks = 4
	// Links that have expired are looked for every expiryTicks, and whenever the graph has grown (expiryPace).
	expiryTicks = 600
	// Labels are recomputed for at most this share of the time.
	relabelShare, urgentRelabelShare = 20, 2
	// Once an urgentShare of the objects have edits to fold, or of the labels are blurred, as after a large import, checks
	// cost several times as much. Mending that then heals.
	urgentShare, fewChains = 8, 1 << 15
	// Objects that have no relationships may take about a fiftieth of the budget, and as much as those that have.
	bytesPerDeadObject = 2048
)

// run does all that would hold up the log, and returns why the graph has been given up.
func (f *follower) run() error {
	var workers sync.WaitGroup
	for p := range parts {
		workers.Go(func() { f.end(f.keepReading(p)) })
	}
	workers.Go(func() { f.end(f.keepUp()) })
	workers.Go(func() { f.end(f.keepSweeping()) })
	workers.Go(func() { f.end(f.keepCountingDead()) })
	workers.Go(func() { f.end(f.keepHubs()) })
	workers.Go(func() { f.end(f.keepScopes()) })
	workers.Go(func() { f.end(f.keepRelabelling()) })
	workers.Go(func() { f.end(f.keepRelabellingParts()) })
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
		err = f.write(func() { done = f.graph.flood(sliceLinks, true) })
	}
	return err
}

// tend folds edits, and decides about subjects.
func (f *follower) tend() error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var kept []*replica.Snapshot
	for {
		var oldest *replica.Snapshot
		select {
		case <-ticker.C:
			kept = append(kept, f.weighAtTick())
			if len(kept) > keptTicks {
				oldest, kept = kept[0], kept[1:]
			}
		case oldest = <-f.cluttered:
			pause.For(f.ctx, tick/8) // The checks that began before it end meanwhile.
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
		if err := f.fold(oldest); err != nil {
			return err
		}
	}
}

// keepRelabelling renews the labels whenever they are worn, until the graph is given up.
func (f *follower) keepRelabelling() error {
	var ended time.Time
	var worked time.Duration
	for pause.For(f.ctx, tick) {
		rest := (relabelShare - 1) * worked
		if f.blurred.Load() {
			rest = (urgentRelabelShare - 1) * worked
		}
		if time.Since(ended) < rest {
			continue
		}
		stopwatch := pace.StartStopwatch()
		if err := f.relabelIfWorn(func() func() { return stopwatch.Around(f.pacer(f.missesLabels)) }); err != nil {
			return err
		}
		ended, worked = time.Now(), stopwatch.Worked()
	}
	return f.ctx.Err()
}

// weighAtTick decides about subjects, and returns the newest snapshot.
func (f *follower) weighAtTick() *replica.Snapshot {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() == nil {
		f.weighAheads()
		f.weighSubjects()
		f.weighArrears()
		f.weighExpiry()
	}
	return f.through
}

func (g *Graph) isBlurred() bool   { return g.wear*urgentShare > g.labelled }
func (g *Graph) isCluttered() bool { return g.chains.count > max(g.Objects/urgentShare, fewChains) }

// awaitsLinks reports whether some objects may have been numbered for links that are not in the graph yet.
func (f *follower) awaitsLinks() bool {
	return !f.filled.Load() || len(f.reads[innerPart])+len(f.reads[subjectPart]) > 0 || slices.ContainsFunc(f.aheads, (*ahead).hasLinks)
}

// weighNumbers asks for a successor if many of the graph's numbers are garbage, or few are left. Numbers are never reused,
// so even one of the widest gains by that, unless it has been short of them from the start.
func (f *follower) weighNumbers() {
	g, config := f.graph, &f.keeper.config
	awaitsLinks := f.awaitsLinks()
	var shortage error
	if int(g.lastVertex)*objectBytes < config.MaxBytes { // Otherwise memory runs out first.
		shortage = g.checkNumbers(g.blocks * BlockSize)
	}
	switch {
	case !awaitsLinks && (g.Objects > 2*g.links()+config.MaxBytes/bytesPerDeadObject || (g.Dead > 0 && g.Dead > f.allowedDead())):
		f.hasGarbage = true
		f.retire(errGarbage)
	case shortage == nil:
		f.hadSpareNumbers = f.hadSpareNumbers || !awaitsLinks
	case isNarrow(shortage) || f.hadSpareNumbers:
		f.neededNumbers.Store(2 * int64(g.blocks*BlockSize))
		f.retire(shortage)
	default:
		f.warnOfNumbers.Do(func() {
			config.Logger.Warn("the skeleton will soon do without subjects or types, and checks will then be far slower", "cause", shortage)
		})
	}
}

// relieveDictionary grows the shards that the log has crowded.
func (f *follower) relieveDictionary() {
	pace := f.keeper.config.Pacer()
	for shard := range dictionaryShards {
		if grownBytes := f.graph.relieve(shard, growSlowly); grownBytes != 0 {
			_ = f.write(func() { f.graph.Bytes += grownBytes })
			pace()
		}
	}
}

// relabelIfWorn does nothing during another relabelling.
func (f *follower) relabelIfWorn(pacer func() func()) error {
	if !f.relabelling.TryAcquire(1) {
		return nil
	}
	defer f.relabelling.Release(1)
	err := f.relabel(crew{1, pacer}, func() bool { return f.graph.isWorn() && f.mayRelabel() })
	if errors.Is(err, errFull) { // The worn labels are still true.
		return nil
	}
	return unlessOvertaken(err)
}

func (f *follower) mayRelabel() bool { return !f.awaitsRead(innerPart) && !f.applying }

// relabel computes new labels if they are due, which it asks as the writer. The caller holds f.relabelling.
func (f *follower) relabel(c crew, isDue func() bool) error {
	var r *relabeller
	pace := c.pacer()
	err := f.write(func() {
		if isDue() {
			r = f.beginRelabel(pace)
		}
	})
	if r == nil {
		return err
	}
	defer r.charge.release()
	r.settleAcyclic(c)
	r.compute()
	return f.install(r.ticket, func() error {
		if r.isFull {
			f.graph.sinceRelabel = nil
			return errNoRoom
		}
		r.install()
		f.graph.relabelDemand.credit.Store(0)
		f.graph.Relabellings++
		f.publish()
		return nil
	})
}
