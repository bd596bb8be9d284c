package replica

import (
	"context"
	"encoding/binary"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/store"
)

// Each row of a page of importedMethod is a slot and an update.
const importedMethod = "replica.imported"

// importedRequest asks for the rows of an import that match Range and, unless there are none, one of Filters.
type importedRequest struct {
	Revision tuple.Revision
	Range    tuple.Filter
	Filters  []tuple.Filter
	Slots    ident.SlotSet
	After    row.Position
	Owner    pace.Owner
}

// EachImported visits, a page at a time, what the import at a revision wrote, wherever that is held: all of it, or
// what matches any of the filters. Each relationship comes once, in no useful order. A page may be empty.
func (r *Replica) EachImported(ctx context.Context, revision tuple.Revision, filters []tuple.Filter, visit func([]tuple.Update) error) error {
	return r.EachImportedInTurns(ctx, revision, filters, nil, visit)
}

// EachImportedInTurns is EachImported for a reader that must find the memory for each page. MayRead is asked before each, while none is in hand.
func (r *Replica) EachImportedInTurns(ctx context.Context, revision tuple.Revision, filters []tuple.Filter, mayRead func() error, visit func([]tuple.Update) error) error {
	defer r.Pin(revision - 1)()
	if _, err := r.Await(ctx, revision); err != nil {
		return err
	}
	ranges := r.rangesOf(filters)
	for i, scanned := range ranges {
		earlier := tuple.NewFilterSet(ranges[:i])
		visitNew := func(page []tuple.Update) error {
			return visit(slices.DeleteFunc(page, func(u tuple.Update) bool { return earlier.Matches(&u.Key) }))
		}
		for _, slots := range r.slotsByOwner(scanned) {
			if err := r.readImported(ctx, importedRequest{Revision: revision, Range: scanned, Filters: filters, Slots: slots}, mayRead, visitNew); err != nil {
				return err
			}
		}
	}
	return nil
}

// rangesOf returns filters that cover the given ones, such that no table is read through twice.
func (r *Replica) rangesOf(filters []tuple.Filter) (ranges []tuple.Filter) {
	for _, f := range filters {
		if _, single := store.ScanSlot(r.Cluster(), f); !single {
			f = tuple.Filter{ResourceType: f.ResourceType}
		}
		if !slices.Contains(ranges, f) {
			ranges = append(ranges, f)
		}
	}
	if len(ranges) == 0 || slices.Contains(ranges, tuple.Filter{}) {
		return []tuple.Filter{{}}
	}
	return ranges
}

// slotsByOwner divides the slots that a scan reads, so that only one node's page is in hand at a time.
func (r *Replica) slotsByOwner(f tuple.Filter) (partitions []ident.SlotSet) {
	slots := ident.AllSlots()
	if slot, single := store.ScanSlot(r.Cluster(), f); single {
		slots = ident.SlotSet{}
		slots.Add(slot)
	}
	tables := r.Routes().tables()
	if len(tables) == 0 {
		return []ident.SlotSet{slots}
	}
	for _, partition := range tables[0].Split(slots) {
		partitions = append(partitions, *partition)
	}
	return partitions
}

func (r *Replica) readImported(ctx context.Context, first importedRequest, mayRead func() error, visit func([]tuple.Update) error) error {
	request := func(slots ident.SlotSet, after row.Position) importedRequest {
		return importedRequest{Revision: first.Revision, Range: first.Range, Filters: first.Filters, Slots: slots, After: after, Owner: pace.OwnerOf(ctx)}
	}
	return readPages(ctx, r, first.Revision, first.Slots, mayRead, importedMethod, r.importedLocal, request, func(rows []byte, slots *ident.SlotSet) error {
		updates, err := updatesIn(rows, slots)
		if err != nil {
			return err
		}
		return visit(updates)
	})
}

func updatesIn(rows []byte, slots *ident.SlotSet) (updates []tuple.Update, _ error) {
	decoder := tuple.NewDecoder(string(rows))
	for decoder.Len() > 0 {
		if slot, u := ident.Slot(decoder.Uvarint()%ident.Slots), decoder.Update(); slots.Has(slot) {
			updates = append(updates, u)
		}
	}
	return updates, decoder.Finish()
}

func (r *Replica) serveImported(ctx context.Context, request importedRequest) (rowsPage, error) {
	return r.importedLocal(r.charged(ctx, request.Owner), request)
}

func (r *Replica) importedLocal(ctx context.Context, request importedRequest) (page rowsPage, _ error) {
	filters := tuple.NewFilterSet(request.Filters)
	err := r.awaitSlots(ctx, request.Slots, request.Revision, func() (err error) {
		page.Next, err = r.store.ScanImport(ctx, request.Range, request.Slots, request.Revision, request.After, func(slot ident.Slot, u *tuple.Update) bool {
			if len(request.Filters) == 0 || filters.Matches(&u.Key) {
				page.Rows = tuple.AppendUpdate(binary.AppendUvarint(page.Rows, uint64(slot)), *u)
			}
			return len(page.Rows) < rowsPageBytes
		})
		return err
	})
	return page, err
}
