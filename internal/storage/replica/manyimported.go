package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/row"
)

// Each row of a page of manyImportedMethod is a slot, a revision and an update.
const manyImportedMethod = "replica.manyimported"

type manyImportedRequest struct {
	// Revisions are in ascending order.
	Revisions []tuple.Revision
	Slots     ident.SlotSet
	After     row.Position
	Owner     pace.Owner
}

// Gathered has all the rows of some imports, as tuple.AppendUpdate writes them.
type Gathered struct {
	Rows map[tuple.Revision][]byte
	// Large are those that were left out for their own size. Any others that it lacks are later than all that it has.
	Large []tuple.Revision

	maxBytes, sizeBytes int
	// wanted has the keys of Rows, in order. It is replaced and never changed, since a hedged request may be reading it.
	wanted atomic.Pointer[[]tuple.Revision]
}

// GatherImported reads as many of some imports as fit a size, in one pass. Once imports have been merged, a pass costs
// as much as an export however few rows it finds. The revisions must be in ascending order. Onward is called after each page.
func (r *Replica) GatherImported(ctx context.Context, revisions []tuple.Revision, maxBytes int, onward func() error) (*Gathered, error) {
	last := revisions[len(revisions)-1]
	defer r.Pin(revisions[0] - 1)()
	if _, err := r.Await(ctx, last); err != nil {
		return nil, err
	}
	g := &Gathered{Rows: map[tuple.Revision][]byte{}, maxBytes: maxBytes}
	for _, revision := range revisions {
		g.Rows[revision] = nil
	}
	g.wanted.Store(&revisions)
	request := func(slots ident.SlotSet, after row.Position) manyImportedRequest {
		return manyImportedRequest{Revisions: *g.wanted.Load(), Slots: slots, After: after, Owner: pace.OwnerOf(ctx)}
	}
	for _, slots := range r.slotsByOwner(tuple.Filter{}) {
		err := readPages(ctx, r, last, slots, onward, manyImportedMethod, r.manyImportedLocal, request, g.addPage)
		if err != nil {
			return nil, err
		}
	}
	return g, nil
}

func (g *Gathered) addPage(rows []byte, slots *ident.SlotSet) error {
	decoder := tuple.NewDecoder(string(rows))
	for decoder.Len() > 0 && decoder.Err() == nil {
		slot, revision, u := ident.Slot(decoder.Uvarint()%ident.Slots), tuple.Revision(decoder.Uvarint()), decoder.Update()
		before, wanted := g.Rows[revision]
		if !wanted || !slots.Has(slot) {
			continue
		}
		g.Rows[revision] = tuple.AppendUpdate(before, u)
		g.sizeBytes += len(g.Rows[revision]) - len(before)
		if len(g.Rows[revision]) > g.maxBytes/2 {
			g.Large = append(g.Large, revision)
			g.leaveOut(revision)
		}
		for g.sizeBytes > g.maxBytes {
			g.leaveOut(slices.Max(*g.wanted.Load()))
		}
	}
	return decoder.Finish()
}

func (g *Gathered) leaveOut(revision tuple.Revision) {
	g.sizeBytes -= len(g.Rows[revision])
	delete(g.Rows, revision)
	g.wanted.Store(new(slices.DeleteFunc(slices.Clone(*g.wanted.Load()), func(other tuple.Revision) bool { return other == revision })))
}

func (r *Replica) serveManyImported(ctx context.Context, request manyImportedRequest) (rowsPage, error) {
	return r.manyImportedLocal(r.charged(ctx, request.Owner), request)
}

func (r *Replica) manyImportedLocal(ctx context.Context, request manyImportedRequest) (page rowsPage, _ error) {
	if len(request.Revisions) == 0 {
		return page, nil
	}
	err := r.awaitSlots(ctx, request.Slots, slices.Max(request.Revisions), func() (err error) {
		page.Next, err = r.store.ScanImports(ctx, tuple.Filter{}, request.Slots, request.Revisions, request.After, func(slot ident.Slot, revision tuple.Revision, u *tuple.Update) bool {
			page.Rows = tuple.AppendUpdate(binary.AppendUvarint(binary.AppendUvarint(page.Rows, uint64(slot)), uint64(revision)), *u)
			return len(page.Rows) < rowsPageBytes
		})
		return err
	})
	return page, err
}
