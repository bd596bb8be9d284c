package router

import (
	"context"
	"net/http"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/reducing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
)

var errConditionIgnored = status.Error(codes.Unimplemented,
	"nothing was written: nodes of version 6 ignore the header Pemba-Schema-Read-At; finish the upgrade")

// ConfirmSchemaCondition must come before a call that may be a conditional write of the schema. A node of version 6
// would make the write regardless, so its response would be too late. This sends the header with a call that only reads.
// A node confirms it only in a format at which no earlier one can save a write, so the write may then go to any node.
func ConfirmSchemaCondition(ctx context.Context, conn grpc.ClientConnInterface, method string) error {
	if !methods.Of(method).Has(methods.SchemaCondition) {
		return nil
	}
	md, _ := metadata.FromOutgoingContext(ctx)
	readAt := md[wire.SchemaReadAtHeader]
	if len(readAt) == 0 {
		return nil
	}
	var header metadata.MD
	_, err := reducing.NewTokenServiceClient(conn).Reduce(ctx, &reducing.ReduceRequest{Joined: &v1.ZedToken{Token: readAt[0]}}, grpc.Header(&header))
	switch {
	case len(header[wire.SchemaCheckedHeader]) > 0: // The write reports a bad token.
		return nil
	case err != nil && status.Code(err) != codes.Unimplemented:
		return err
	}
	return errConditionIgnored
}

// ConfirmSchemaConditionOverHTTP is ConfirmSchemaCondition for a request that is to be passed on.
func (r *Router) ConfirmSchemaConditionOverHTTP(method string, request *http.Request) error {
	if !methods.Of(method).Has(methods.SchemaCondition) {
		return nil
	}
	readAt := slices.Concat(request.Header.Values(wire.SchemaReadAtHeader), request.Header.Values(metadataPrefix+wire.SchemaReadAtHeader))
	return ConfirmSchemaCondition(metadata.NewOutgoingContext(request.Context(), metadata.MD{wire.SchemaReadAtHeader: readAt}), r, method)
}
