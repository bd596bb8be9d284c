package node

import (
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/server/console"
)

func TestWhatWouldFireAnAlertIsAWarningOnceItHasLasted(t *testing.T) {
	l := lookout{expiries: console.Expiries{"cluster": func() time.Time { return time.Now().AddDate(1, 0, 0) }}}
	for range warnAfterSeconds {
		if got := l.warnings(); len(got) > 0 {
			t.Fatalf("it warns early: %q", got)
		}
		l.sample(14, 100, 11)
	}
	if got := strings.Join(l.warnings(), " "); !strings.Contains(got, "85% full") || !strings.Contains(got, "over 10 ms") {
		t.Errorf("the warnings are %q", got)
	}
	if l.sample(16, 100, 9); len(l.warnings()) > 0 {
		t.Errorf("it still warns: %q", l.warnings())
	}
}
