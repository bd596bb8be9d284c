package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// This file has the reads from which a node makes its halo, and brings a saved one up to date.

// EachOwnEdge is EachEdge for some slots that this node serves. It visits from one goroutine.
func (r *Replica) EachOwnEdge(ctx context.Context, q EdgeQuery, slots ident.SlotSet, visit func([]list.Edge) error) error {
	defer r.Pin(q.Revision - 1)()
	if err := r.AwaitDisk(ctx, q.Revision); err != nil {
		return err
	}
	return r.readEdges(ctx, &q, slots, visit)
}

// Replay visits the log's records after a revision, up to a snapshot. It resolves them all under that one's plan.
func (r *Replica) Replay(ctx context.Context, after tuple.Revision, through *Snapshot, visit func(*list.Resolved) error) error {
	if after >= through.Revision {
		return nil
	}
	if err := r.awaitHead(ctx); err != nil {
		return err
	}
	errReached := errors.New("the snapshot has been reached")
	var resolved list.Resolved
	err := r.log.Follow(ctx, after, func(records []change.Record) error {
		for i := range records {
			resolved = list.Resolve(&records[i], through.Plan, r.Cluster(), resolved.Changes)
			if err := visit(&resolved); err != nil || resolved.Revision == through.Revision {
				return cmp.Or(err, errReached)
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
// It waits for as long as the node is behind the log or cannot reach it, since only a fresh node knows that a revision is absent.
//
// Until the log has vouched for the disk, it answers at once for what the disk has. That is as certain as the Opening.
func (r *Replica) Identify(ctx context.Context, revision tuple.Revision) (string, error) {
	if o := r.opening; o != nil && r.Head().Revision == 0 && revision <= o.Head.Revision {
		if at, err := r.store.TimeAt(revision); err == nil {
			return r.identity(o.Cluster, revision, at), nil
		}
	}
	for {
		wasFresh := r.Fresh()
		if err := r.AwaitDisk(ctx, revision); err == nil {
			break
		} else if ctx.Err() != nil || (wasFresh && r.Head().Revision < revision) {
			return "", err
		}
	}
	at, err := r.Kept(ctx, revision)
	if err != nil {
		return "", err
	}
	return r.identity(r.Cluster(), revision, at.Time), nil
}

func (r *Replica) identity(cluster *ident.Cluster, revision tuple.Revision, at tuple.Time) string {
	onDisk := r.store.Checkpoint()
	return fmt.Sprintf("%x/%x/%d/%d", cluster.Name, onDisk.AllTerms().Stamp(revision).Epoch, revision, at)
}
