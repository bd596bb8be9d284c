package halo

import (
	"context"
	"errors"
	"math"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

const (
	// It costs less to read a halo again than an import, or a stretch of the log, that has over edgesPerList for each of its
	// lists, and freeEdges more. So no gap costs a node more than its halo does.
	edgesPerList, freeEdges = 2, 1 << 10
	// sliceEdges is the most that is done at once under the lock that the log needs.
	sliceEdges = 256
)

var errLargerThanHalo = errors.New("it is larger than the halo")

// gap is a stretch of the log that has changed lists without saying which. The halo serves the snapshots before it until
// it has found them out, and marked them as wanted. All other lists stay.
type gap struct {
	first, last tuple.Revision
	cause       cause
	// before is the last snapshot before it, if the node has had one.
	before *replica.Snapshot

	plan  *plan.Plan
	types map[string]bool
	saved tuple.Revision
	chain saved.Chain
}

type cause uint8

const (
	// After lostRecords, any list may have changed.
	lostRecords cause = iota
	// The rows of a largeImport, under the gap's plan, are read from their owners.
	largeImport
	// A newLayout has changed all the lists of the gap's types.
	newLayout
	// For a restart, the gap's chain and then the log are read from the revision that was saved, through the snapshot before.
	restart
)

func (h *Halo) addGap(g gap) {
	if g.before = h.head; h.table.Load() == nil {
		h.stamps.raiseAll(g.last)
		return
	}
	h.gaps = append(h.gaps, g)
	h.publishGaps()
}

func (h *Halo) publishGaps() {
	from, through := uint64(math.MaxUint64), h.gapsThrough.Load()
	for _, g := range h.gaps {
		from, through = min(from, uint64(g.first)), max(through, uint64(g.last))
	}
	h.gapsThrough.Store(through)
	h.gapsFrom.Store(from)
	pause.Wake(h.wakeGaps)
}

// Newest returns the last snapshot that the halo serves, if it is waiting to serve later ones. Otherwise it returns nil.
func (h *Halo) Newest() *replica.Snapshot {
	if h.gapsFrom.Load() == math.MaxUint64 {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.gaps) == 0 || h.isPastGap(h.gaps[0].before.Revision) {
		return nil
	}
	return h.gaps[0].before
}

// keepClosingGaps heals, since checks do without the halo meanwhile.
func (h *Halo) keepClosingGaps(ctx context.Context) {
	for ctx.Err() == nil {
		var open []gap
		var t *table
		h.locked(func() { open, t = h.gaps, h.table.Load() })
		if len(open) > 0 {
			h.closeGap(ctx, t, open[0])
			continue
		}
		select {
		case <-h.wakeGaps:
		case <-ctx.Done():
		}
	}
}

func (h *Halo) closeGap(ctx context.Context, t *table, g gap) {
	isExplained := false
	switch g.cause {
	case largeImport:
		isExplained = h.readImport(ctx, t, g) == nil
	case restart:
		isExplained = h.replay(ctx, t, g) == nil
	case lostRecords, newLayout:
	}
	if !isExplained && h.doubtTypes(ctx, t, g) != nil {
		return
	}
	h.locked(func() {
		if h.table.Load() == t { // Otherwise the gap has gone with its table.
			h.gaps = slices.Clone(h.gaps[1:])
			h.publishGaps()
		}
	})
	pause.Wake(h.wakeSurvey)
}

func (h *Halo) allowedEdges(t *table) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return freeEdges + edgesPerList*t.lists()
}

func (h *Halo) readImport(ctx context.Context, t *table, g gap) error {
	allowed := h.allowedEdges(t)
	visit := func(edges []list.Edge) (err error) {
		for some := range slices.Chunk(edges, sliceEdges) {
			h.locked(func() {
				for i := range some {
					h.stamps.raise(list.Shorten(some[i].Resource), g.last)
					t.doubt(list.Shorten(some[i].Resource))
				}
				if allowed -= len(some); allowed < 0 {
					err = errLargerThanHalo
				}
			})
		}
		return err
	}
	for _, kinds := range kindsByType(g.plan, isStamped) {
		if err := h.config.Source.EachEdge(ctx, replica.EdgeQuery{Revision: g.last, Kinds: kinds, Imported: true}, visit); err != nil {
			return err
		}
	}
	return nil
}

// kindsByType returns some of a plan's kinds, divided into those that can be read together.
func kindsByType(p *plan.Plan, selects func(*plan.Kind) bool) [][]*plan.Kind {
	byType := make([][]*plan.Kind, len(p.Types))
	for _, kind := range p.Kinds {
		if of := kind.Relation.Type; selects(kind) {
			byType[of.Index] = append(byType[of.Index], kind)
		}
	}
	return slices.DeleteFunc(byType, func(kinds []*plan.Kind) bool { return kinds == nil })
}

// replay cannot edit lists, since later records may already have.
func (h *Halo) replay(ctx context.Context, t *table, g gap) error {
	allowed := h.allowedEdges(t) + saved.ManyRevisions
	err := g.chain.Replay(ctx, g.saved, g.before, func(record *list.Resolved) error {
		const touchedBytesPerEdge = 16
		if allowed -= len(record.Changes) + len(record.Data)/touchedBytesPerEdge; allowed < 0 {
			return errLargerThanHalo
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		for i := range record.Changes {
			if c := &record.Changes[i]; c.Kind != nil && isStamped(c.Kind) {
				t.doubt(list.Shorten(c.ResourceID))
				h.noteRoot(t, c)
			}
		}
		if record.Kind == change.Import {
			h.applyImport(t, record.Record, g.before.Plan)
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		h.config.Logger.Info("the log since the saved halo cannot be read, so all its lists will be read again", "cause", err)
	}
	return err
}

// doubtTypes marks as wanted all the lists of the gap's types or, if it names none, of all types. The objects stay,
// so that they are all read in one level.
func (h *Halo) doubtTypes(ctx context.Context, t *table, g gap) error {
	h.locked(func() { h.stamps.raiseAll(g.last) })
	err := h.eachBucket(ctx, t, func() {}, func(index int) {
		t.unsetSome(index, wanted, func(_ number, f form) bool { return f.hasList() && (g.types == nil || g.types[t.types[f.code()]]) })
	})
	if g.cause != largeImport { // That one only adds roots, and the survey reads those.
		h.locked(h.forgetRoots)
	}
	return err
}
