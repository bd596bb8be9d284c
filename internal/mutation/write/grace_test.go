package write

import (
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestAKeysGraceEndsDuringASuspension(t *testing.T) {
	g := new(Writer).graceOf(t.Context(), change.Idempotency{Key: change.IdempotencyKey{1}}, new(Writer).now(false))
	defer g.end()
	if g.over(nil) {
		t.Fatal("the grace is over at once")
	}
	began := g.renewed.Load()
	g.renewed.Store(&moment{monotonic: began.monotonic, wall: began.wall.Add(-time.Hour)})
	if !g.over(nil) {
		t.Error("the grace has outlasted an hour that only the wall clock counted")
	}
}

// Both of the node's clocks stand still, so only the log's time shows how long it was.
func TestAKeysGraceEndsWhileTheNodeIsFrozen(t *testing.T) {
	for _, starts := range []bool{false, true} {
		w := newWorld(t, "definition user {}\ndefinition doc {\n relation viewer: user\n}", "doc:a#viewer@user:eve")
		n, req := w.node(), request("doc:a#viewer@user:bo")
		req.IdempotencyKey = IdempotencyKey{Key: "k"}
		n.meanwhile = sync.OnceFunc(func() {
			w.now += tuple.Time((48 * time.Hour).Microseconds())
			w.step(w.sequencer.Tick)
			n.stale = w.latest()
		})
		if c := new(call); starts {
			if ok, err := n.writer.Start(&req, time.Time{}, c); !ok || err != nil || !req.NeedsWrite(c.err) {
				t.Fatalf("the first attempt gave %v, %v and %v", ok, err, c.err)
			}
		}
		if _, err := n.writer.Write(t.Context(), req); status.Code(err) != codes.Unavailable {
			t.Errorf("two days after it arrived, a request gave %v", err)
		}
	}
}
