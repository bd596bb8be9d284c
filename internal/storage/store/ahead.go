package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pause"
)

// listsAhead is the lists that are in memory for imports that have yet to be committed.
type listsAhead struct {
	// sizeBytes is what they take, or soon will.
	sizeBytes atomic.Int64

	mu      sync.Mutex
	imports []*importAhead
}

type importAhead struct {
	parts     []ImportID
	tables    []candidate
	sizeBytes int
}

// LoadAhead reads into memory the lists of some staged partitions that checks will need, and keeps
// them for a time. Otherwise every check of an object that the import touches would read the disk,
// from the commit until they had been loaded. It does nothing if they would push out other such lists.
func (r *residency) LoadAhead(ctx context.Context, parts []ImportID, keptFor time.Duration) (err error) {
	staged, err := r.store.stagedLayers(parts, ident.SlotSet{})
	if errors.Is(err, errNotStaged) {
		return nil
	}
	a := r.chooseAhead(parts, staged)
	if a == nil {
		return nil
	}
	pace := r.store.ImportPacer()
	for i := 0; i < len(a.tables) && err == nil; i++ {
		err = r.loadNumbered(ctx, a.tables[i], pace)
	}
	if err != nil {
		keptFor = 0
	}
	time.AfterFunc(keptFor, func() { r.abandonAhead(parts) })
	return err
}

// chooseAhead sets aside the room for an import's lists. It returns nil if there is none, or that has been done.
func (r *residency) chooseAhead(parts []ImportID, staged []*layer) *importAhead {
	r.ahead.mu.Lock()
	defer r.ahead.mu.Unlock()
	if r.ahead.index(parts) >= 0 {
		return nil
	}
	current := r.store.layers.Load()
	preview := &Layers{plan: current.plan, schemaRevision: current.schemaRevision, all: slices.Clone(current.all)}
	for _, l := range staged {
		preview.all = append(preview.all, l.boundTo(current.plan))
	}
	wanted, unwanted := preview.chooseResident(r.listRoom(), int(r.reservedBytes.Load()), r.spared.Load())
	if slices.ContainsFunc(unwanted, func(c candidate) bool { return c.isNeeded() && c.Resident() != nil }) {
		return nil
	}
	wanted = slices.DeleteFunc(wanted, func(c candidate) bool { return !c.isNeeded() || !c.layer.isAmong(staged) })
	a := &importAhead{parts, wanted, residentBytesOf(wanted)}
	r.ahead.imports = append(r.ahead.imports, a)
	r.ahead.sizeBytes.Add(int64(a.sizeBytes))
	pause.Wake(r.layersChanged)
	return a
}

func (l *listsAhead) index(parts []ImportID) int {
	return slices.IndexFunc(l.imports, func(a *importAhead) bool { return slices.Equal(a.parts, parts) })
}

// take ends the account of an import's lists, and returns their tables. The caller holds headMu.
func (l *listsAhead) take(parts []ImportID) []candidate {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := l.index(parts)
	if i < 0 {
		return nil
	}
	a := l.imports[i]
	l.imports = slices.Delete(l.imports, i, i+1)
	l.sizeBytes.Add(-int64(a.sizeBytes))
	return a.tables
}

// abandonAhead unloads an import's lists, unless it has been committed.
func (r *residency) abandonAhead(parts []ImportID) {
	r.store.headMu.Lock()
	defer r.store.headMu.Unlock()
	for _, c := range r.ahead.take(parts) {
		c.Unload()
		pause.Wake(r.layersChanged)
	}
}
