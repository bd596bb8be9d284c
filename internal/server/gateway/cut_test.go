package gateway

import (
	"bufio"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/platform/budget"
)

// pausingReads sends a row each time that it is told to.
type pausingReads struct {
	v1.UnimplementedPermissionsServiceServer
	rows chan struct{}
}

func (p pausingReads) ReadRelationships(_ *v1.ReadRelationshipsRequest, stream grpc.ServerStreamingServer[v1.ReadRelationshipsResponse]) error {
	for range p.rows {
		if err := stream.Send(&v1.ReadRelationshipsResponse{}); err != nil {
			return err
		}
	}
	return nil
}

func wholeLines(body string) (count int, whole bool) {
	for lines := bufio.NewScanner(strings.NewReader(body)); lines.Scan(); count++ {
		if !json.Valid(lines.Bytes()) {
			return count, false
		}
	}
	return count, true
}

func TestAStreamIsWholeJSONOnlyOnceItHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads, response := pausingReads{rows: make(chan struct{})}, httptest.NewRecorder()
		go reads.serve(t, response)
		const rows = 3
		for range rows {
			reads.rows <- struct{}{}
			synctest.Wait()
			if _, whole := wholeLines(response.Body.String()); whole {
				t.Errorf("cut here, the stream would look whole: %q", response.Body)
			}
		}
		close(reads.rows)
		synctest.Wait()
		if count, whole := wholeLines(response.Body.String()); count != rows || !whole {
			t.Errorf("the stream is %q", response.Body)
		}
	})
}

// SpiceDB's clients take every line for a result, so no line may mark the end.
func TestAStreamThatIsCutBetweenLinesIsNoShorterStream(t *testing.T) {
	knownbug.Expect(t, "cut-stream-looks-whole", "begins with a whole stream", cutBetweenLines)
}

func cutBetweenLines(t *testing.T) {
	streamOf := func(rows int) string {
		reads, response := pausingReads{rows: make(chan struct{}, rows)}, httptest.NewRecorder()
		for range rows {
			reads.rows <- struct{}{}
		}
		close(reads.rows)
		reads.serve(t, response)
		return response.Body.String()
	}
	one, two := streamOf(1), streamOf(2)
	if strings.HasPrefix(two, one) {
		t.Errorf("%q begins with a whole stream", two)
	}
}

func (p pausingReads) serve(t *testing.T, response http.ResponseWriter) {
	New(Config{
		Register:     func(r grpc.ServiceRegistrar) { v1.RegisterPermissionsServiceServer(r, p) },
		Authenticate: func(string) error { return nil },
		Open:         func(string, string) *budget.Grant { return nil }, MaxMessageBytes: 1 << 10,
	}).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/relationships/read", strings.NewReader("{}")))
}
