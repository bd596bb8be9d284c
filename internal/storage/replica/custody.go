package replica

import (
	"context"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The rows of a large import are not in the log, so the nodes' copies are all that there is.
//
// Invariant: a region whose copy of a slot was counted towards an import's majority keeps those rows, on a member that
// gives them to any node that asks, for as long as its disks last. Each step that could break this checks it:
//
//   - Counting. A copy counts only if its node vouches for the slot (Vouch), and only if that node cannot be removed
//     from the placement before another has the rows (holding.counted in package bulk).
//   - Dropping. A node that no longer owns a slot keeps it until an owner in its region vouches for it (release).
//   - Giving. A node gives the imports that it has, even of slots that it does not own or serve (holdings.givable), and one
//     that lacks rows asks every member in the end (Routes.suppliers).

const vouchMethod = "replica.vouch"

// pledge is a node's reply to vouchMethod.
type pledge struct {
	Name  string
	Slots ident.SlotSet
}

// Copies returns the rule for how many regions must have such rows, under a placement. It fails unless the log has been heard lately.
func (r *Replica) Copies(p *placement.Placement) (placement.Copies, error) {
	voters := r.log.VoterRegions()
	if len(voters) == 0 || p == nil {
		return placement.Copies{}, fault.Unavailable("node %s has not heard lately which regions the cluster has", r.config.Self.Name)
	}
	return p.Copies(voters), nil
}

// Vouch returns the slots that this node has with every import up to a revision, and is to keep under the placement of
// that revision or a later one. It gives up after a few seconds.
func (r *Replica) Vouch(ctx context.Context, through tuple.Revision) (slots ident.SlotSet, _ error) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	if err := r.AwaitDisk(ctx, through); err != nil {
		return slots, err
	}
	// In turn, so that a release under an earlier placement has either happened or never will.
	err := r.disk.inTurn(ctx, func() error {
		routes := r.Routes()
		if slots = routes.served.Intersect(routes.Placement.Slots(routes.Self.Name)); slots.Empty() {
			return nil
		}
		return r.disk.markEnrolled() // Or else a missed import would make it give the slots up.
	})
	return slots, err
}

func (r *Replica) serveVouch(ctx context.Context, through tuple.Revision) (pledge, error) {
	slots, err := r.Vouch(ctx, through)
	return pledge{Name: r.config.Self.Name, Slots: slots}, err
}

// release gives up those of the surplus slots that an owner in this region vouches for. No import after the placement
// can have counted them here, so the owner needs only to have reached that.
func (r *Replica) release(ctx context.Context, routes *Routes, surplus ident.SlotSet) error {
	if surplus.Empty() {
		return nil
	}
	kept := surplus
	for _, table := range routes.copyTables()[0] {
		for owner, slots := range table.Split(kept) {
			reply, err := callWithin[pledge](ctx, r, connectTimeout, owner, vouchMethod, routes.Revision)
			if err == nil && reply.Name == owner.Name {
				kept = kept.Minus(slots.Intersect(reply.Slots))
			}
		}
	}
	if !kept.Empty() {
		r.logger.Debug("slots that have moved are kept until their owners have them", "slots", kept.Len())
	}
	if kept == surplus {
		return nil
	}
	return r.disk.inTurn(ctx, func() error {
		if r.Routes().Revision != routes.Revision {
			return nil
		}
		return r.disk.withdraw(surplus.Minus(kept))
	})
}
