package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// roundsKey finds, in a context, how many PARTIAL replies its deletion has had.
type roundsKey struct{}

// WithIdempotencyKey returns a context for one write, which may be repeated with the same key from any process for a day.
// Without it the client makes a key of its own, which covers only its own retries.
//
// A deletion that is repeated while it is PARTIAL counts as one write. Each round gets a key of its own, derived from
// this one, so the loop ends, and a new context with the same key replays the same rounds.
func WithIdempotencyKey(ctx context.Context, key string) context.Context {
	return withKey(context.WithValue(ctx, roundsKey{}, new(atomic.Int64)), key)
}

func withKey(ctx context.Context, key string) context.Context {
	md, _ := metadata.FromOutgoingContext(ctx)
	md = md.Copy()
	md.Set(wire.IdempotencyKey, key)
	return metadata.NewOutgoingContext(ctx, md)
}

// inRound makes a deletion under the key of its round, and begins the next round if the reply is PARTIAL.
func inRound(ctx context.Context, reply *v1.DeleteRelationshipsResponse, write func(context.Context) error) error {
	rounds, ok := ctx.Value(roundsKey{}).(*atomic.Int64)
	md, _ := metadata.FromOutgoingContext(ctx)
	if !ok || len(md.Get(wire.IdempotencyKey)) != 1 {
		return write(ctx)
	}
	round := rounds.Load()
	if round > 0 { // A hash is short enough, and is none of the caller's other keys.
		ctx = withKey(ctx, fmt.Sprintf("%x/%d", sha256.Sum256([]byte(md.Get(wire.IdempotencyKey)[0])), round))
	}
	err := write(ctx)
	if err == nil && reply.GetDeletionProgress() == v1.DeleteRelationshipsResponse_DELETION_PROGRESS_PARTIAL {
		rounds.CompareAndSwap(round, round+1)
	}
	return err
}
