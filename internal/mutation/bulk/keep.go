package bulk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	keepMethod  = "bulk.keep"
	keepTimeout = 10 * time.Second

	// partLife is how long a part lasts after it was staged or kept, in log time. That of a stream has streamLife,
	// since nobody can resume it.
	partLife   = 24 * time.Hour
	streamLife = 20 * time.Minute
)

// expiry returns when a part that is staged or kept now expires. It adds some to its life, so that its manifest is seldom rewritten.
func expiry(now tuple.Time, life time.Duration) tuple.Time {
	return after(now, life+min(life/2, time.Hour))
}

// keeping tells a node which parts are wanted at a revision, and which are not.
type keeping struct {
	At               tuple.Revision
	Parts, Abandoned []store.ImportID
	// Spill names the one that the parts are in. It is zero for partitions.
	Spill store.ImportID `cbor:"Pile,omitzero"`
	// Life is how long they are kept. Zero means partLife.
	Life time.Duration
	// Renewal is set if no commit will count on the reply.
	Renewal bool
}

// inventory is a node's reply to a keeping.
type inventory struct {
	// Served is the node's slots, and Whole those of them for which it holds all the parts.
	Served, Whole ident.SlotSet
	// Lacking parts are those that it does not hold for all of Served.
	Lacking []store.ImportID
	// Name is the node's.
	Name string
	// Unstaged parts are the others that it does not hold for all the slots that it is to keep.
	Unstaged []store.ImportID
}

// Keep renews parts, and removes abandoned ones or lets them expire soon, on every node that can be reached.
func (im *Importer) Keep(ctx context.Context, parts, abandoned []store.ImportID) error {
	snap, err := im.sync(ctx)
	if err != nil {
		return err
	}
	routes := im.Replica.Routes()
	im.keepEverywhere(ctx, routes, keeping{At: snap.Revision, Parts: parts, Abandoned: abandoned, Life: partLife, Renewal: true}, majority[inventory](routes))
	return nil
}

// keepEverywhere passes each node's reply to take. A slow node still renews and removes its parts after that has had enough.
func (im *Importer) keepEverywhere(ctx context.Context, routes *replica.Routes, k keeping, take func(name string, reply inventory) (enough bool)) {
	askEverywhere(ctx, im.Logger, routes, question[inventory]{
		about: "say which parts it holds", take: take,
		ask: func(m *placement.Member) (inventory, error) { return im.keepAt(context.WithoutCancel(ctx), m, k) },
	})
}

func (im *Importer) keepAt(ctx context.Context, m *placement.Member, k keeping) (inventory, error) {
	ctx, cancel := context.WithTimeout(ctx, keepTimeout)
	defer cancel()
	reply, err := mesh.Call[keeping, inventory](ctx, im.Endpoint, mesh.Named(m.Name, m.Addr), keepMethod, k)
	if err == nil && reply.Name != m.Name {
		return inventory{}, fmt.Errorf("node %s answers at its address", reply.Name)
	}
	return reply, err
}

// survey renews the parts and finds who holds them all. It fails unless they are durable together: a node that
// lacks one part cannot serve the others, or give them to anyone, until it has fetched that one.
func (im *Importer) survey(ctx context.Context, k keeping) (holding, error) {
	routes, copies, err := im.layout()
	if err != nil {
		return holding{}, err
	}
	held, possible := newHolding(routes, copies), newHolding(routes, copies)
	lacking := map[store.ImportID]bool{}
	im.keepEverywhere(ctx, routes, k, func(name string, node inventory) bool {
		placed := routes.Placement.Slots(name)
		held.holders[name], possible.holders[name] = node.Whole.Intersect(placed), node.Served.Intersect(placed)
		held.partly[name] = len(node.Lacking)+len(node.Unstaged) > 0
		for _, id := range slices.Concat(node.Lacking, node.Unstaged) {
			lacking[id] = true
		}
		return held.checkDurable() == nil
	})
	held.lacking = slices.Collect(maps.Keys(lacking))
	if err := possible.checkDurable(); err != nil {
		return held, againError{err}
	}
	if held.checkDurable() != nil {
		return held, &LostError{Parts: held.lacking}
	}
	return held, nil
}

func (im *Importer) serveKeep(ctx context.Context, k keeping) (inventory, error) {
	served, err := im.Replica.Vouch(ctx, k.At)
	if err != nil {
		return inventory{}, err
	}
	now, life := im.Store.Checkpoint().Time, cmp.Or(k.Life, partLife)
	// An abandoned part may be in a commit that is on its way. That commit has surveyed this node, so its
	// snapshot is no later than now, and the grace outlasts it.
	for _, id := range k.Abandoned {
		if err := im.Store.Abandon(id, after(now, stagingGrace)); err != nil {
			return inventory{}, err
		}
	}
	renewed := func(expires tuple.Time) tuple.Time {
		if expires < after(now, life) {
			return expiry(now, life)
		}
		return expires
	}
	routes := im.Replica.Routes()
	if k.Renewal {
		for _, id := range k.Parts {
			err = cmp.Or(err, im.Store.Renew(id, renewed))
		}
		return inventory{Name: routes.Self.Name}, err
	}
	placed := routes.Placement.Slots(routes.Self.Name)
	reply := inventory{Name: routes.Self.Name, Served: served, Whole: served}
	for _, id := range k.Parts {
		slots, err := im.keepPart(k.Spill, id, renewed)
		if err != nil {
			return inventory{}, err
		}
		if reply.Whole = reply.Whole.Intersect(slots); !served.Minus(slots).Empty() {
			reply.Lacking = append(reply.Lacking, id)
		} else if !placed.Minus(slots).Empty() {
			reply.Unstaged = append(reply.Unstaged, id)
		}
	}
	return reply, nil
}

func (im *Importer) keepPart(spill, id store.ImportID, expires func(tuple.Time) tuple.Time) (ident.SlotSet, error) {
	if spill == (store.ImportID{}) {
		return im.Store.Keep(id, expires)
	}
	return im.Store.KeepSpilled(spill, id, expires)
}
