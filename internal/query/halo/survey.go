package halo

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// The scope is looked at every tick, since nothing announces that the skeleton has left out a type.
	tick = time.Second
	// What the log has led to gathers for gatherTime, so that it takes fewer calls.
	gatherTime = 20 * time.Millisecond
	// What has failed, or was not known, is tried again after retryTime.
	retryTime = tick / 4
	// Nodes that start together refuse each other at first, so a halo is stalled only after failing for hopefulTime.
	hopefulTime = 4 * time.Second
	// A halo that has never been filled waits until no import has come for loadPause, since each would undo some of the work.
	loadPause = time.Second
	// Past maxImports whose roots are unread, it costs less to read all the roots.
	maxImports = 64
)

// progress is how far the survey of one table has come.
type progress struct {
	// rooted holds the slots whose roots have all been named, but for those of imports. Rootings rises whenever it is emptied.
	rooted   ident.SlotSet
	rootings int
	imports  []tuple.Revision
	// loosened counts the links that have gone since the last sweep.
	loosened int
	// warned is set once it has said that it lacks room.
	filled, warned bool
	// unanswered holds the slots whose owners failed when they were last asked.
	unanswered ident.SlotSet

	began, lastImport, failingSince, sweepAfter time.Time
	saving
}

// isFailing reports whether the surveys have lately come no nearer to an end.
func (p *progress) isFailing() bool {
	return !p.failingSince.IsZero() && time.Since(p.failingSince) > hopefulTime
}

func (p *progress) isStalled() bool { return !p.filled && p.isFailing() }

// noteAnswer gives new hope if the slot's owner had been failing.
func (p *progress) noteAnswer(slot ident.Slot) {
	if p.unanswered.Has(slot) {
		var answered ident.SlotSet
		answered.Add(slot)
		p.unanswered, p.failingSince = p.unanswered.Minus(answered), time.Time{}
	}
}

func (p *progress) forgetRoots() {
	p.rooted, p.imports = ident.SlotSet{}, nil
	p.rootings++
}

func (p *progress) noteImport(revision tuple.Revision) {
	if p.imports, p.lastImport = append(p.imports, revision), time.Now(); len(p.imports) > maxImports {
		p.forgetRoots()
	}
}

