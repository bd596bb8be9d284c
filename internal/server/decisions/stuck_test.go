package decisions

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/config"
)

// stuckOutput hangs or fails until it is mended.
type stuckOutput struct {
	hangs  bool
	mended chan struct{}
}

func (o stuckOutput) Write(lines []byte) (int, error) {
	if o.hangs {
		<-o.mended
	}
	select {
	case <-o.mended:
		return len(lines), nil
	default:
		return 0, errors.New("no space left")
	}
}

func (stuckOutput) Close() error { return errors.New("it has no mark") }

func TestStatusNamesALogThatIsNotBeingWritten(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l, out := must.Get(newLog(config.DecisionLog{}, "east-1", quiet)), stuckOutput{hangs, make(chan struct{})}
			l.start(out, true)
			defer l.Close()
			expect := func(after time.Duration, want bool) {
				time.Sleep(after)
				if got := strings.Join(l.Warnings(), ""); strings.Contains(got, "has not been written") != want {
					t.Errorf("hanging: %t; after %v more, status says %q", hangs, after, got)
				}
			}
			expect(5*time.Second, false)
			expect(10*time.Second, true)
			close(out.mended)
			expect(2*time.Second, false)
			expect(time.Minute, false)
		})
	}
}
