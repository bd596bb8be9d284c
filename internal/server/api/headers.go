package api

import (
	"context"

	"github.com/authzed/authzed-go/pkg/requestmeta"
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/front"
)

// needsHandler reports whether a call has a header that only the ordinary handlers act on, so that it must not be answered inline.
func needsHandler(call *front.Call) bool {
	return !call.HasOnlyHeaders(func(name, _ string) bool {
		switch name {
		case string(requestmeta.RequestServerVersion), string(requestmeta.RequestDebugInformation), wire.AssumeHeader:
			return false
		}
		return true
	})
}

// traceIfAsked takes SpiceDB's older header for with_tracing. A key that may not have traces still gets its answer.
func traceIfAsked(ctx context.Context, key *auth.Key, request any) {
	check, isCheck := request.(*v1.CheckPermissionRequest)
	if isCheck && key.May(auth.Explain) && len(metadata.ValueFromIncomingContext(ctx, string(requestmeta.RequestDebugInformation))) > 0 {
		check.WithTracing = true
	}
}
