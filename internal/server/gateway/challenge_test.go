package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestACallWithoutAKeyIsToldTheScheme(t *testing.T) {
	gateway := New(Config{Register: func(grpc.ServiceRegistrar) {}, Authenticate: func(string) error { return status.Error(codes.Unauthenticated, "missing key") }})
	for _, path := range []string{"/v1/schema/read", "/access/v1/evaluation"} {
		reply := httptest.NewRecorder()
		gateway.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, nil))
		if challenge := reply.Result().Header.Get("WWW-Authenticate"); reply.Code != http.StatusUnauthorized || challenge != `Bearer realm="Pemba"` {
			t.Errorf("%s gives %d and the challenge %q", path, reply.Code, challenge)
		}
	}
}
