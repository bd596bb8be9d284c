package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/platform/budget"
)

// deleter notes the metadata of the last deletion.
type deleter struct {
	v1.UnimplementedPermissionsServiceServer
	md metadata.MD
}

func (d *deleter) DeleteRelationships(ctx context.Context, _ *v1.DeleteRelationshipsRequest) (*v1.DeleteRelationshipsResponse, error) {
	d.md, _ = metadata.FromIncomingContext(ctx)
	return &v1.DeleteRelationshipsResponse{}, nil
}

func gatewayOf(server v1.PermissionsServiceServer) http.Handler {
	return New(Config{
		Register:     func(r grpc.ServiceRegistrar) { v1.RegisterPermissionsServiceServer(r, server) },
		Open:         func(string, string) *budget.Grant { return nil },
		Authenticate: func(string) error { return nil }, MaxMessageBytes: 1 << 20,
	})
}

func TestIdempotencyKeyReachesTheHandler(t *testing.T) {
	for _, keys := range [][]string{nil, {"share-17"}, {"clé"}, {""}, {"one", "two"}} {
		server, reply := &deleter{}, httptest.NewRecorder()
		req := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/relationships/delete", strings.NewReader("{}"))
		req.Header["Idempotency-Key"] = keys
		gatewayOf(server).ServeHTTP(reply, req)
		if got := server.md.Get("idempotency-key"); reply.Code != http.StatusOK || !slices.Equal(got, keys) {
			t.Errorf("sent %q; got status %d, and the handler saw %q", keys, reply.Code, got)
		}
	}
}
