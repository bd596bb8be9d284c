package outcome

import (
	"context"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
)

// WithinQuota repeats a call for as long as a node says when its key's quota will let it in.
// Such a refusal has done nothing, so a write may be repeated too.
func WithinQuota[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if wait, told := fault.RetryAfter(err); !told || !pause.For(ctx, wait) {
			return result, err
		}
	}
}
