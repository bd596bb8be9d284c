package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestAuthZENCallsOnlyAFinalRefusalUnauthenticated(t *testing.T) {
	for refusal, want := range map[codes.Code]codes.Code{codes.PermissionDenied: codes.Unauthenticated, codes.Unavailable: codes.Unavailable} {
		cfg := Config{Authenticate: func(string) error { return status.Error(refusal, "") }}
		if err := cfg.authenticate(httptest.NewRequest(http.MethodPost, "/access/v1/evaluation", nil)); status.Code(err) != want {
			t.Errorf("%v became %v", refusal, err)
		}
	}
}
