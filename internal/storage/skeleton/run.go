package skeleton

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// A snapshot can be read for keptTicks after the next has come.
	tick      = time.Second
	keptTicks = 4
	// Labels are recomputed for at most this share of the time.
	relabelShare = 20
	// Objects that have no relationships may take about a fiftieth of the budget, and as much as those that have.
	bytesPerDeadObject = 2048
)

var (
	errBehind  = errors.New("it has fallen too far behind the log")
	errGarbage = errors.New("most of its objects have no relationships left")
)

// Run fills the skeleton and tends it, again whenever it has to be given up, until the context ends.
func (k *Keeper) Run(ctx context.Context) {
	var omitted map[string]bool
	var omittedUnder *plan.Plan
	var failingSince time.Time
	for ctx.Err() == nil {
		attempt, end := context.WithCancelCause(ctx)
		f := k.begin(end)
		if f == nil {
			select {
			case <-k.wake:
			case <-ctx.Done():
			}
			continue
		}
		if f.through.Plan != omittedUnder {
			omitted, omittedUnder = map[string]bool{}, f.through.Plan
		}
		began := time.Now()
		last, err := k.fill(attempt, f, omitted, k.config.MaxBytes)
		if errors.Is(err, errFull) {
			k.config.Logger.Warn("a type does not fit in the skeleton, so checks that pass through it will be slower; raise --memory", "type", last)
			omitted[last] = true
		}
		filled := err == nil
		if filled {
			if u := k.State().Usage; u.Objects > 0 {
				k.config.Logger.Info("read the skeleton", "objects", u.Objects, "relationships", u.Relationships, "bytes", u.Bytes, "took", time.Since(began))
			}
			f, err = k.serve(attempt, f, time.Since(began))
		}
		end(err)
		err = context.Cause(attempt)
		failed := !filled && !errors.Is(err, errFull) && !errors.Is(err, errGap)
		if !failed {
			failingSince = time.Time{}
		} else if failingSince.IsZero() {
			failingSince = began
		}
		k.mu.Lock()
		// Nodes that start together refuse each other at first, which is no reason to serve without a skeleton.
		if k.tried = failed && time.Since(failingSince) >= keptTicks*tick; k.follower == f {
			k.drop(err)
		}
		k.mu.Unlock()
		if k.reserve(f, 0); ctx.Err() == nil && f.graph.Objects > 0 {
			k.config.Logger.Info("reading the skeleton afresh", "cause", err)
		}
		if failed {
			pause.For(ctx, max(tick/4, time.Since(began)))
		}
	}
}

// begin starts to collect a backlog, unless the cluster's nodes may not be asked for the skeleton yet.
func (k *Keeper) begin(end context.CancelCauseFunc) *follower {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.head == nil || k.head.Format < format.Level2 {
		k.tried = k.head != nil
		end(nil)
		return nil
	}
	k.follower = newFollower(k.head, end)
	return k.follower
}

// fill gives a follower its graph. If it fails, it names the type that it was reading.
func (k *Keeper) fill(ctx context.Context, f *follower, omitted map[string]bool, maxBytes int) (typeName string, _ error) {
	at := f.through
	defer k.config.Source.Pin(at.Revision)()
	f.layout = newLayout(at.Plan, k.config.Source.Cluster(), maps.Clone(omitted))
	f.graph = newGraph(at.Revision, f.layout.laneBits)
	filler := &filler{graph: f.graph, layout: f.layout, maxBytes: maxBytes}
	tables := f.layout.tables()
	for i, kinds := range tables {
		err := k.config.Source.EachEdge(ctx, at.Revision, kinds, func(edges []list.Edge) error {
			sizeBytes, err := filler.add(edges)
			k.reserve(f, sizeBytes)
			return err
		})
		if err == nil && i == len(tables)-1 {
			// Pages are rounded up, so they may take more than was foreseen.
			if filler.finish(); f.graph.Bytes > maxBytes {
				err = errFull
			}
		}
		if err != nil {
			return kinds[0].Relation.Type.Name, err
		}
	}
	f.graph.filling = false
	k.reserve(f, f.graph.Bytes)
	return "", k.locked(f, func() error { k.publish(f, at); return nil })
}

// locked runs a step as the writer, unless the graph has been given up.
func (k *Keeper) locked(f *follower, step func() error) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if f != k.follower && f != k.successor {
		return context.Canceled
	}
	err := step()
	f.usage = f.graph.Usage
	return err
}

// flood finishes the floods that the log has left, and lets it in between.
func (k *Keeper) flood(f *follower) (err error) {
	for done, pace := false, k.config.Pacer(); !done && err == nil; pace() {
		err = k.locked(f, func() error { done = f.graph.flood(sliceLinks, true); return nil })
	}
	return err
}

