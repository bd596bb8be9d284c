package authzen

import (
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/server/auth"
)

// Refused is a question that was answered with an error here, and so is in no call of the ordinary API.
// It travels in the context of a bulk check, which puts it in the decision log beside its own.
type Refused struct {
	Item    *v1.CheckBulkPermissionsRequestItem
	Failure *status.Status
}

type refusedKey struct{}

// RefusedIn returns the questions that a bulk check's context has brought.
func RefusedIn(ctx context.Context) []Refused {
	refused, _ := ctx.Value(refusedKey{}).([]Refused)
	return refused
}

func withRefused(ctx context.Context, refused []Refused) context.Context {
	return context.WithValue(ctx, refusedKey{}, refused)
}

// refuseAll returns the error of a request that has made no check, once its questions have been logged.
func (s Service) refuseAll(ctx context.Context, err error, items ...*v1.CheckBulkPermissionsRequestItem) error {
	refused, failure := make([]Refused, len(items)), status.Convert(err)
	for i, item := range items {
		refused[i] = Refused{item, failure}
	}
	// They are logged whatever becomes of this call.
	_, _ = s.Permissions.CheckBulkPermissions(withRefused(auth.Continuing(ctx), refused), new(v1.CheckBulkPermissionsRequest))
	return err
}
