package client

import (
	"context"
	"path"
	"slices"
	"time"

	"google.golang.org/grpc"
)

// callTimeout bounds a standard call, or one try of a write. It is longer than a node waits for the log.
const callTimeout = 30 * time.Second

// Invoke makes a standard unary call on a node that is up. One that only reads is tried elsewhere if it is
// refused or its node goes down. So is a write, under an idempotency key.
func (c *Client) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if slices.Contains(keyed, path.Base(method)) {
		return c.write(ctx, method, request, reply, options)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.caller.Invoke(ctx, method, request, reply, options...)
}

// NewStream starts a standard streaming call on a node that is up. If it fails, resume it from its last cursor.
func (c *Client) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.caller.NewStream(ctx, desc, method, options...)
}
