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

// incoming is the headers of a call for a handler.
type incoming struct{ ctx context.Context }

func (h incoming) Header(name string) string {
	if values := metadata.ValueFromIncomingContext(h.ctx, name); len(values) > 0 {
		return values[0]
	}
	return ""
}

func (h incoming) HasHeader(name string) bool {
	return len(metadata.ValueFromIncomingContext(h.ctx, name)) > 0
}

// needsHandler reports whether a call has a header that only the ordinary handlers act on, so that it must not be answered inline.
func needsHandler(call *front.Call) bool {
	return !call.HasOnlyHeaders(func(name, _ string) bool {
		switch name {
		case string(requestmeta.RequestServerVersion), string(requestmeta.RequestDebugInformation), wire.AssumeHeader, wire.PlainAssumeHeader, wire.SchemaReadAtHeader:
			return false
		}
		return true
	})
}

// traceIfAsked takes SpiceDB's older header for with_tracing. A key that may not have traces still gets its answer.
func traceIfAsked(ctx context.Context, key *auth.Key, request any) {
	check, isCheck := request.(*v1.CheckPermissionRequest)
	if isCheck && key.May(auth.Explain) && (incoming{ctx}).HasHeader(string(requestmeta.RequestDebugInformation)) {
		check.WithTracing = true
	}
}
