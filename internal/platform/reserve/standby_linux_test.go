package reserve

import (
	"runtime"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

func withOneProcessor(t *testing.T) *Reserve {
	before := runtime.GOMAXPROCS(1)
	r := must.Get(Open())
	t.Cleanup(func() {
		r.alarm.set(releaseGap, releaseGap)
		must.Do(r.Close())
		runtime.GOMAXPROCS(before)
	})
	return r
}

// pollUntilHeld polls at times that are punctual, however busy the machine is.
func (r *Reserve) pollUntilHeld() {
	for r.held.Load() == 0 {
		runtime.Gosched()
		r.Polled(r.polledAt.Add(postponeGap))
	}
}

func TestTheStandbyTakesOverWhenTheOnlyThreadStalls(t *testing.T) {
	r := withOneProcessor(t)
	r.pollUntilHeld()
	r.stallUntilFreed()
	if processors := runtime.GOMAXPROCS(0); processors != 2 {
		t.Errorf("the process has %d processors", processors)
	}
}

func TestOtherWorkIsNotGivenTheStandby(t *testing.T) {
	r := withOneProcessor(t)
	if r.Spare() || r.held.Load() != 0 {
		t.Error("the standby was offered, or was held for a loop that is idle")
	}
	r.polledAt = time.Now().Add(time.Hour)
	for r.held.Load() == 0 { // Work that asks for a processor while the loop is busy gives this one back.
		if r.Spare() {
			t.Fatal("the standby was offered while the loop was busy")
		}
	}
}
