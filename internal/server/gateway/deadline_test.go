package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/platform/budget"
)

// endless answers nothing until its calls run out of time.
type endless struct {
	v1.UnimplementedPermissionsServiceServer
}

func (endless) ReadRelationships(_ *v1.ReadRelationshipsRequest, stream grpc.ServerStreamingServer[v1.ReadRelationshipsResponse]) error {
	<-stream.Context().Done()
	return stream.Context().Err()
}

func (endless) WriteRelationships(ctx context.Context, _ *v1.WriteRelationshipsRequest) (*v1.WriteRelationshipsResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestACallThatRunsOutOfTimeSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, path := range []string{"/v1/relationships/read", "/v1/relationships/write"} {
			request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader("{}")), httptest.NewRecorder()
			request.Header.Set("Grpc-Timeout", "5S")
			if gatewayOf(endless{}).ServeHTTP(reply, request); reply.Code != http.StatusGatewayTimeout {
				t.Errorf("%s gives %d %s", path, reply.Code, reply.Body)
			}
		}
	})
}

// stalledBody gives nothing until each read's deadline.
type stalledBody struct{}

func (stalledBody) Read([]byte) (int, error) {
	time.Sleep(budget.Patience)
	return 0, os.ErrDeadlineExceeded
}

func TestABodyThatStallsAtItsStartIsAwaitedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request, reply, began := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/relationships/write", stalledBody{}), httptest.NewRecorder(), time.Now()
		if gatewayOf(endless{}).ServeHTTP(reply, request); reply.Code != http.StatusBadRequest || time.Since(began) != budget.Patience {
			t.Errorf("after %v, got %d %s", time.Since(began), reply.Code, reply.Body)
		}
	})
}
