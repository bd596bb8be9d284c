package write

import (
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// offer proposes an attempt if the disks have room for it. The last of their space is for deletions of relationships
// that exist. That takes a read to show, so it is shown only once the attempt has been refused without it.
func (w *Writer) offer(ctx context.Context, a *attempt) (change.Receipt, error) {
	receipt, refusal := w.propose(ctx, a.proposal)
	if !errors.Is(refusal, change.ErrNoRoom) || a.proposal.Need() != change.Ordinary {
		return receipt, refusal
	}
	keys := make([]tuple.Key, len(a.proposal.Updates))
	for i, u := range a.proposal.Updates {
		keys[i] = u.Key
	}
	found, err := w.graph.Probe(ctx, a.snap, keys)
	if err != nil {
		return change.Receipt{}, err
	}
	i := slices.IndexFunc(found, func(f replica.Found) bool { return f.Exists })
	if i < 0 {
		return change.Receipt{}, refusal
	}
	a.proposal.Present = append(slices.Clip(a.proposal.Present), keys[i])
	w.waiveTime(a, change.AuthorIn(ctx).Until(&a.proposal))
	return w.propose(ctx, a.proposal)
}
