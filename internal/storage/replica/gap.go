package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/store"
)

// A node that has missed imports sends a gapRequest. Its peer replies with the slots that have them there, and
// then the store's frames. An empty frame in their place means errCannotGive.
const gapService = "replica.gap"

type gapRequest struct {
	store.Gap
	recipient
}

// fetchGap fills the gap for as many of its slots as the peer can, and returns those.
func (r *Replica) fetchGap(ctx context.Context, peer *placement.Member, gap store.Gap) (offered ident.SlotSet, _ error) {
	ctx = pace.Heal(ctx) // The slots serve nothing meanwhile.
	err := r.withStream(ctx, peer, gapService, func(stream *mesh.Stream) error {
		stalled := closeIfStalled(stream)
		defer stalled.Stop()
		if err := cmp.Or(stream.SendValue(gapRequest{gap, r.asRecipient(ctx)}), stream.RecvValue(&offered)); err != nil {
			return err
		}
		if offered = gap.Slots.Intersect(offered); offered.Empty() {
			return nil
		}
		gap.Slots = offered
		return r.store.IngestGap(ctx, gap, func() ([]byte, error) {
			stalled.Reset(stallTimeout)
			frame, err := stream.Recv()
			if err == nil && len(frame) == 0 {
				return nil, errCannotGive
			}
			return frame, err
		})
	})
	return offered, err
}

func (r *Replica) serveGap(ctx context.Context, stream *mesh.Stream) {
	var request gapRequest
	if stream.RecvValue(&request) != nil || len(request.Revisions) == 0 || r.AwaitDisk(ctx, slices.Max(request.Revisions)) != nil {
		return
	}
	withdrawals := r.disk.withdrawals.Load()
	held, err := r.disk.holdings(ctx)
	if request.Slots = request.Slots.Intersect(held.givable(request.Revisions)); err != nil || stream.SendValue(request.Slots) != nil || request.Slots.Empty() {
		return
	}
	ctx = r.upkeepFor(ctx, request.recipient)
	intact := func() bool { return r.disk.withdrawals.Load() == withdrawals }
	err = r.store.ExportGap(ctx, request.Gap, r.frameSender(ctx, stream, request.recipient, intact))
	// The other end will give up its slots, so this one must be able to send them whole.
	if errors.Is(err, store.ErrCompacted) && request.Slots.Minus(r.Routes().served).Empty() {
		_ = stream.Send(nil) // If that fails, the other end has gone.
	}
}
