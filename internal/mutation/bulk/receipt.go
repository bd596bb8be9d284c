package bulk

import (
	"cmp"
	"context"
	"maps"
	"sync"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
)

// receipt says what became of an order, on its node and on those behind it.
type receipt struct {
	// Working is set, with nothing else, on one that only says that the last is yet to come.
	Working bool `cbor:",omitempty"`
	// Staged maps each target that has staged its partition to the slots that it vouches for.
	Staged map[string]ident.SlotSet
	// Full names a node that refused its partition for lack of space.
	Full string `cbor:",omitempty"`
	// Repeated is a relationship that a sort has met twice.
	Repeated *tuple.Key `cbor:",omitempty"`
	// Failure is why a sort did not finish.
	Failure string `cbor:",omitempty"`
}

func (r *receipt) add(other receipt) {
	if r.Staged == nil {
		r.Staged = map[string]ident.SlotSet{}
	}
	maps.Copy(r.Staged, other.Staged)
	r.Full, r.Repeated = cmp.Or(r.Full, other.Full), cmp.Or(r.Repeated, other.Repeated)
}

// refusal returns why the import must end, if it must. One node without room is enough: a node that misses an
// import must fetch it, so going on without it would fill its disk.
func (r *receipt) refusal() error {
	switch {
	case r.Repeated != nil:
		return write.AlreadyExists(*r.Repeated)
	case r.Full != "":
		return fault.New(codes.ResourceExhausted, "UNSPECIFIED", "nothing was imported: node %s has no room for it, and its log says how much it lacks", r.Full).
			With(loading.FullNode, r.Full)
	}
	return nil
}

// progressEvery is how often a node says that it is still working.
const progressEvery = stepPatience / 9

// showProgress sends a Working receipt now and then if steps has grown, until stop is called. So a sort may take
// as long as it needs, and one that hangs is given up. The context ends once the other end is found to have gone.
func showProgress(ctx context.Context, stream *mesh.Stream, steps func() uint64) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var showing sync.WaitGroup
	showing.Go(func() {
		defer cancel()
		for shown := steps(); pause.For(ctx, progressEvery); {
			now := steps()
			if now != shown && stream.SendValue(receipt{Working: true}) != nil {
				return
			}
			shown = now
		}
	})
	return ctx, func() {
		cancel()
		showing.Wait()
	}
}
