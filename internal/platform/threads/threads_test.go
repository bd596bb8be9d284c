package threads

import (
	"testing"
	"time"
)

func TestAllProcessorsAreUsedFromABusyOrLateLookUntilACalm(t *testing.T) {
	for name, look := range map[string]struct{ after, used time.Duration }{
		"busy":    {lookInterval, lookInterval * 9 / 10},
		"starved": {2 * lookInterval, lookInterval / 10},
	} {
		d := newDemand(time.Unix(0, 0), 0)
		untilOne := func() (waited time.Duration) {
			for waited = lookInterval; d.needsAll(d.lookedAt.Add(lookInterval), d.used+lookInterval/4) && waited < time.Minute; {
				waited += lookInterval
			}
			return waited
		}
		untilOne()
		if !d.needsAll(d.lookedAt.Add(look.after), d.used+look.used) {
			t.Errorf("a process that is %s stays on one processor", name)
		}
		if waited := untilOne(); waited != calmTime {
			t.Errorf("a process that was %s went back to one processor after %v", name, waited)
		}
	}
}
