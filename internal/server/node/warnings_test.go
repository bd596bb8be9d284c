package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/server/console"
)

func TestWhatWouldFireAnAlertIsAWarningOnceItHasLasted(t *testing.T) {
	l := lookout{expiries: console.Expiries{"cluster": func() time.Time { return time.Now().AddDate(1, 0, 0) }}}
	var checks meter.Calls
	sample := func(freeBytes uint64, within time.Duration, count uint64) {
		checks.ByBucket[slices.Index(meter.Bounds[:], within)] += count
		l.sample(freeBytes, 100, meter.Totals{Methods: map[string]meter.Calls{v1.PermissionsService_CheckPermission_FullMethodName: checks}}, budget.Usage{})
	}
	sample(16, 10*time.Millisecond, 1)
	for range warnAfterSeconds {
		if got := l.warnings(); len(got) > 0 {
			t.Fatalf("it warns early: %q", got)
		}
		sample(14, 25*time.Millisecond, 1)
	}
	if got := strings.Join(l.warnings(), " "); !strings.Contains(got, "85% full") || !strings.Contains(got, "over 10 ms") {
		t.Errorf("the warnings are %q", got)
	}
	if sample(16, 10*time.Millisecond, 100_000); len(l.warnings()) > 0 {
		t.Errorf("it still warns: %q", l.warnings())
	}
}

func TestMemoryThatIsRefusedOnceAMinuteIsAWarning(t *testing.T) {
	var l lookout
	var memory budget.Usage
	for second := range uint64(10 * 60) {
		memory.Refusals[0] = min(second/60, 7)
		l.sample(1, 1, meter.Totals{}, memory)
		if got, want := l.warnings(), second >= 6*60-1 && second < 9*60-1; (len(got) > 0) != want {
			t.Fatalf("after %d s the warnings are %q", second, got)
		}
	}
}

func TestRefusalsAreAWarningOnlyWhileTheyGoOn(t *testing.T) {
	for outageSeconds, wantsWarning := range map[int]bool{40: false, 150: true} {
		var l lookout
		var calls meter.Calls
		warned := false
		for second := range outageSeconds + 200 {
			if second < outageSeconds {
				calls.ByCode[codes.Unavailable]++
			} else {
				calls.ByCode[codes.OK]++
			}
			l.sample(1, 1, meter.Totals{Methods: map[string]meter.Calls{"any": calls}}, budget.Usage{})
			warns := len(l.warnings()) > 0
			if warned = warned || warns; warns && second > outageSeconds+calmSeconds {
				t.Fatalf("%d s after an outage of %d s, the warnings are %q", second-outageSeconds, outageSeconds, l.warnings())
			}
		}
		if warned != wantsWarning {
			t.Errorf("in an outage of %d s, it warned: %v", outageSeconds, warned)
		}
	}
}
