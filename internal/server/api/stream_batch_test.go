package api

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/server/auth"
)

// Clients try another node only after UNAVAILABLE, and their own cancellations must not count as refusals.
func TestACheckThatOutlastsItsStreamIsUnavailableUnlessTheClientLeft(t *testing.T) {
	key := must.Get(must.Get(auth.NewKeyring("secret-key", "")).Authorize("Bearer secret-key", ""))
	for want, cause := range map[codes.Code]error{codes.Unavailable: errStopping(), codes.Canceled: context.Canceled} {
		ctx, end := context.WithCancelCause(t.Context())
		end(cause)
		b := &streamBatch{checkStream: &checkStream{ctx: ctx}, key: key}
		if failure := b.failureOf(ctx.Err()); failure.Code != want {
			t.Errorf("after %v, it fails with %v", cause, failure)
		}
	}
}
