package router

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// The router cancels a try whose node has gone down. The caller's deadline may pass before that try returns.
func TestOnlyACallerThatCancelsGetsCancelled(t *testing.T) {
	l := newLink(&node{router: &Router{ctx: t.Context()}})
	expired, release := context.WithTimeout(t.Context(), 0)
	defer release()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for ctx, want := range map[context.Context]codes.Code{t.Context(): codes.Unavailable, expired: codes.DeadlineExceeded, cancelled: codes.Canceled} {
		if err := l.failure(ctx, status.FromContextError(context.Canceled).Err()); status.Code(err) != want {
			t.Errorf("got %v; want %v", err, want)
		}
	}
}
