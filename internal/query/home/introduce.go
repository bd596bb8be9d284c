package home

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/replica"
)

const introduceMethod = "homes.introduce"

// introduction names objects of one type to their home, by their IDs. A home would also read each when it was first asked
// about it, but then level by level, while checks waited.
type introduction struct {
	Type string
	IDs  []byte
}

// ExpectsBulk keeps it off the connection that small calls share.
func (introduction) ExpectsBulk() {}

type guest struct {
	id   ident.ID
	home ident.Slot
}

// introduce tells the homes of the objects that some links lead from.
func (h *Homes) introduce(ctx context.Context, typeName string, links []link) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	guests := make([]guest, 0, len(links))
	h.inSlices(len(links), func(i int) {
		if h.stage >= settled { // A new generation may have begun during the round.
			guests = append(guests, guest{links[i].from, h.ownLabel(links[i].from).home()})
		}
	})
	replica.Scatter[guest, introduction, struct{}]{
		Method: introduceMethod, Local: h.serveIntroductions, Slot: func(g *guest) ident.Slot { return g.home }, Take: func([]*guest, struct{}) {},
		Request: func(guests []*guest) introduction {
			q := introduction{Type: typeName}
			for _, g := range guests {
				q.IDs = appendID(q.IDs, g.id)
			}
			return q
		},
	}.Run(ctx, h.config.Replica, guests)
}

func (h *Homes) serveIntroductions(_ context.Context, q introduction) (struct{}, error) {
	of, step := h.config.Replica.Head().Plan.Type(q.Type), h.config.Replica.Store().Pacer()
	if of == nil || len(q.IDs)%idBytes != 0 {
		return struct{}{}, errMalformed
	}
	for id := range slices.Chunk(q.IDs, idBytes) {
		h.config.Halo.Invite(of, idOf(id))
		step()
	}
	return struct{}{}, nil
}
