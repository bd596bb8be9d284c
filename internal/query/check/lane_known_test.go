package check

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

// Each millisecond 40 checks come to wait for other nodes and 20 of those end, while one more is answered from the node's own disk.
func TestALaneWhoseQueueTakesASecondRefuses(t *testing.T) {
	knownbug.Expect(t, "overloaded-cell-queues", "none was refused", func(t *testing.T) {
		l, queue := new(lane), []time.Duration(nil)
		for now := time.Duration(0); len(queue) == 0 || now-queue[0] < time.Second; now += time.Millisecond {
			for range 40 {
				if queue = append(queue, now); l.enter(now, false) != nil {
					return
				}
			}
			for _, entered := range queue[:20] {
				l.leave(entered, now, true)
			}
			queue = queue[20:]
			_ = l.enter(now, false)
			l.leave(now, now, true)
		}
		t.Errorf("%d checks wait, the first for a second, and none was refused", len(queue))
	})
}
