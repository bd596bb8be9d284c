package authzen

import (
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/server/auth"
)

// Origin travels in the context of a bulk check, and tells the decision log what AuthZEN's caller asked and was told.
// That caller never chooses a snapshot, though the bulk check may name one.
type Origin struct {
	// Passed holds the bulk check's items, since it may be refused unread.
	Passed []*v1.CheckBulkPermissionsRequestItem
	// Refused holds the questions that were answered with an error here.
	Refused []Refused
	// Failure, if set, is what the whole request has failed of, whatever becomes of the bulk check.
	Failure *status.Status
}

// Refused is a question that is in no call of the ordinary API.
type Refused struct {
	Item    *v1.CheckBulkPermissionsRequestItem
	Failure *status.Status
}

type originKey struct{}

// OriginOf returns nil unless a bulk check has been made for AuthZEN.
func OriginOf(ctx context.Context) *Origin {
	origin, _ := ctx.Value(originKey{}).(*Origin)
	return origin
}

func (s Service) checkAll(ctx context.Context, at *v1.Consistency, origin Origin) (*v1.CheckBulkPermissionsResponse, error) {
	request := &v1.CheckBulkPermissionsRequest{Consistency: at, Items: origin.Passed}
	return s.Permissions.CheckBulkPermissions(context.WithValue(ctx, originKey{}, &origin), request)
}

// refuseAll returns the error of a request that has made no check, once its questions have been logged.
func (s Service) refuseAll(ctx context.Context, err error, items ...*v1.CheckBulkPermissionsRequestItem) error {
	origin := Origin{Failure: status.Convert(err), Refused: make([]Refused, len(items))}
	for i, item := range items {
		origin.Refused[i].Item = item
	}
	_, _ = s.checkAll(auth.Continuing(ctx), nil, origin) // It has no checks.
	return err
}
