package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAReservationStaysAtTheCrestOfARippleAndOtherwiseFollowsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step, budget = 1000, 1000*reservationSteps - 1
		r := newResidency(new(Store), Config{ListBytes: budget})
		expect := func(steps, want int, wantsChange bool) {
			t.Helper()
			r.Reserve(steps * step)
			changed := len(r.layersChanged) > 0
			if r.ResidentBytes() != want*step || changed != wantsChange {
				t.Fatalf("for %d steps, %d bytes are reserved, and lists are chosen again: %v", steps, r.ResidentBytes(), changed)
			}
			if changed {
				<-r.layersChanged
			}
		}
		expect(50, 50, true)
		for second := range 600 {
			expect(50-second%(rippleSteps+1), 50, false)
			time.Sleep(time.Second)
		}
		expect(51, 51, true)
		time.Sleep(rippleTime)
		expect(50, 50, true)
		expect(49-rippleSteps, 49-rippleSteps, true)
		expect(1, 1, true)
		expect(0, 0, true)
	})
}
