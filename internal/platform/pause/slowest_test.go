package pause

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSlownessLastsUntilACallOfItsKindIsQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick, slow = time.Second, 4 * time.Second
		var s Slowest[string]
		want := func(when string, took time.Duration) {
			if s.Get() != took {
				t.Errorf("%s, the slowest is %v", when, s.Get())
			}
		}
		s.Note("job", slow, quick)
		s.Note("job", slow/2, quick)
		s.Note("other", quick, quick)
		want("beside quick calls of another kind", slow)
		s.Note("job", quick, quick)
		want("after a quick one of its own", 0)
		s.Note("job", slow, quick)
		time.Sleep(slowSpell + slow)
		want("after a quiet time", 0)
	})
}
