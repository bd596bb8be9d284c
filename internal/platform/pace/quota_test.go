package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAChangeOfRateDoesNotChargeThePastAgain(t *testing.T) {
	high, low := Quota{Rate: 20_000}, Quota{Rate: 5}
	for name, c := range map[string]struct {
		spend    func(*Account)
		then     Quota
		mostWait time.Duration
	}{
		"an hour of watching": {func(a *Account) {
			for range 3600 {
				a.Owe(high, 5000)
				time.Sleep(time.Second)
			}
		}, low, 0},
		"a burst just before the change": {func(a *Account) { a.Spend(high, 3*high.Rate) }, low, 3 * time.Second},
		"a debt when the rate is raised": {func(a *Account) { a.Spend(low, 1000) }, high, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var a Account
			c.spend(&a)
			if wait := a.Spend(c.then, 1); wait > c.mostWait {
				t.Errorf("after %s, a call must wait %v", name, wait)
			}
		})
	}
}

func TestADebtOutlastsALoweredRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a Account
		a.Spend(Quota{Rate: 100}, 1000)
		if wait := a.Spend(Quota{Rate: 50}, 1); wait < 9*time.Second {
			t.Errorf("after ten seconds' worth of requests, a call must wait only %v", wait)
		}
	})
}
