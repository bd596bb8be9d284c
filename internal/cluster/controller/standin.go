package controller

import (
	"context"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
)

// standInsAsked bounds those of each kind that WarmPeers asks, so that a wide cell's start takes few calls.
const standInsAsked = 2

// WarmPeers returns those of a few other nodes that could take this one's clients: they are fresh,
// serve their own slots, and are not impaired. It asks the same ones each time: some in the region's
// other cells, in the node's own, and in other regions.
func (s *Controller) WarmPeers(ctx context.Context) (warm []*placement.Member) {
	routes := s.replica.Routes()
	if routes.Placement == nil || routes.Placement.Member(routes.Self.Name) == nil {
		return nil
	}
	var slot ident.Slot
	for slot = range routes.Placement.Slots(routes.Self.Name).All() {
		break
	}
	isSelf := func(m *placement.Member) bool { return m == nil || m.Name == routes.Self.Name }
	inCell := func(m *placement.Member) bool { return isSelf(m) || m.Cell == routes.Self.Cell }
	place := max(slices.IndexFunc(routes.Region(), isSelf), 0)
	after := slices.Concat(routes.Region()[place:], routes.Region()[:place])

	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, peers := range [][]*placement.Member{
		slices.DeleteFunc(slices.Clone(routes.Owners(slot)), inCell),
		slices.DeleteFunc(after, func(m *placement.Member) bool { return isSelf(m) || !inCell(m) }),
		slices.DeleteFunc(routes.Remote(slot), isSelf),
	} {
		for _, m := range peers[:min(len(peers), standInsAsked)] {
			asking.Go(func() {
				r, _ := s.ask(ctx, m, nil)
				if r == nil || !r.Fresh || !r.Cold.Empty() || r.Served.Empty() || !routes.Placement.CellOf(m).Current().Slots(m).Minus(r.Served).Empty() {
					return
				}
				mu.Lock()
				defer mu.Unlock()
				warm = append(warm, m)
			})
		}
	}
	asking.Wait()
	return warm
}
