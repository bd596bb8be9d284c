package reserve

import (
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// SetBehind says whether the event loop has more work than all the processors can do at once.
//
// Such a loop still lets other goroutines run once a tick, for the sake of the log and of peers. To work that can wait, that
// would look like a processor with nothing to do.
func (r *Reserve) SetBehind(behind bool) {
	r.behind.Store(behind)
	if !behind {
		pause.Wake(r.caughtUp)
	}
}

// AwaitRest returns once the loop is not behind, or after the limit. One goroutine at a time may call it.
func (r *Reserve) AwaitRest(limit time.Duration) {
	if !r.behind.Load() {
		return
	}
	for expired := time.After(limit); r.behind.Load(); {
		select {
		case <-r.caughtUp:
		case <-expired:
			return
		}
	}
}
