package replica

import (
	"context"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
)

// Opening is the state of the disk as it was opened. The disk may be old, rolled back or of another history, so nothing
// may be answered from it. But if the log vouches for it, the first head is this one, and otherwise the node stops.
// So an observer may prepare for that head while the node waits for the log.
type Opening struct {
	Head    *Snapshot
	Cluster *ident.Cluster
}

// Is reports whether a head is the opening's.
func (o *Opening) Is(head *Snapshot) bool {
	return head.Revision == o.Head.Revision && head.Time == o.Head.Time && head.Plan == o.Head.Plan
}

// Opening returns nil if the disk had no placement.
func (r *Replica) Opening() *Opening { return r.opening }

func (r *Replica) openingOf(onDisk change.Checkpoint) (*Opening, error) {
	if onDisk.PlacementRevision == 0 {
		return nil, nil
	}
	head, err := r.snapshotOf(onDisk)
	return &Opening{&head, &onDisk.Cluster}, err
}

func (r *Replica) snapshotOf(c change.Checkpoint) (Snapshot, error) {
	at := Snapshot{Revision: c.Revision, Time: c.Time, Format: c.Format()}
	at.AwaitsUpgrade = at.Format < r.oldest
	err := r.schemas.set(&at, c.SchemaRevision, c.SchemaText)
	return at, err
}

// awaitHead waits until the log has vouched for the disk, however long that takes.
func (r *Replica) awaitHead(ctx context.Context) error {
	return r.newHead.Until(ctx, func() bool { return r.Head().Revision != 0 })
}
