package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/store"
)

// A transfer is one stream. The receiver sends an exportRequest, and the sender an exportOffer of as much
// as it has. The receiver then names the revision that the copy must reach, and the store's frames follow.
const exportService = "replica.export/2"

type exportRequest struct {
	Slots    ident.SlotSet
	Timeline bool
	recipient
}

type exportOffer struct {
	Slots    ident.SlotSet
	Timeline bool
}

type receiver = func() ([]byte, error)

// startTransfer has the peer send what it offered, up to at least the revision that this node is at now.
type startTransfer func(ingest func(receiver, store.Reach) (store.Span, error)) error

// fetch asks a peer for an offer, and passes it to accept.
func (r *Replica) fetch(ctx context.Context, peer *placement.Member, request exportRequest, accept func(exportOffer, startTransfer) error) error {
	if peer.Region != r.config.Self.Region {
		r.hasNoNearCopy.Store(true)
	}
	return r.withStream(ctx, peer, exportService, func(stream *mesh.Stream) error { return r.fetchOn(ctx, stream, request, accept) })
}

func (r *Replica) fetchOn(ctx context.Context, stream *mesh.Stream, request exportRequest, accept func(exportOffer, startTransfer) error) error {
	request.recipient = r.asRecipient(ctx)
	start := r.store.Checkpoint()
	if err := stream.SendValue(request); err != nil {
		return err
	}
	var offer exportOffer
	if err := stream.RecvValue(&offer); err != nil {
		return err
	}
	return accept(offer, func(ingest func(receiver, store.Reach) (store.Span, error)) error {
		through := r.store.Advanced()
		if err := stream.SendValue(through); err != nil {
			return err
		}
		step := pace.Pacer(ctx)
		span, err := ingest(func() ([]byte, error) {
			step()
			defer pace.Waiting(ctx)()
			defer closeIfStalled(stream).Stop()
			return stream.Recv()
		}, r.reachUnder(ctx, start.Epochs()))
		if err == nil && span.Applied < through {
			return fmt.Errorf("the copy ends at revision %d, before %d", span.Applied, through)
		}
		return err
	})
}

var (
	errOtherHistory = errors.New("the log has begun another history since the copy began")
	errMendingFirst = errors.New("it must first fetch the imports that it missed")
)

// reachUnder returns the store.Reach of a copy that began under some epochs.
func (r *Replica) reachUnder(ctx context.Context, epochs token.Epochs) store.Reach {
	var reached tuple.Revision
	return func(revision tuple.Revision) (err error) {
		if revision <= reached {
			return nil
		}
		waiting, cancel := context.WithTimeout(ctx, stallTimeout)
		defer cancel()
		r.disk.hurry(revision)
		var stopped error
		err = r.disk.advanced.Until(waiting, func() bool {
			if r.Head().Revision < revision && r.stoppedForMending() {
				stopped = errMendingFirst
			}
			return stopped != nil || r.DiskRevision() >= revision
		})
		if err = cmp.Or(err, stopped); err != nil {
			return fmt.Errorf("the copy has revision %d, and this node has had only %d from the log: %w", revision, r.DiskRevision(), err)
		}
		durable := r.store.Durable()
		if durable < revision {
			if durable, err = r.store.Sync(); err != nil {
				return err
			}
		}
		if now := r.store.Checkpoint(); now.Epochs() != epochs {
			return errOtherHistory
		}
		reached = durable
		return nil
	}
}

func (r *Replica) export(ctx context.Context, stream *mesh.Stream) {
	if err := r.exportTo(ctx, stream); err != nil {
		r.logger.Debug("a transfer to another node ended early", "error", err)
	}
}

func (r *Replica) exportTo(ctx context.Context, stream *mesh.Stream) error {
	var request exportRequest
	if err := stream.RecvValue(&request); err != nil {
		return err
	}
	ctx = r.upkeepFor(ctx, request.recipient)
	routes := r.Routes()
	offer := exportOffer{Slots: request.Slots.Intersect(routes.served), Timeline: request.Timeline && r.store.HasTimeline()}
	if err := stream.SendValue(offer); err != nil {
		return err
	}
	var through tuple.Revision
	if err := stream.RecvValue(&through); err != nil {
		return err
	}
	if err := r.AwaitDisk(ctx, through); err != nil {
		return err
	}
	sendFrame := r.frameSender(ctx, stream, request.recipient, func() bool { return r.router.keptAll(routes, offer.Slots) })
	var err error
	if offer.Timeline {
		_, err = r.store.ExportTimeline(ctx, sendFrame)
	} else {
		_, err = r.store.Export(ctx, offer.Slots, sendFrame)
	}
	if err != nil && ctx.Err() == nil {
		r.logger.Warn("a copy could not be sent to another node", "slots", offer.Slots.Len(), "error", err)
	}
	return err
}
