package client

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/wire"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// retryWindow is how long after its first try a write may be tried again. The log remembers it for much longer.
	retryWindow = change.KeyWindow / 5
	// The pause before another try is random, up to a bound that doubles between these two.
	firstWritePause, maxWritePause = 20 * time.Millisecond, 2 * time.Second
	// writeGrace lets a node that is stopping, or is busy with the write itself, finish it.
	writeGrace = 2 * time.Second
)

// keyed lists the standard calls that take an idempotency key.
var keyed = []string{"WriteRelationships", "DeleteRelationships", "WriteSchema"}

// WithIdempotencyKey returns a context for one write, which may be repeated with the same key for five minutes,
// from any process. Without it the client makes a key of its own, which covers only its own retries.
func WithIdempotencyKey(ctx context.Context, key string) context.Context {
	md, _ := metadata.FromOutgoingContext(ctx)
	md = md.Copy()
	md.Set(wire.IdempotencyKey, key)
	return metadata.NewOutgoingContext(ctx, md)
}

// write tries a write under one key until its outcome is known, or the time for that is up.
func (c *Client) write(ctx context.Context, send func(context.Context, *grpc.ClientConn) error) error {
	if md, _ := metadata.FromOutgoingContext(ctx); len(md.Get(wire.IdempotencyKey)) == 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, cryptorand.Text())
	}
	var unknown error // of the last try that may have been saved
	began := time.Now()
	for tries, bound := 0, firstWritePause; ; tries, bound = tries+1, min(2*bound, maxWritePause) {
		l, err := c.awaitLink(ctx, tries)
		if unknown != nil && lapsed(began) {
			return unknown
		}
		if err == nil {
			err = l.try(ctx, writeGrace, send)
		} else if unknown == nil {
			return err
		}
		switch status.Code(err) {
		case codes.Unavailable, codes.DeadlineExceeded:
			unknown = err
		case codes.Unauthenticated, codes.PermissionDenied, codes.ResourceExhausted:
			// The node turned this try away without asking the log what became of the earlier ones.
			if unknown != nil {
				return status.Errorf(codes.Unavailable, "the write may or may not be saved: %v; and then: %v", unknown, err)
			}
			return err
		default:
			return err
		}
		if !pause.For(ctx, rand.N(bound)) {
			return unknown
		}
	}
}

// lapsed consults both of the machine's clocks, because the monotonic one stops while the machine is suspended.
func lapsed(began time.Time) bool {
	return time.Since(began) > retryWindow || time.Since(began.Round(0)) > retryWindow
}
