//go:build linux || darwin

package voter

import (
	"testing"
	"time"
)

func TestAPauseBetweenTwoReadingsIsNoSuspension(t *testing.T) {
	for pausedAt := range 3 {
		var now time.Duration
		readings := 0
		awake := func() time.Duration {
			if readings++; readings == pausedAt+1 {
				now += time.Minute
			}
			return now
		}
		if gap := gapBetween(awake, func() time.Duration { return awake() + time.Hour }); gap != time.Hour {
			t.Errorf("with a pause before reading %d, an hour's suspension reads as %v", pausedAt, gap)
		}
	}
}
