package write

import (
	"context"
	"errors"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Await returns the oldest snapshot that will do, which must have the newest schema.
func (n *node) Await(_ context.Context, revision tuple.Revision) (*replica.Snapshot, error) {
	snap := *n.latest()
	snap.Revision = revision
	return &snap, nil
}

// tellingLog says at which revision it rejects a proposal, and calls rejected before the node hears of that.
type tellingLog struct {
	*node
	rejected func()
}

func (l tellingLog) Commit(ctx context.Context, p change.Proposal) (change.Receipt, error) {
	receipt, err := l.node.Commit(ctx, p)
	if errors.Is(err, change.ErrConflict) {
		err = change.ConflictError{Revision: l.latest().Revision}
		l.rejected()
	}
	return receipt, err
}

func TestARejectedWriteCostsOneMoreTrip(t *testing.T) {
	w := newWorld(t, testSchema)
	n := w.node()
	n.writer = New(n, tellingLog{n, func() {}})
	n.meanwhile = sync.OnceFunc(func() { must.Get(w.node().writer.Schema(t.Context(), withoutCaveat, IdempotencyKey{})) })
	wantCode(t, n.try(request(ana)), codes.OK)
	if n.syncs != 0 || n.proposals != 2 {
		t.Errorf("%d syncs and %d proposals", n.syncs, n.proposals)
	}
}

func TestARefusalAfterARejectionIsStillConfirmed(t *testing.T) {
	for then, want := range map[string]codes.Code{"-" + ana: codes.OK, bob: codes.AlreadyExists} {
		w := newWorld(t, testSchema)
		n := w.node()
		n.writer = New(n, tellingLog{n, func() { w.write(then) }})
		n.meanwhile = sync.OnceFunc(func() { w.write(ana) })
		wantCode(t, n.try(request("+"+ana)), want)
		if n.syncs != 1 {
			t.Errorf("%d syncs after %s", n.syncs, then)
		}
	}
}
