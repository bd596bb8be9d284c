package api

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// maxTurn is how long one page of a long read keeps others waiting.
const maxTurn = 20 * time.Millisecond

// pace makes long reads yield to checks. They work a page at a time, in order of arrival, and only a
// quarter as many pages as there are cores at once, so a check that arrives finds a core free. A page
// that outlasts its turn is probably waiting for a disk, a peer or its client, and lets the next begin.
type pace chan struct{}

func newPace() pace { return make(pace, max(1, runtime.GOMAXPROCS(0)/4)) }

// page does one page of a long read's work, once it is that read's turn.
func (p pace) page(ctx context.Context, work func() error) error {
	select {
	case p <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	release := sync.OnceFunc(func() { <-p })
	defer release()
	defer time.AfterFunc(maxTurn, release).Stop()
	runtime.Gosched()
	return work()
}
