package fetch

import (
	"testing"
	"time"
)

func TestPatienceFollowsMostPeersAndNotOne(t *testing.T) {
	var u usualWait
	answer := func(waits ...time.Duration) time.Duration {
		for range 200 {
			for _, wait := range waits {
				u.note(wait)
			}
		}
		return u.allowed()
	}
	const quick, late = time.Millisecond, 50 * time.Millisecond
	if got := answer(time.Second, quick, quick); got != nearPatience {
		t.Errorf("with one slow peer of three, the patience is %v", got)
	}
	if got := answer(late); got < 3*late || got > 5*late {
		t.Errorf("with every peer at %v, the patience is %v", late, got)
	}
	if got := answer(time.Minute); got != farPatience {
		t.Errorf("with every peer at a minute, the patience is %v", got)
	}
	if got := answer(quick); got != nearPatience {
		t.Errorf("once the peers are quick again, the patience is %v", got)
	}
}
