// Package hangup tells whether the caller of a request is still waiting for it.
//
// A request's context ends only once the port has read the hang-up. A process that wakes from a pause finds the request
// and the hang-up in its socket together, and would otherwise act on the request first.
package hangup

import (
	"cmp"
	"context"
)

// Conn is the connection that a request came on.
type Conn interface {
	// CatchUp returns once every cancellation that has arrived on the connection has ended its request's context, or once
	// ctx has ended. It reports false if the client has closed the connection.
	CatchUp(ctx context.Context) (open bool)
}

type connKey struct{}

// NewContext returns the context from which those of a connection's requests derive.
func NewContext(ctx context.Context, conn Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// Check is ctx.Err, but also sees a hang-up that has reached this machine and has not been read yet.
// Call it just before passing on a change.
func Check(ctx context.Context) error {
	if conn, ok := ctx.Value(connKey{}).(Conn); ok && !conn.CatchUp(ctx) {
		return cmp.Or(ctx.Err(), context.Canceled)
	}
	return ctx.Err()
}