// keepSurveying reads what the halo lacks. Whatever it leaves running is in background.
func (h *Halo) keepSurveying(ctx context.Context, background *sync.WaitGroup) {
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for pause.For(ctx, gatherTime) {
		t, known := h.rescope(ctx, background)
		wait := tick
		if !known || (t != nil && !h.survey(pace.Heal(ctx), t)) {
			wait = retryTime
		}
		if t != nil {
			h.sweepIfDue(ctx, t, background)
			h.giveWay()
			h.saveIfDue(ctx, t, background)
		}
		h.config.Source.Reserve(h.State().Bytes)
		timer.Reset(wait)
		select {
		case <-h.wakeSurvey:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

// rescope takes the present scope if that is known, and returns the table, which is nil for an empty scope.
func (h *Halo) rescope(ctx context.Context, background *sync.WaitGroup) (_ *table, known bool) {
	var head *replica.Snapshot
	h.locked(func() { head = h.head })
	t := h.table.Load()
	if head == nil {
		return t, false
	}
	scope, known := h.config.Source.Scope()
	switch {
	case !known:
	case len(scope.Types) == 0 && t != nil:
		h.locked(h.end)
		h.removeFile()
	case len(scope.Types) == 0:
	case t != nil && !slices.Equal(scope.Tangled, t.tangled): // Nearly all that it has is then of no use.
		h.locked(func() {
			h.end()
			h.begin(scope, nil)
		})
		h.removeFile()
	case t == nil:
		saved := h.readFile(ctx, scope, background)
		h.locked(func() { h.begin(scope, saved) })
	default:
		h.locked(func() { h.changeScope(t, scope) })
	}
	return h.table.Load(), known
}

// begin gives the halo a table: the saved one, if there is one and it suits the scope.
func (h *Halo) begin(scope Scope, saved *savedHalo) {
	h.scope, h.progress = Scope{}, progress{began: time.Now()}
	var t *table
	if saved != nil && scope.Tangled == nil {
		t, h.scope.Types, h.rooted, h.loosened = saved.table, saved.Scope, saved.Rooted, saved.Loosened
		h.counts.Restored += uint64(t.lists())
		h.stamps.raiseAll(h.head.Revision)
		chain := h.unsaved.Chain().Since(saved.Revision)
		h.gaps = []gap{{last: h.head.Revision, cause: restart, before: h.head, saved: saved.Revision, chain: chain}}
		h.savedRevision, h.savedReads = saved.Revision, h.counts.Read
		if changed := t.layouts.skipTo(h.head.Plan, chain); len(changed) > 0 {
			h.gaps = append(h.gaps, gap{last: h.head.Revision, cause: newLayout, before: h.head, types: changed})
		}
		h.publishGaps()
	} else {
		t = newTable(indexBitsFor(h.config.MemoryBytes))
	}
	if t.tangled = scope.Tangled; t.tangled != nil {
		t.guests = newBitset(len(t.buckets) * maxEntries)
		t.sizeBytes.Add(int64(t.guests.sizeBytes()))
	}
	t.layouts.update(h.head.Plan)
	h.changeScope(t, scope)
	h.table.Store(t)
}

func (h *Halo) end() {
	if t := h.table.Swap(nil); t.image != nil {
		t.image.giveUp()
	}
	h.stamps.raiseAll(tuple.Revision(h.gapsThrough.Load()))
	h.scope, h.gaps = Scope{}, nil
	h.publishGaps()
}

func (h *Halo) changeScope(t *table, scope Scope) {
	if !slices.Equal(scope.Types, h.scope.Types) {
		h.forgetRoots()
		t.wanting.fill()
		h.loosened += t.lists()
	}
	if lost := h.rooted.Minus(scope.Slots); !lost.Empty() {
		h.loosened += t.lists() * lost.Len() / h.rooted.Len()
		h.rooted = h.rooted.Minus(lost)
	}
	h.scope, t.maxBytes = scope, scope.MaxBytes-scope.MaxBytes/batchShare
}

// survey names the new roots, and reads a level at a time until nothing is wanted. It reports whether it has left nothing to try again.
func (h *Halo) survey(ctx context.Context, t *table) bool {
	var isLoading bool
	h.locked(func() { isLoading = t.lists() == 0 && time.Since(h.lastImport) < loadPause })
	ok, stoppedEarly := !isLoading, false
	if ok {
		err := h.readRoots(ctx, t)
		h.locked(func() {
			if err == nil && h.unanswered.Empty() {
				h.failingSince = time.Time{}
			}
		})
		ok, stoppedEarly = h.readLevels(ctx, t)
		ok = ok && err == nil
	}
	if stoppedEarly {
		pause.Wake(h.wakeSurvey)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case ok:
		h.failingSince = time.Time{}
	case h.failingSince.IsZero():
		h.failingSince = time.Now()
	}
	isComplete := ok && !stoppedEarly && len(h.gaps) == 0 && h.rooted == h.scope.Slots
	t.isClosed.Store(isComplete && !t.cut && t.tangled == nil)
	switch {
	case isComplete && t.cut && !h.warned:
		h.warned = true
		h.config.Logger.Warn("the halo does not fit, so some checks will take more rounds; raise --memory, or add nodes to the cell", "bytes", t.sizeBytes.Load())
	case isComplete && !h.filled && t.lists() > 0:
		h.config.Logger.Info("read the halo", "lists", t.lists(), "restored", h.counts.Restored, "bytes", t.sizeBytes.Load(), "took", time.Since(h.began))
	}
	h.filled = h.filled || isComplete
	return ok
}

// readRoots names what the node's own objects lead to, in the slots and the imports that are new.
func (h *Halo) readRoots(ctx context.Context, t *table) error {
	var was progress
	var scope Scope
	var head *replica.Snapshot
	h.locked(func() { was, scope, head = h.progress, h.scope, h.head })
	for _, revision := range was.imports {
		q := replica.EdgeQuery{Revision: revision, Imported: true}
		if err := h.nameRoots(ctx, t, scope, head, q, was.rooted); err != nil {
			h.locked(h.forgetRoots)
			return err
		}
	}
	err := h.nameRoots(ctx, t, scope, head, replica.EdgeQuery{Revision: head.Revision}, scope.Slots.Minus(was.rooted))
	h.locked(func() {
		if err == nil && h.rootings == was.rootings {
			h.rooted, h.imports = scope.Slots, slices.Clone(h.imports[len(was.imports):])
		}
	})
	return err
}

// nameRoots runs a query, once for each type of root.
func (h *Halo) nameRoots(ctx context.Context, t *table, scope Scope, head *replica.Snapshot, q replica.EdgeQuery, slots ident.SlotSet) error {
	if slots.Empty() {
		return nil
	}
	for _, q.Kinds = range kindsByType(head.Plan, scope.isRoot) {
		err := h.config.Source.EachOwnEdge(ctx, q, slots, func(edges []list.Edge) error {
			for some := range slices.Chunk(edges, sliceEdges) {
				h.locked(func() {
					for i := range some {
						t.name(some[i].Kind.Subject, some[i].Subject)
					}
				})
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
