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

// FormerName is one that a client's key may have had in the cluster that this one was restored from.
// The log knows a request by a hash of that name, so the inherited keys cannot be moved to another.
type FormerName struct {
	Name string
	// Renamed is set if that name is gone and the client's is new. Otherwise it may well be another client's.
	Renamed bool
}

// Inherited returns the name under which the log has the same request from before a restore, or else its present one.
// If that may have been another client's request, it fails: to apply it could undo a revocation, and to skip it could lose one.
func (w *Writer) Inherited(ctx context.Context, key IdempotencyKey, present change.Idempotency) (change.Idempotency, error) {
	if len(key.Former) == 0 {
		return present, nil
	}
	found := make([]change.Idempotency, len(key.Former))
	var inquiries errgroup.Group
	inquiries.SetLimit(formerInquiries)
	for i, former := range key.Former {
		inquiries.Go(func() error {
			named := change.Idempotency{Key: IdempotencyKey{Client: former.Name}.hash(key.Key), Digest: present.Digest}
			switch receipt, err := w.propose(ctx, change.Inquiry(named, w.graph.Head().Revision)); {
			case err == nil && receipt.Revision > key.RestoredAt: // That was a client of this cluster.
			case err == nil:
				found[i] = named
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
	if err := inquiries.Wait(); err != nil {
		return present, err
	}
	for i, former := range key.Former {
		switch {
		case !found[i].Keyed():
		case former.Renamed:
			return found[i], nil
		default:
			return present, fault.New(codes.FailedPrecondition, "", "nothing was written: the same request with the same Idempotency-Key was saved under "+
				"a client key of another name, and the names have changed since this cluster was restored. If this is its retry, it is done. If not, send a new Idempotency-Key")
		}
	}
	return present, nil
}
