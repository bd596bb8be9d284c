package voter

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAClockIsNotSetMerelyBecauseNtpdHasStarted(t *testing.T) {
	for name, c := range map[string]struct {
		state int
		clock unix.Timex
		want  bool
	}{
		"no service":               {unix.TIME_ERROR, unix.Timex{Status: unix.STA_UNSYNC, Esterror: 16e6}, false},
		"ntpd has started":         {unix.TIME_OK, unix.Timex{Status: unix.STA_PLL, Esterror: 16}, false},
		"ntpd has stepped it":      {unix.TIME_OK, unix.Timex{Status: unix.STA_PLL}, true},
		"ntpd is steering it":      {unix.TIME_OK, unix.Timex{Status: unix.STA_PLL, Esterror: 16, Offset: -300}, true},
		"it is still being slewed": {unix.TIME_OK, unix.Timex{Maxerror: 12e6, Esterror: 12e6}, false},
		"another service has it":   {unix.TIME_OK, unix.Timex{Esterror: 16}, true},
	} {
		if got := hasBeenSet(c.state, c.clock); got != c.want {
			t.Errorf("%s, and the clock counts as set: %v", name, got)
		}
	}
}
