package fresh

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
)

// withHardwareClock runs a test on a machine that can be frozen with all but its hardware clock.
func withHardwareClock(t *testing.T, test func(t *testing.T, ps *Proofs, freeze func(time.Duration))) {
	synctest.Test(t, func(t *testing.T) {
		var missed atomic.Int64
		read := func() int64 { return time.Now().Add(time.Duration(missed.Load()) - 2*time.Hour).Unix() }
		ps := &Proofs{Hardware: hardwareclock.Start(t.Context(), read, slog.New(slog.DiscardHandler))}
		time.Sleep(2 * time.Second)
		test(t, ps, func(period time.Duration) {
			missed.Add(int64(period))
			ps.Hardware.Refresh()
		})
	})
}

func TestNoProofOutlastsFiveSecondsOfFreezes(t *testing.T) {
	const step = 100 * time.Millisecond
	for phase := time.Duration(0); phase < time.Second; phase += 70 * time.Millisecond {
		for awake := time.Duration(0); awake <= step; awake += step / 4 {
			withHardwareClock(t, func(t *testing.T, ps *Proofs, freeze func(time.Duration)) {
				time.Sleep(phase)
				ps.Accept(ps.Now(), 1, voter.Timing{})
				for age := step; age <= 6*time.Second; age += step {
					time.Sleep(awake)
					freeze(step - awake)
					if doubted := ps.FrozenSince(1); (age > 4800*time.Millisecond && !doubted) || (age <= 3700*time.Millisecond && doubted) {
						t.Fatalf("awake for %v in each %v, a proof that is %v old is doubted: %v", awake, step, age, doubted)
					}
				}
			})
		}
	}
}

func TestAProbeThatWasUnderWayInAFreezeProvesNothing(t *testing.T) {
	withHardwareClock(t, func(t *testing.T, ps *Proofs, freeze func(time.Duration)) {
		sent := ps.Now()
		freeze(time.Minute)
		if ps.Accept(sent, 1, voter.Timing{}); !ps.FrozenSince(1) {
			t.Error("its proof counts")
		}
	})
}

func TestAFreezeCountsUntilALaterProofsRevisionIsApplied(t *testing.T) {
	withHardwareClock(t, func(t *testing.T, ps *Proofs, freeze func(time.Duration)) {
		ps.Accept(ps.Now(), 1, voter.Timing{})
		freeze(time.Minute)
		ps.Accept(ps.Now(), 9, voter.Timing{})
		if !ps.FrozenSince(8) || ps.FrozenSince(9) {
			t.Errorf("it counts before: %v, and after: %v", ps.FrozenSince(8), ps.FrozenSince(9))
		}
	})
}
