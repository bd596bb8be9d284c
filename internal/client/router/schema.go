package router

import (
	"context"
	"net/http"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/reducing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
)

// confirmationTime is how long a router remembers that the header arrives. So the retry of a write
// needs no further call, which a key with a low rate could never afford at a node of version 7.
const confirmationTime = 10 * time.Second

// ErrConditionIgnored refuses a conditional write of the schema whose condition would not arrive.
var ErrConditionIgnored = status.Error(codes.Unimplemented,
	"nothing was written: the node would ignore Pemba-Schema-Read-At, because it runs version 6 or earlier, or a balancer drops headers")

// ConfirmSchemaCondition sends the context's condition, if any, with a call that only reads. The
// response to the write itself would come too late. It tries a health check first, which costs the key
// nothing. A node of version 7, a proxy or a balancer may answer that without a word on the condition.
func ConfirmSchemaCondition(ctx context.Context, conn grpc.ClientConnInterface) error {
	md, _ := metadata.FromOutgoingContext(ctx)
	readAt := md[wire.SchemaReadAtHeader]
	if len(readAt) == 0 {
		return nil
	}
	var header metadata.MD
	_, _ = healthpb.NewHealthClient(conn).Check(ctx, new(healthpb.HealthCheckRequest), grpc.Header(&header))
	if len(header[wire.SchemaCheckedHeader]) > 0 {
		return nil
	}
	_, err := reducing.NewTokenServiceClient(conn).Reduce(ctx, &reducing.ReduceRequest{Joined: &v1.ZedToken{Token: readAt[0]}}, grpc.Header(&header))
	switch {
	case len(header[wire.SchemaCheckedHeader]) > 0: // The write reports a bad token.
		return nil
	case err != nil && status.Code(err) != codes.Unimplemented:
		return err
	}
	return ErrConditionIgnored
}

func (r *Router) confirmSchemaCondition(ctx context.Context, method string) error {
	if !methods.Of(method).Has(methods.SchemaCondition) {
		return nil
	}
	md, _ := metadata.FromOutgoingContext(ctx)
	if at := r.conditionConfirmedAt.Load(); len(md[wire.SchemaReadAtHeader]) == 0 || (at != nil && time.Since(*at) < confirmationTime) {
		return nil
	}
	err := ConfirmSchemaCondition(ctx, r)
	if err == nil {
		r.conditionConfirmedAt.Store(new(time.Now()))
	}
	return err
}

// ConfirmSchemaConditionOverHTTP is ConfirmSchemaCondition for a request that is to be passed on.
func (r *Router) ConfirmSchemaConditionOverHTTP(method string, request *http.Request) error {
	if !methods.Of(method).Has(methods.SchemaCondition) {
		return nil
	}
	readAt := slices.Concat(request.Header.Values(wire.SchemaReadAtHeader), request.Header.Values(metadataPrefix+wire.SchemaReadAtHeader))
	return r.confirmSchemaCondition(metadata.NewOutgoingContext(request.Context(), metadata.MD{wire.SchemaReadAtHeader: readAt}), method)
}
