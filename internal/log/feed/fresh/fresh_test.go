package fresh

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestOnlySnapshotsWithTheOldTimeStayInDoubtOnceAnOffsetHasEnded(t *testing.T) {
	asked := time.Now()
	before, step := tuple.TimeOf(asked), voter.Offset(time.Hour.Microseconds())
	for name, c := range map[string]struct {
		now  tuple.Time
		want voter.Offset
	}{
		"the clock is corrected": {before, 0},
		"the step is accepted":   {before + tuple.Time(step), -step},
	} {
		var ps Proofs
		ps.Accept(Moment{Time: asked}, 1, voter.Timing{Now: before, Offset: -step})
		if got := ps.Offset(c.now); got != -step {
			t.Errorf("before %s, the offset is %d", name, got)
		}
		ps.Accept(Moment{Time: asked.Add(250 * time.Millisecond)}, 2, voter.Timing{Now: c.now})
		if old, present := ps.Offset(before), ps.Offset(c.now); old != c.want || present != 0 {
			t.Errorf("once %s, the offset is %d for an earlier snapshot and %d for a new one", name, old, present)
		}
	}
}

func TestAnAskerNeverJoinsAProbeInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var committed, sent atomic.Uint64
		m := Merger[tuple.Revision]{ctx: t.Context(), send: func(context.Context) (tuple.Revision, error) {
			sent.Add(1)
			read := committed.Load()
			time.Sleep(100 * time.Millisecond)
			return tuple.Revision(read), nil
		}}
		var askers sync.WaitGroup
		const count = 2000
		for i := range count {
			want := committed.Add(1)
			askers.Go(func() {
				if got, err := m.Ask(t.Context(), time.Duration(i%3)*10*time.Millisecond); err != nil || uint64(got) < want {
					t.Errorf("asked after revision %d and got %d, %v", want, got, err)
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		askers.Wait()
		if sent.Load() > count/10 {
			t.Errorf("%d askers sent %d probes", count, sent.Load())
		}
	})
}

func TestAProofCountsFromItsQuestionAndNeedsItsRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ps Proofs
		expect := func(applied tuple.Revision, want bool) {
			t.Helper()
			if ps.Fresh(applied) != want {
				t.Fatalf("Fresh(%d) is not %v", applied, want)
			}
		}
		expect(100, false)
		asked := time.Now()
		time.Sleep(6 * time.Second) // The process was paused before it read the answer.
		ps.add(proof{asked: asked, revision: 10})
		expect(100, false)

		ps.add(proof{asked: time.Now(), revision: 20})
		time.Sleep(3 * time.Second)
		ps.add(proof{asked: time.Now(), revision: 30})
		expect(19, false)
		expect(20, true)
		time.Sleep(2 * time.Second)
		expect(29, false)
		expect(30, true)
	})
}

func TestAProofIsShorterByWhatTheLogsTimeMayBeBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ps Proofs
		ps.Accept(ps.Now(), 10, voter.Timing{Lag: freeLag, Now: tuple.TimeOf(time.Now()), Offset: voter.Offset(-time.Second.Microseconds())})
		time.Sleep(lease - time.Second - time.Millisecond)
		early := ps.Fresh(10)
		if time.Sleep(time.Millisecond); !early || ps.Fresh(10) {
			t.Errorf("just before its end the proof held: %v, and at its end: %v", early, ps.Fresh(10))
		}
	})
}