// tend does what would hold up the log, until the graph has to be given up.
func (k *Keeper) tend(ctx context.Context, f *follower, fillTime time.Duration) (err error) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var kept []*replica.Snapshot
	var relabelAfter time.Time
	for err == nil {
		// Once catching up has cost more than filling would, and nobody can use the skeleton, it is filled.
		catching, cancel := context.WithTimeoutCause(ctx, keptTicks*tick+fillTime, errBehind)
		err = k.catchUp(catching, f)
		if cancel(); err == nil {
			err = k.flood(f)
		}
		if err != nil {
			break
		}
		select {
		case <-k.wake:
		case <-ticker.C:
			if kept = append(kept, k.Newest()); len(kept) > keptTicks {
				err, kept = k.fold(f, kept[0]), kept[1:]
			}
			if began := time.Now(); err == nil && began.After(relabelAfter) {
				err = k.relabelIfWorn(f)
				relabelAfter = began.Add(relabelShare * time.Since(began))
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// catchUp works through the backlog. A successor that comes to its end takes the follower's place.
func (k *Keeper) catchUp(ctx context.Context, f *follower) error {
	for {
		var b batch
		if err := k.locked(f, func() error {
			if f.behind = len(f.backlog) > 0; f.behind {
				b, f.backlog[0], f.backlog = f.backlog[0], batch{}, f.backlog[1:]
				f.backlogBytes -= b.sizeBytes()
			} else {
				f.backlog = nil
			}
			if !f.behind && f == k.successor {
				k.follower, k.successor = f, nil
				k.publish(f, f.through)
			}
			return nil
		}); err != nil || b.head == nil {
			return err
		}
		err := k.applyAll(f, b.changes)
		if err == nil {
			f.replan(b.head.Plan, k.config.Source.Cluster())
		}
		if err == nil && b.imports {
			err = k.applyImport(ctx, f, b.head.Revision)
		}
		if err == nil {
			err = k.locked(f, func() error { k.publish(f, b.head); return nil })
		}
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// applyAll needs no lock, since the log leaves alone a graph that is behind.
func (k *Keeper) applyAll(f *follower, changes []stamped) error {
	for some := range slices.Chunk(changes, sliceLinks/8) {
		if err := k.apply(f, some); err != nil {
			return err
		}
		f.graph.flood(sliceLinks, false)
		if err := k.locked(f, func() error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// applyImport makes edits of what an import wrote.
func (k *Keeper) applyImport(ctx context.Context, f *follower, revision tuple.Revision) error {
	var filters []tuple.Filter
	for _, kind := range slices.Concat(f.layout.tables()...) {
		filters = append(filters, kind.Filter())
	}
	if len(filters) == 0 {
		return nil
	}
	var changes []stamped
	return k.config.Source.EachImported(ctx, revision, filters, func(updates []tuple.Update) error {
		changes = changes[:0]
		for i := range updates {
			if c, allowed := list.ChangeOf(&updates[i], f.layout.plan, k.config.Source.Cluster()); allowed {
				changes = append(changes, stamped{c, revision})
			}
		}
		return k.applyAll(f, changes)
	})
}

// checkSize fails a graph that had better be filled afresh. Edits that wait to be folded may overstep the budget a little.
func (k *Keeper) checkSize(f *follower) error {
	g := f.graph
	k.reserve(f, g.Bytes)
	switch {
	case g.Bytes > k.config.MaxBytes+k.config.MaxBytes/8:
		return errFull
	case g.Objects > 2*g.Relationships+k.config.MaxBytes/bytesPerDeadObject:
		return errGarbage
	}
	return nil
}

// fold gives up the snapshots before one.
func (k *Keeper) fold(f *follower, oldest *replica.Snapshot) error {
	var chains []chain
	if err := k.locked(f, func() error { chains = f.graph.forget(oldest.Revision, oldest.Time); return nil }); err != nil {
		return err
	}
	var s scratch
	links, pace := 0, k.config.Pacer()
	for _, c := range chains {
		folding := f.graph.prepareFold(&s, c)
		if err := k.locked(f, func() error { f.graph.fold(&folding); return nil }); err != nil {
			return err
		}
		s.reset()
		if links += 8 + folding.links.Len(); links > sliceLinks {
			pace()
			links = 0
		}
	}
	return k.locked(f, func() error { return k.checkSize(f) })
}

func (k *Keeper) relabelIfWorn(f *follower) error {
	var r *relabeller
	err := k.locked(f, func() error {
		if f.graph.isWorn() {
			r = f.graph.beginRelabel(k.config.Pacer())
		}
		return nil
	})
	if r == nil {
		return err
	}
	r.compute()
	return k.locked(f, func() error {
		r.install()
		f.graph.Relabellings++
		f.graph.flood(sliceLinks, false)
		return nil
	})
}
