package replica

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// rowsPageBytes ends a rowsPage.
const rowsPageBytes = 128 << 10

// rowsPage is a part of what one node holds of some slots, in a form that its method defines.
type rowsPage struct {
	Rows []byte
	// Next is the position to go on after, or empty at the end.
	Next row.Position
}

// readPages follows a read of some slots to its end. Positions are the same on every node, so any holder may give the next
// page. Visit must pass over the rows of other slots than those that it is given. Unless mayRead is nil, it is asked before each page.
func readPages[Request any](
	ctx context.Context, r *Replica, at tuple.Revision, slots ident.SlotSet, mayRead func() error,
	method string, local handler[Request, rowsPage],
	request func(_ ident.SlotSet, after row.Position) Request, visit func(rows []byte, _ *ident.SlotSet) error,
) error {
	for pending := []part[rowsPage]{{slots: slots}}; len(pending) > 0; pending = pending[1:] {
		if mayRead != nil {
			if err := mayRead(); err != nil {
				return err
			}
		}
		after := pending[0].value.Next
		parts, err := gatherAfter(ctx, r, r.scanHedge.at(time.Now()), at, pending[0].slots, func(ctx context.Context, m *placement.Member, slots ident.SlotSet) (rowsPage, error) {
			return call(ctx, r, m, method, local, request(slots, after))
		})
		if err != nil {
			return err
		}
		for _, p := range parts {
			if err := visit(p.value.Rows, &p.slots); err != nil {
				return err
			}
			if p.value.Rows = nil; len(p.value.Next) > 0 {
				pending = append(pending, p)
			}
		}
	}
	return nil
}
