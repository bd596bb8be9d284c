// Package pause puts goroutines to sleep, and wakes them.
package pause

import (
	"context"
	"time"
)

// For waits for the duration, and reports whether the context outlived it.
func For(ctx context.Context, d time.Duration) bool {
	// Selecting on a timer that is already due can crash the race detector under testing/synctest (golang/go#78156).
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Wake signals a channel with room for one, unless a signal is waiting there already.
func Wake(sleeper chan<- struct{}) {
	select {
	case sleeper <- struct{}{}:
	default:
	}
}
