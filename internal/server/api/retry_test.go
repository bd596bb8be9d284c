package api_test

import (
	"context"
	"net"
	"os"
	"regexp"
	"testing"
	"testing/synctest"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"quillhouse.example/pemba/internal/lab/must"
)

// overloaded refuses its first check.
type overloaded struct {
	v1.UnimplementedPermissionsServiceServer
	checks int
}

func (o *overloaded) CheckPermission(context.Context, *v1.CheckPermissionRequest) (*v1.CheckPermissionResponse, error) {
	if o.checks++; o.checks == 1 {
		return nil, status.Error(codes.Unavailable, "overloaded")
	}
	return &v1.CheckPermissionResponse{}, nil
}

func TestTheDocumentedServiceConfigRetriesARefusedCheck(t *testing.T) {
	config := regexp.MustCompile("(?s)## Retries.*?```json(.*?)```").FindSubmatch(must.Get(os.ReadFile("../../../docs/api.md")))
	if config == nil {
		t.Fatal("docs/api.md gives no service config")
	}
	synctest.Test(t, func(t *testing.T) {
		server, listener := grpc.NewServer(), bufconn.Listen(1<<16)
		v1.RegisterPermissionsServiceServer(server, new(overloaded))
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		conn := must.Get(grpc.NewClient("passthrough:///pemba", grpc.WithDefaultServiceConfig(string(config[1])), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })))
		defer conn.Close()
		if _, err := v1.NewPermissionsServiceClient(conn).CheckPermission(t.Context(), &v1.CheckPermissionRequest{}); err != nil {
			t.Error(err)
		}
	})
}
