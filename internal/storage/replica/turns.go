package replica

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// turnMethod takes a revision, and gives the node's Turn once it has reached that.
const turnMethod = "replica.turn/"

// Turn is where a node stands with some work that slows its checks, and that one cell of a region should do at a time.
// Only speed depends on it. Its values travel between nodes.
type Turn uint8

// The states of a turn.
const (
	TurnUnwanted Turn = iota
	TurnWanted
	TurnTaken
)

// ShowTurn tells other nodes where this one stands with the named work.
func (r *Replica) ShowTurn(name string, turn func() Turn) {
	mesh.Handle(r.config.Endpoint, turnMethod+name, func(ctx context.Context, revision tuple.Revision) (Turn, error) {
		_, err := r.Await(ctx, revision) // What made the asker want a turn may make this node want one too.
		return turn(), err
	})
}

// MayTakeTurn reports false while another cell of the region has taken its turn, or a cell with a lower number wants one.
// A cell's owner of one of this node's slots speaks for it, and holds up nobody if it does not answer.
// The caller must be showing TurnWanted.
func (r *Replica) MayTakeTurn(ctx context.Context, name string) bool {
	routes, head := r.Routes(), r.Head()
	slots := slices.Collect(routes.Served().All())
	if len(slots) == 0 {
		return true
	}
	return !slices.ContainsFunc(routes.Owners(slots[0]), func(peer *placement.Member) bool {
		if peer.Cell == routes.Self.Cell {
			return false
		}
		turn, err := callWithin[Turn](ctx, r, connectTimeout, peer, turnMethod+name, head.Revision)
		return err == nil && (turn == TurnTaken || (turn == TurnWanted && peer.Cell < routes.Self.Cell))
	})
}

// Phase returns where in a period, from zero up to one, this node does the work that every node
// does once in each. A region's nodes are spread evenly, one cell after another.
func (r *Replica) Phase() float64 {
	routes := r.Routes()
	members := routes.Region()
	return float64(max(slices.Index(members, routes.Self), 0)) / float64(max(len(members), 1))
}
