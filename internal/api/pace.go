package api

import (
	"context"
	"runtime"
)

// pace makes long reads yield to checks. They do their work a page at a time, and only a quarter as many
// pages as there are cores are worked on at once, however many reads are open. So a check that arrives
// finds a core free. A page never waits for a client, and reads take turns in order of arrival.
type pace chan struct{}

func newPace() pace { return make(pace, max(1, runtime.GOMAXPROCS(0)/4)) }

// page does one page of a long read's work, once it is that read's turn.
func (p pace) page(ctx context.Context, work func() error) error {
	select {
	case p <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-p }()
	runtime.Gosched()
	return work()
}
