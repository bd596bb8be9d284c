package replica

import (
	"context"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// Errand is a method that is called once for each node that owns some of many items.
type Errand[Item, Request, Reply any] struct {
	Method string
	// Local is the method's handler on this node.
	Local func(context.Context, Request) (Reply, error)
	Slot  func(*Item) ident.Slot
	// Request makes the call about some items, and Take is given its reply. Those of different owners run at once.
	Request func([]*Item) Request
	Take    func([]*Item, Reply)
	// Failed, unless it is nil, is told at once of each call that fails. Several may run together.
	Failed func(error)
}

// Run turns to the next holders of a slot where a call fails or is late, so an item may be taken twice. One that no holder
// answers for is not taken.
func (e Errand[Item, Request, Reply]) Run(ctx context.Context, r *Replica, items []Item) {
	routes, shares := r.Routes(), map[*placement.Member][]*Item{}
	for i := range items {
		if owners := routes.Owners(e.Slot(&items[i])); len(owners) > 0 {
			shares[owners[0]] = append(shares[owners[0]], &items[i])
		}
	}
	var calls sync.WaitGroup
	for _, share := range shares {
		if len(shares) == 1 {
			e.runShare(ctx, r, share)
		} else {
			calls.Go(func() { e.runShare(ctx, r, share) })
		}
	}
	calls.Wait()
}

func (e Errand[Item, Request, Reply]) runShare(ctx context.Context, r *Replica, share []*Item) {
	type call struct {
		items []*Item
		reply Reply
	}
	var slots ident.SlotSet
	for _, item := range share {
		slots.Add(e.Slot(item))
	}
	parts, _ := gather(ctx, r, 0, slots, func(ctx context.Context, m *placement.Member, asked ident.SlotSet) (c call, err error) {
		if c.items = share; asked != slots {
			c.items = slices.DeleteFunc(slices.Clone(share), func(item *Item) bool { return !asked.Has(e.Slot(item)) })
		}
		if m == nil {
			c.reply, err = e.Local(ctx, e.Request(c.items))
		} else {
			c.reply, err = mesh.Call[Request, Reply](ctx, r.config.Endpoint, mesh.Named(m.Name, m.Addr), e.Method, e.Request(c.items))
		}
		if err != nil && e.Failed != nil {
			e.Failed(err)
		}
		return c, err
	})
	for i := range parts {
		e.Take(parts[i].value.items, parts[i].value.reply)
	}
}
