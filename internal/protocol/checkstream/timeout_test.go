package checkstream

import (
	"testing"
	"time"
)

func TestATimeoutIsNeverShortAndSeldomMuchTooLong(t *testing.T) {
	for left := -time.Second; left < time.Hour; left += max(left/100, 100*time.Microsecond) {
		sent, err := ReadQueries(nil, string(AppendQuery(nil, &Query{Timeout: TimeoutOf(left), WantsSlot: true})))
		if err != nil || !sent[0].WantsSlot || sent[0].FullyConsistent {
			t.Fatalf("%v gave %+v and %v", left, sent, err)
		}
		switch got := sent[0].Timeout; {
		case got == 0 && left > 3*time.Minute:
		case got == 0, got.Duration() <= left, got.Duration() > max(left*5/4, 5*time.Millisecond):
			t.Fatalf("%v became %d, which is %v", left, got, got.Duration())
		}
	}
}
