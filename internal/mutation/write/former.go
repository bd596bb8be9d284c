package write

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
)

// formerInquiries is how many of a request's former names the log is asked about at once.
const formerInquiries = 16

// CheckFormer refuses a request that the log has from before a restore, under a name that its client may have had. Nothing tells a
// renamed client from another: to apply the request could undo a revocation, and to skip it could lose one.
func (w *Writer) CheckFormer(ctx context.Context, key IdempotencyKey, present change.Idempotency) error {
	if len(key.Former) == 0 {
		return nil
	}
	var inquiries errgroup.Group
	inquiries.SetLimit(formerInquiries)
	for _, former := range key.Former {
		inquiries.Go(func() error {
			named := change.Idempotency{Key: IdempotencyKey{Client: former}.hash(key.Key), Digest: present.Digest}
			switch receipt, err := w.propose(ctx, change.Inquiry(named, w.graph.Head().Revision)); {
			case err == nil && receipt.Revision > key.RestoredAt: // That was a client of this cluster.
			case err == nil:
				return fault.New(codes.FailedPrecondition, "", "nothing was written: the same request with the same Idempotency-Key was saved under "+
					"a client key of another name, and the names have changed since this cluster was restored. If this is its retry, that request is done, "+
					"but a partial deletion may have left rows. To delete those, or if this is no retry, send a new Idempotency-Key")
			case errors.Is(err, change.ErrTooOld):
				return fault.Unavailable("%s: this node is too far behind the log", present.Unwritten())
			case errors.Is(err, change.ErrKeyReused) && key.hasCursor:
				return err
			case !errors.Is(err, change.ErrConflict) && !errors.Is(err, change.ErrKeyReused):
				return err
			}
			return nil
		})
	}
	return inquiries.Wait()
}
