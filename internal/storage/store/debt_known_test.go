package store

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

func TestANodeWithNoSpareCoreAsksForNoMoreWritesThanItCanAfford(t *testing.T) {
	// An ordinary write's weight, and its cost beside checks, are from journal/delta.md.
	const writeBytes, writeCost = 650, 42 * time.Microsecond
	knownbug.Expect(t, "heavy-writes-fail-checks", "cores' worth of writes", func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		synctest.Test(t, func(t *testing.T) {
			s := groupsStore(t)
			for range 20 { // So little time passes that the test's own work fills it.
				s.GiveWay(true)
				time.Sleep(time.Nanosecond)
			}
			if asked := float64(s.WriteLimit()) / writeBytes * writeCost.Seconds(); asked > s.governor.Cores() {
				t.Errorf("it asks for %.2f cores' worth of writes, and has %.2f", asked, s.governor.Cores())
			}
		})
	})
}
