package replica

import (
	"context"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

const (
	// connectTimeout is how long a node waits to learn whether a peer is there.
	connectTimeout = 2 * time.Second
	// stallTimeout ends a stream from a peer that is alive but sends nothing, as with a hung disk.
	stallTimeout = time.Minute
)

// handler serves one method on this node.
type handler[Request, Reply any] = func(context.Context, Request) (Reply, error)

// call runs a method on a member or, if that is nil, its handler on this node.
func call[Request, Reply any](ctx context.Context, r *Replica, m *placement.Member, method string, local handler[Request, Reply], request Request) (_ Reply, err error) {
	if m == nil {
		defer fault.Contain(&err)
		return local(ctx, request)
	}
	return mesh.Call[Request, Reply](ctx, r.config.Endpoint, mesh.Named(m.Name, m.Addr), method, request)
}

// callWithin runs a method on a peer, which has a limited time to answer.
func callWithin[Reply, Request any](ctx context.Context, r *Replica, limit time.Duration, peer *placement.Member, method string, request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return call[Request, Reply](ctx, r, peer, method, nil, request)
}

// itemsReply is one holder's reply about some of a caller's items.
type itemsReply[Item, Reply any] struct {
	items []Item
	reply Reply
}

// gatherItems is gather for a read about some items. Each holder is asked about those that lie in its slots.
func gatherItems[Item, Reply any](ctx context.Context, r *Replica, at tuple.Revision, items []Item, slotOf func(Item) ident.Slot,
	ask func(context.Context, *placement.Member, ident.SlotSet, []Item) (Reply, error),
) ([]part[itemsReply[Item, Reply]], error) {
	var all ident.SlotSet
	for _, item := range items {
		all.Add(slotOf(item))
	}
	return gather(ctx, r, at, all, func(ctx context.Context, m *placement.Member, slots ident.SlotSet) (a itemsReply[Item, Reply], err error) {
		if a.items = items; slots != all {
			a.items = slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return !slots.Has(slotOf(item)) })
		}
		a.reply, err = ask(ctx, m, slots, a.items)
		return a, err
	})
}

// withStream opens a stream to a peer, which lasts until use returns or the context ends.
func (r *Replica) withStream(ctx context.Context, peer *placement.Member, service string, use func(*mesh.Stream) error) error {
	opening, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	stream, err := r.config.Endpoint.OpenStream(opening, mesh.Named(peer.Name, peer.Addr), service)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	return use(stream)
}

// closeIfStalled closes a stream after stallTimeout, unless the timer has been stopped.
func closeIfStalled(stream *mesh.Stream) *time.Timer {
	return time.AfterFunc(stallTimeout, stream.Close)
}
