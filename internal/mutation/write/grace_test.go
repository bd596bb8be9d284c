package write

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

func TestAKeysGraceEndsDuringASuspension(t *testing.T) {
	g := new(Writer).graceOf(t.Context(), change.Idempotency{Key: change.IdempotencyKey{1}}, time.Now())
	defer g.end()
	if g.over() {
		t.Fatal("the grace is over at once")
	}
	began := g.renewed.Load()
	g.renewed.Store(&moment{monotonic: began.monotonic, wall: began.wall.Add(-time.Hour)})
	if !g.over() {
		t.Error("the grace has outlasted an hour that only the wall clock counted")
	}
}
