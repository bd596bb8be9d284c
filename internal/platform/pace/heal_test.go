package pace

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestHealingHasHalfOfTheCoresInAFloodAndLeavesOthersTheirShare(t *testing.T) {
	const half, least = guaranteedShare * cores, leastShare * cores
	healers := Owner{Class: Healing}
	for name, c := range map[string]struct {
		crews []crew
		want  []float64
	}{
		"one worker":   {[]crew{{healers, 1, slice}}, []float64{1}},
		"many workers": {[]crew{{healers, 200, slice}}, []float64{half + least}},
		"long steps":   {[]crew{{healers, 8, 8 * slice}}, []float64{half + 8*least}},
		"beside a key": {[]crew{{healers, 8, slice}, {Owner{Key: "a"}, 16, slice}}, []float64{half + least/2, least / 2}},
		"two jobs":     {[]crew{{healers, 2, slice}, {healers, 6, slice}}, []float64{(half + least) / 4, (half + least) * 3 / 4}},
	} {
		simulate(t, time.Second, func(t *testing.T, g *Governor, _ *queueing) {
			for i, got := range coresUsed(g, c.crews) {
				if math.Abs(got-c.want[i]) > 0.03*c.want[i] {
					t.Errorf("%s: crew %d got %.3f cores, want %.3f", name, i, got, c.want[i])
				}
			}
		})
	}
}

// On one core a worker must stop for checks, and a saturated node may take many slices' time to resume it.
func TestHealingMakesUpForBeingResumedLate(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const lateness = 8 * time.Millisecond
	var g guarantee
	var now, worked time.Duration
	for hasWaited := false; now < time.Second; {
		if hasWaited = !g.take(slice, New(nil).guaranteed(), hasWaited, now); hasWaited {
			now = g.usedUntil + lateness
		} else {
			now, worked = now+slice, worked+slice
		}
	}
	if share := worked.Seconds() / now.Seconds(); math.Abs(share-guaranteedShare) > 0.02 {
		t.Errorf("it had %.3f of the core", share)
	}
}

func TestHealingDoesNotDoubleAStallOfANodeWhoseChecksAreOnTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	g, stall := New(nil), probeInterval
	g.SetBusy(true)
	now := stall
	for hasWaited := true; g.guarantee.take(slice, g.guaranteed(), hasWaited, now); hasWaited = false {
		now += slice
	}
	if now-stall > lateDelay {
		t.Errorf("it went on for %v", now-stall)
	}
}

func TestHealingSavesNothingUpWhileThereIsNone(t *testing.T) {
	var g guarantee
	taken := 0
	for g.take(slice, share{1, mostArrears}, false, time.Hour) {
		taken++
	}
	if taken > 3 {
		t.Errorf("%d slices began at once", taken)
	}
}

func TestUpkeepChangesItsClassAtTheNextSlice(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, g *Governor, _ *queueing) {
		var heals atomic.Bool
		ctx := g.Upkeep(HealWhile(t.Context(), heals.Load))
		step := Pacer(ctx)
		for _, want := range []Class{Upkeep, Healing, Upkeep} {
			heals.Store(want == Healing)
			began := time.Now()
			for range 100 {
				time.Sleep(slice)
				step()
			}
			if hasWaited := time.Since(began) > 100*slice; hasWaited == (want == Healing) || OwnerOf(ctx).Class != want {
				t.Errorf("as class %d it took %v, and told peers of class %d", want, time.Since(began), OwnerOf(ctx).Class)
			}
		}
	})
}

func TestAWaitForAPeerIsNotChargedAsWork(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, g *Governor, _ *queueing) {
		const frames, wait, work = 100, 5 * time.Millisecond, slice / 5
		ctx := g.Upkeep(context.Background())
		began, step := time.Now(), Pacer(ctx)
		for range frames {
			end := Waiting(ctx)
			time.Sleep(wait)
			end()
			time.Sleep(work)
			step()
		}
		if took, most := time.Since(began), frames*(wait+work+time.Duration(float64(work)/leastShare/cores)); took > most {
			t.Errorf("the copy took %v, want at most %v", took, most)
		}
	})
}

func TestNestedPacersChargeForTheSameTimeOnce(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, g *Governor, _ *queueing) {
		const steps = 1000
		ctx := g.Upkeep(context.Background())
		began, inner, outer := time.Now(), Pacer(ctx), Pacer(ctx)
		for range steps {
			time.Sleep(slice)
			inner()
			outer()
		}
		if took, most := time.Since(began), probeInterval+steps*(slice+time.Duration(float64(slice)/leastShare/cores)); took > most {
			t.Errorf("the copy took %v, want at most %v", took, most)
		}
	})
}

func TestAStopwatchLeavesOutWaitsForTheGovernor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	synctest.Test(t, func(t *testing.T) {
		g := New(drowsy(8 * time.Millisecond))
		go func() { must.Do(g.Run(t.Context())) }()
		t.Cleanup(func() { time.Sleep(probeInterval) })
		s := StartStopwatch()
		step := s.Around(g.Pacer(Owner{Class: Upkeep}))
		for range 100 {
			time.Sleep(slice)
			step()
		}
		if s.Worked() != 100*slice || time.Since(s.began) < 1000*slice {
			t.Errorf("it worked for %v of %v", s.Worked(), time.Since(s.began))
		}
	})
}
