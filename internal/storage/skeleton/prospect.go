package skeleton

import (
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Prospect is what a graph that is being restored is expected to stand in for. It lets the store load and number the right
// lists meanwhile. It decides only which lists are in memory and in what form, so a wrong one costs time and no answer.
type Prospect struct {
	// Spares is View.Spares, under the plan of At.
	At     *replica.Snapshot
	Spares []bool
	// Numbering is set once the graph has been read, if it has subjects.
	Numbering list.Numbering
}

// Prospect returns nil unless a graph is being restored. One that succeeds is published before this changes.
func (k *Keeper) Prospect() *Prospect { return k.prospect.Load() }

// AwaitProspect waits until the prospect is another than the given one, or the context ends.
func (k *Keeper) AwaitProspect(ctx context.Context, known *Prospect) {
	_ = k.prospectChanged.Until(ctx, func() bool { return k.Prospect() != known }) // The caller looks again either way.
}

func (k *Keeper) expect(p *Prospect) {
	k.prospect.Store(p)
	k.prospectChanged.Notify()
}

// prospectOf returns that of a graph which is yet to be read from a file.
func (k *Keeper) prospectOf(g *Graph, d *description) *Prospect {
	head, tracks := k.lastHead(), d.Tracks.restored(d.Shape.LaneBits)
	view := View{Graph: g, Layout: wantedLayout(head.Plan, k.cluster(), d.Omitted).over(&tracks, 0), subjects: d.Subjects}
	return &Prospect{At: head, Spares: view.Spares(head.Plan)}
}

// cluster is the disk's until the log has vouched for it.
func (k *Keeper) cluster() *ident.Cluster {
	if c := k.config.Source.Cluster(); c != nil {
		return c
	}
	return k.config.Opening.Cluster
}

// awaitLog waits until the keeper's head is one that the log has vouched for.
func (k *Keeper) awaitLog(ctx context.Context) error {
	select {
	case <-k.vouched:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
