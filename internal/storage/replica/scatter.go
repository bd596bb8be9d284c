package replica

import (
	"context"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
)

// Scatter is a method that is called once for each node that owns some of many items.
type Scatter[Item, Request, Reply any] struct {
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
func (e Scatter[Item, Request, Reply]) Run(ctx context.Context, r *Replica, items []Item) {
	routes, groups := r.Routes(), map[*placement.Member][]*Item{}
	for i := range items {
		if owners := routes.Owners(e.Slot(&items[i])); len(owners) > 0 {
			groups[owners[0]] = append(groups[owners[0]], &items[i])
		}
	}
	var calls sync.WaitGroup
	for _, group := range groups {
		if len(groups) == 1 {
			e.runGroup(ctx, r, group)
		} else {
			calls.Go(func() { e.runGroup(ctx, r, group) })
		}
	}
	calls.Wait()
}

func (e Scatter[Item, Request, Reply]) runGroup(ctx context.Context, r *Replica, group []*Item) {
	parts, _ := gatherItems(ctx, r, 0, group, e.Slot, func(ctx context.Context, m *placement.Member, _ ident.SlotSet, items []*Item) (Reply, error) {
		reply, err := call(ctx, r, m, e.Method, e.Local, e.Request(items))
		if err != nil && e.Failed != nil {
			e.Failed(err)
		}
		return reply, err
	})
	for i := range parts {
		e.Take(parts[i].value.items, parts[i].value.reply)
	}
}
