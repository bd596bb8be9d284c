package replica

import (
	"context"
	"errors"
	"fmt"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/list"
)

// This file has the reads from which a node makes its halo, and brings a saved one up to date.

// AskHolders calls a method of whoever holds some slots, and of the next holders where that fails or is late. Request is
// given the slots that one call is about, and visit those for which its reply counts.
func AskHolders[Request, Reply any](
	ctx context.Context, r *Replica, slots ident.SlotSet, method string, local func(context.Context, Request) (Reply, error),
	request func(*ident.SlotSet) Request, visit func(Request, Reply, *ident.SlotSet),
) error {
	type call struct {
		request Request
		reply   Reply
	}
	parts, err := gather(ctx, r, 0, slots, func(ctx context.Context, m *placement.Member, slots ident.SlotSet) (c call, err error) {
		if c.request = request(&slots); m == nil {
			c.reply, err = local(ctx, c.request)
		} else {
			c.reply, err = mesh.Call[Request, Reply](ctx, r.config.Endpoint, mesh.Named(m.Name, m.Addr), method, c.request)
		}
		return c, err
	})
	for i := range parts {
		visit(parts[i].value.request, parts[i].value.reply, &parts[i].slots)
	}
	return err
}

// EachOwnEdge is EachEdge for some slots that this node serves. It visits from one goroutine.
func (r *Replica) EachOwnEdge(ctx context.Context, q EdgeQuery, slots ident.SlotSet, visit func([]list.Edge) error) error {
	defer r.Pin(q.Revision - 1)()
	if err := r.AwaitDisk(ctx, q.Revision); err != nil {
		return err
	}
	return r.readEdges(ctx, &q, slots, visit)
}

// Replay visits the log's records after a revision, up to a snapshot. They must all have been written under its plan.
func (r *Replica) Replay(ctx context.Context, after tuple.Revision, through *Snapshot, visit func(*list.Resolved)) error {
	if after >= through.Revision {
		return nil
	}
	errReached := errors.New("the snapshot has been reached")
	var resolved list.Resolved
	err := r.log.Follow(ctx, after, func(records []change.Record) error {
		for i := range records {
			resolved = list.Resolve(&records[i], through.Plan, r.Cluster(), resolved.Changes)
			if visit(&resolved); resolved.Revision == through.Revision {
				return errReached
			}
		}
		return nil
	})
	if errors.Is(err, errReached) {
		return nil
	}
	return err
}

// Identify returns what tells the record at a revision from that of any other cluster or history: its term and its time.
func (r *Replica) Identify(ctx context.Context, revision tuple.Revision) (string, error) {
	at, err := r.Kept(ctx, revision)
	if err == nil {
		err = r.AwaitDisk(ctx, revision)
	}
	if err != nil {
		return "", err
	}
	onDisk := r.store.Checkpoint()
	return fmt.Sprintf("%x/%x/%d/%d", r.Cluster().Name, onDisk.AllTerms().Stamp(revision).Epoch, revision, at.Time), nil
}
