package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// edgesMethod belongs to format.Level2. Each of a page's rows is
//
//	index of its kind times two, plus one if a resource follows | the resource's ID, unless it is the last row's | the subject's ID | payload
const edgesMethod = "replica.edges"

var errMalformedEdges = errors.New("a peer sent a malformed page of relationships")

// edgesRequest names kinds by their filters, so it depends on no plan.
type edgesRequest struct {
	Revision tuple.Revision
	Kinds    []tuple.Filter
	Slots    ident.SlotSet
	After    row.Position
}

// ExpectsBulk keeps the pages off the connection that small calls share.
func (edgesRequest) ExpectsBulk() {}

// EachEdge visits, a page at a time and from several goroutines, a snapshot's relationships of some kinds of one
// type, wherever they are held. Expired ones may be among them.
func (r *Replica) EachEdge(ctx context.Context, at tuple.Revision, kinds []*plan.Kind, visit func([]list.Edge) error) error {
	if _, err := r.Await(ctx, at); err != nil {
		return err
	}
	var filters []tuple.Filter
	for _, kind := range kinds {
		filters = append(filters, kind.Filter())
	}
	ask := func(slots ident.SlotSet, after row.Position) edgesRequest {
		return edgesRequest{Revision: at, Kinds: filters, Slots: slots, After: after}
	}
	readers, ctx := errgroup.WithContext(ctx)
	// Each reader takes a range of slots, which in a wide cell is spread over all the owners.
	count := runtime.GOMAXPROCS(0)
	for reader := range count {
		var slots ident.SlotSet
		for slot := ident.Slots * reader / count; slot < ident.Slots*(reader+1)/count; slot++ {
			slots.Add(ident.Slot(slot))
		}
		var edges []list.Edge
		readers.Go(func() error {
			return readPages(ctx, r, at, slots, nil, edgesMethod, r.edgesLocal, ask, func(rows []byte, slots *ident.SlotSet) (err error) {
				if edges, err = appendEdges(edges[:0], rows, kinds, slots); err != nil {
					return err
				}
				return visit(edges)
			})
		})
	}
	return readers.Wait()
}

func appendEdges(edges []list.Edge, rows []byte, kinds []*plan.Kind, slots *ident.SlotSet) ([]list.Edge, error) {
	var e list.Edge
	d := tuple.NewDecoder(string(rows))
	for d.Len() > 0 {
		first := d.Uvarint()
		if first/2 >= uint64(len(kinds)) || first%2 == 0 && e.Kind == nil {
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

func (r *Replica) edgesLocal(ctx context.Context, request edgesRequest) (page rowsPage, _ error) {
	if len(request.Kinds) == 0 {
		return page, nil
	}
	var last ident.ID
	err := r.awaitSlots(ctx, request.Slots, request.Revision, func() (err error) {
		page.Next, err = r.store.ScanEdges(ctx, request.Kinds, request.Slots, request.Revision, request.After,
			func(kind int, resource, subject ident.ID, payload tuple.Payload) bool {
				if resource == last {
					page.Rows = binary.AppendUvarint(page.Rows, uint64(2*kind))
				} else {
					page.Rows, last = row.AppendID(binary.AppendUvarint(page.Rows, uint64(2*kind+1)), resource), resource
				}
				page.Rows = tuple.AppendPayload(row.AppendID(page.Rows, subject), payload)
				return len(page.Rows) < rowsPageBytes
			})
		return err
	})
	return page, err
}
