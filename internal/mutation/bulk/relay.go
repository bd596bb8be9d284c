package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/store"
)

// A stage stream carries an order, then the store's frames of rows. The reply is a receipt.
const stageService = "bulk.deal"

func (im *Importer) serveStage(ctx context.Context, stream *mesh.Stream) {
	if err := im.relay(ctx, stream); err != nil && ctx.Err() == nil {
		im.Logger.Warn("import: could not stage a share", "error", err)
	}
}

func (im *Importer) relay(ctx context.Context, stream *mesh.Stream) error {
	var o order
	if err := stream.RecvValue(&o); err != nil || len(o.Targets) == 0 {
		return err
	}
	self := o.Targets[0]
	if name := im.Replica.Routes().Self.Name; self.Name != name {
		return fmt.Errorf("the share is for node %s, but this is %s", self.Name, name)
	}
	out := &fanOut{began: time.Now(), pace: im.Store.ImportPacer()}
	if o.SkipsStragglers { // A relay cannot tell who is needed, so it goes by the faster half, itself included.
		out.suffice = func(ready []*branch) bool { return 2*(len(ready)+1) > len(out.branches) }
	}
	out.open(ctx, im.Endpoint, o.onward())
	defer out.close()
	ended := false
	next := func() ([]byte, error) {
		frame, err := stream.Recv()
		if ended = store.IsLastFrame(frame); err != nil || len(out.branches) == 0 {
			return frame, err
		}
		if err := out.send(frame); err != nil {
			return nil, err
		}
		return out.index.Select(frame[:0], &self.Slots), nil
	}
	staging, stop := showProgress(ctx, stream, func() uint64 { return im.Store.SortSteps() + out.heard.Load() })
	defer stop()
	var staged receipt
	var repeat *store.RepeatError
	switch err := im.store(staging, o, next); {
	case err == nil:
		staged.Staged = map[string]ident.SlotSet{self.Name: im.vouch(ctx, o.At)}
	case errors.As(err, &repeat):
		staged.Repeated = &repeat.Key
	case errors.Is(err, disk.ErrNoRoom):
		im.Logger.Warn("import: refused", "cause", err)
		staged.Full = self.Name
		for !ended { // The sender reads the receipt only then.
			if _, err := next(); err != nil {
				return err
			}
		}
	default:
		return err
	}
	for _, b := range out.finish() {
		if b.err != nil {
			im.Logger.Warn("import: a node did not stage its share", "node", b.order.Targets[0].Name,
				"nodes_behind_it", len(b.order.Targets)-1, "error", b.err)
		}
		staged.add(b.receipt)
	}
	stop()
	return stream.SendValue(staged)
}

// store keeps the partition of an order's first target.
func (im *Importer) store(ctx context.Context, o order, next func() ([]byte, error)) error {
	partition := store.Partition{ID: o.ID, Slots: o.Targets[0].Slots, Expires: o.Expires}
	if o.Spill == (store.ImportID{}) {
		return im.Store.Stage(ctx, partition, next)
	}
	return im.Store.Spill(ctx, o.Spill, partition, next)
}

// vouch returns no slots if this node is too far behind the log to know which it will keep.
func (im *Importer) vouch(ctx context.Context, at tuple.Revision) ident.SlotSet {
	if im.Replica.Routes().Served().Empty() {
		return ident.SlotSet{}
	}
	slots, err := im.Replica.Vouch(ctx, at)
	if err != nil {
		im.Logger.Warn("import: this node's copy does not count towards a majority", "cause", err)
		return ident.SlotSet{}
	}
	return slots
}
