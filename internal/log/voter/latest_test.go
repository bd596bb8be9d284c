package voter

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestAWriteBearsTheTrueTimeOrASpanThatHoldsIt(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.raiseFormat(format.Oldest)
		alive := g.hosts[:2]
		g.kill(g.hosts[2])
		time.Sleep(life.DemotionTime + 5*time.Second)
		g.kill(alive...)
		time.Sleep(time.Minute)
		alive[0].skew.Store(int64(-time.Hour))
		g.start(alive...)
		g.awaitServing(alive...)
		g.wantDispute(alive[0])
		r := g.records(alive[0], g.write(alive[0], "disputed")-1)[0]
		if now := tuple.TimeOf(time.Now()); r.Time > now || r.Latest < now {
			g.Errorf("a write at %d bears the span from %d to %d", now, r.Time, r.Latest)
		}
		alive[0].skew.Store(0)
		time.Sleep(time.Second)
		g.wantTrueTime(alive[0], "corrected")
		if r := g.records(alive[0], g.write(alive[0], "sure")-1)[0]; r.Latest != 0 {
			g.Error("a write is doubted though the clocks agree")
		}
	})
}
