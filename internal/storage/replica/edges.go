package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/store"
)

// Each row of a page of edgesMethod is
//
//	index of its kind times two, plus one if a resource follows | the resource's ID, unless it is the last row's | the subject's ID | payload
const edgesMethod = "replica.edges"

var errMalformedEdges = errors.New("a peer sent a malformed page of relationships")

// EdgeQuery selects relationships of some kinds of one type: those of a snapshot, those that the import at its
// revision wrote, or those that an import has staged. Expired ones may be among them.
type EdgeQuery struct {
	Revision tuple.Revision
	Kinds    []*plan.Kind
	Imported bool
	// Staged holds the parts of an import that has yet to be committed.
	Staged []store.ImportID
	// MostReaders, unless it is zero, bounds the goroutines that read, each of which holds a page.
	MostReaders int
}

// edgesRequest names kinds by their filters, so it depends on no plan.
type edgesRequest struct {
	Revision tuple.Revision
	Kinds    []tuple.Filter
	Slots    ident.SlotSet
	After    row.Position
	// Urgent is what the previous release has for Heals, and then does not give way at all.
	Imported, Urgent bool
	Heals            bool             `cbor:",omitempty"`
	Staged           []store.ImportID `cbor:",omitempty"`
}

// ExpectsBulk keeps the pages off the connection that small calls share.
func (edgesRequest) ExpectsBulk() {}

// EachEdge visits the relationships wherever they are held, a page at a time and from several goroutines.
// The context says whether that heals, on this node and on its peers.
func (r *Replica) EachEdge(ctx context.Context, q EdgeQuery, visit func([]list.Edge) error) error {
	defer r.Pin(q.Revision - 1)()
	if _, err := r.Await(ctx, q.Revision); err != nil {
		return err
	}
	readers, ctx := errgroup.WithContext(ctx)
	// Each reader takes a range of slots, which in a wide cell is spread over all the owners.
	count := runtime.GOMAXPROCS(0)
	if q.Imported || q.Staged != nil {
		count = (count + 1) / 2
	}
	if q.MostReaders > 0 {
		count = min(count, q.MostReaders)
	}
	for reader := range count {
		var slots ident.SlotSet
		for slot := ident.Slots * reader / count; slot < ident.Slots*(reader+1)/count; slot++ {
			slots.Add(ident.Slot(slot))
		}
		readers.Go(func() error { return r.readEdges(ctx, &q, slots, visit) })
	}
	return readers.Wait()
}

func (q *EdgeQuery) filters() (filters []tuple.Filter) {
	for _, kind := range q.Kinds {
		filters = append(filters, kind.Filter())
	}
	return filters
}

func (r *Replica) readEdges(ctx context.Context, q *EdgeQuery, slots ident.SlotSet, visit func([]list.Edge) error) error {
	filters := q.filters()
	ask := func(slots ident.SlotSet, after row.Position) edgesRequest {
		heals := pace.Heals(ctx)
		return edgesRequest{
			Revision: q.Revision, Kinds: filters, Slots: slots, After: after, Staged: q.Staged,
			Imported: q.Imported, Urgent: heals && q.Imported, Heals: heals,
		}
	}
	var room []byte // One page at a time is read from this node's own disk.
	local := func(ctx context.Context, request edgesRequest) (rowsPage, error) {
		page, err := r.edgesInto(ctx, request, room)
		room = page.Rows
		return page, err
	}
	var edges []list.Edge
	return readPages(ctx, r, q.Revision, slots, nil, edgesMethod, local, ask, func(rows []byte, slots *ident.SlotSet) (err error) {
		if edges, err = appendEdges(edges[:0], rows, q.Kinds, slots); err != nil {
			return err
		}
		return visit(edges)
	})
}

func appendEdges(edges []list.Edge, rows []byte, kinds []*plan.Kind, slots *ident.SlotSet) ([]list.Edge, error) {
	var e list.Edge
	d := tuple.NewDecoder(string(rows))
	for d.Len() > 0 {
		first := d.Uvarint()
		if first/2 >= uint64(len(kinds)) || (first%2 == 0 && e.Kind == nil) {
			return nil, errMalformedEdges
		}
		if first%2 == 1 {
			e.Resource = ident.ID{Hi: d.Uint64(), Lo: d.Uint64()}
		}
		if e.Kind, e.Subject, e.Payload = kinds[first/2], (ident.ID{Hi: d.Uint64(), Lo: d.Uint64()}), d.Payload(); slots.Has(e.Resource.Slot()) {
			edges = append(edges, e)
		}
	}
	return edges, d.Finish()
}

func (r *Replica) edgesLocal(ctx context.Context, request edgesRequest) (rowsPage, error) {
	return r.edgesInto(pace.HealIf(ctx, request.Heals || request.Urgent), request, nil)
}

// edgesInto reads a page into the memory of room.
func (r *Replica) edgesInto(ctx context.Context, request edgesRequest, room []byte) (page rowsPage, err error) {
	if len(request.Kinds) == 0 {
		return page, nil
	}
	page.Rows = room[:0]
	var last ident.ID
	add := func(kind int, resource, subject ident.ID, payload tuple.Payload) bool {
		if size := len(page.Rows); size > rowsPageBytes/32 { // It will probably fill, and append would copy it twenty times.
			page.Rows = slices.Grow(page.Rows, rowsPageBytes+rowsPageBytes/32-size)
		}
		if resource == last {
			page.Rows = binary.AppendUvarint(page.Rows, uint64(2*kind))
		} else {
			page.Rows, last = row.AppendID(binary.AppendUvarint(page.Rows, uint64(2*kind+1)), resource), resource
		}
		page.Rows = tuple.AppendPayload(row.AppendID(page.Rows, subject), payload)
		return len(page.Rows) < rowsPageBytes
	}
	if len(request.Staged) > 0 { // They are the same at every revision.
		page.Next, err = r.store.ScanStagedEdges(ctx, request.Kinds, request.Slots, request.Staged, request.After, add)
		return page, err
	}
	err = r.awaitSlots(ctx, request.Slots, request.Revision, func() (err error) {
		if request.Imported {
			page.Next, err = r.store.ScanImportedEdges(ctx, request.Kinds, request.Slots, request.Revision, request.After, add)
		} else {
			page.Next, err = r.store.ScanEdges(ctx, request.Kinds, request.Slots, request.Revision, request.After, add)
		}
		return err
	})
	return page, err
}
