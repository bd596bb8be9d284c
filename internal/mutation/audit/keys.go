package audit

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// chunkKeys is how many keys take about chunkBytes as changes.
const chunkKeys = 2048

// ExportKeys sends, for a backup, the names of some clients, and every idempotency key that still counts of the
// records through a revision. A key may come twice.
func (t *Trail) ExportKeys(ctx context.Context, through tuple.Revision, clients change.Clients, send func(*trail.Chunk) error) error {
	if err := budget.FromContext(ctx).Await(ctx, replayBytes+budget.Copies*chunkBytes); err != nil {
		return err
	}
	for names := range slices.Chunk(slices.Collect(clients.All()), chunkKeys) {
		var chunk trail.Chunk
		for _, name := range names {
			chunk.Changes = append(chunk.Changes, trail.Change{Kind: change.Tick, Author: name})
		}
		if err := send(&chunk); err != nil {
			return err
		}
	}
	step := pace.Pacer(ctx)
	return t.Log.KeptKeys(ctx, through, func(page []change.KeptKey) error {
		now := t.Replica.Head().Time
		for keys := range slices.Chunk(page, chunkKeys) {
			step()
			chunk := trail.Chunk{Changes: make([]trail.Change, len(keys))}
			for i, k := range keys {
				chunk.Changes[i] = trail.Change{
					Kind: change.Tick, Time: now - tuple.Time(k.Age.Microseconds()), Key: &trail.Key{Key: k.Key, Digest: k.Digest, Result: k.Result},
				}
			}
			if err := send(&chunk); err != nil {
				return err
			}
		}
		return nil
	})
}
