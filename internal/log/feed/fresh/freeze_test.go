package fresh

import (
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
)

func TestOnlyTimeThatTheNodeMissedIsAFreeze(t *testing.T) {
	now := func() int64 { return time.Now().Unix() }
	for name, later := range map[string]func() int64{
		"frozen":           func() int64 { return now() + 4 },
		"steady":           now,
		"corrected":        func() int64 { return now() + 2 },
		"set back":         func() int64 { return now() - 3600 },
		"stuck":            func() int64 { return 1 },
		"failing at times": func() int64 { return now() * (now() / 10 % 2) },
		"slow to read":     func() int64 { time.Sleep(10 * time.Second); return now() },
		"slow to answer":   func() int64 { defer time.Sleep(time.Duration(now()%2) * 11 * time.Second); return now() },
	} {
		synctest.Test(t, func(t *testing.T) {
			var proofs Proofs
			began := time.Now()
			hardwareclock.Watch(t.Context(), func() int64 {
				if time.Since(began) < time.Second/2 {
					return now()
				}
				return later()
			}, proofs.NoteHardwareClock)
			t.Cleanup(func() { time.Sleep(time.Minute) })
			time.Sleep(time.Minute)
			proofs.Accept(began, 1, voter.Timing{}) // Its probe was under way meanwhile.
			if got := proofs.FrozenSince(1); got != (name == "frozen") {
				t.Errorf("%s: found a freeze: %v", name, got)
			}
		})
	}
}

func TestAFreezeCountsUntilALaterProofsRevisionIsApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var proofs Proofs
		proofs.Accept(time.Now(), 1, voter.Timing{})
		proofs.NoteHardwareClock(hardwareclock.Reading{Seconds: 100, Asked: time.Now()})
		proofs.NoteHardwareClock(hardwareclock.Reading{Seconds: 200, Asked: time.Now()})
		time.Sleep(time.Millisecond)
		proofs.Accept(time.Now(), 9, voter.Timing{})
		if !proofs.FrozenSince(8) || proofs.FrozenSince(9) {
			t.Errorf("it counts before: %v, and after: %v", proofs.FrozenSince(8), proofs.FrozenSince(9))
		}
	})
}
