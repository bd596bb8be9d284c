package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
)

// largeLookups counts the replies that it has made, each as large as a batch of ids.
type largeLookups struct {
	v1.UnimplementedPermissionsServiceServer
	made atomic.Int32
}

func (l *largeLookups) LookupResources(_ *v1.LookupResourcesRequest, stream grpc.ServerStreamingServer[v1.LookupResourcesResponse]) (err error) {
	for err == nil && l.made.Add(1) <= 300 {
		err = stream.Send(&v1.LookupResourcesResponse{ResourceObjectId: strings.Repeat("x", 64<<10)})
	}
	return err
}

// lateReader takes nothing until its channel is closed.
type lateReader struct {
	*httptest.ResponseRecorder
	reads chan struct{}
}

func (r lateReader) Write(p []byte) (int, error) {
	<-r.reads
	return r.ResponseRecorder.Write(p)
}

func TestLargeRepliesWaitForTheirReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lookups, reader := new(largeLookups), lateReader{httptest.NewRecorder(), make(chan struct{})}
		go gatewayOf(lookups).ServeHTTP(reader, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/permissions/resources", strings.NewReader("{}")))
		if synctest.Wait(); lookups.made.Load() > 8 {
			t.Errorf("%d replies are held for a caller that has read none", lookups.made.Load())
		}
		close(reader.reads)
		synctest.Wait()
		if lines := strings.Count(reader.Body.String(), "\n"); lines != 300 {
			t.Errorf("%d replies arrived", lines)
		}
	})
}

func TestAContextFarPastTheLimitOnNestingIsNotDecoded(t *testing.T) {
	for levels, want := range map[int]int{30: http.StatusNotImplemented, 2000: http.StatusBadRequest} {
		body := `{"items": [{"context": ` + strings.Repeat(`{"a": `, levels) + "1" + strings.Repeat("}", levels) + "}]}"
		reply := httptest.NewRecorder()
		gatewayOf(new(largeLookups)).ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/permissions/checkbulk", strings.NewReader(body)))
		if reply.Code != want {
			t.Errorf("%d levels give %d %s", levels, reply.Code, reply.Body)
		}
	}
}
