package client

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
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

// WithIdempotencyKey returns a context for one write, which may be repeated with the same key from any process:
// for a day, or for five minutes at the least if the cluster is busy.
// Without it the client makes a key of its own, which covers only its own retries.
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
		switch code := status.Code(err); {
		case code == codes.Unavailable || code == codes.DeadlineExceeded:
			unknown = unsettled(code, err)
		case unknown == nil:
			return err
		case code == codes.OK, code == codes.InvalidArgument, code == codes.FailedPrecondition, code == codes.AlreadyExists:
			return err // The node has asked the log what became of the earlier tries, or would have refused them too.
		case code == codes.Canceled:
			return unsettled(code, err)
		default:
			return unsettled(codes.Unavailable, err)
		}
		if !pause.For(ctx, rand.N(bound)) {
			return unknown
		}
	}
}

// unsettled reports the failure of a try, whatever that says of itself, when it or an earlier one may have been saved.
// Older nodes say that nothing was written, with only their own try in mind.
func unsettled(code codes.Code, last error) error {
	cause := strings.TrimPrefix(status.Convert(last).Message(), change.Idempotency{}.Unwritten()+": ")
	return status.Errorf(code, "the write may or may not be saved; its last try failed: %s", cause)
}

// lapsed consults both of the machine's clocks, because the monotonic one stops while the machine is suspended.
func lapsed(began time.Time) bool {
	return time.Since(began) > retryWindow || time.Since(began.Round(0)) > retryWindow
}
