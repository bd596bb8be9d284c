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
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/platform/budget"
)

// pausingReads sends a row each time that it is told to.
type pausingReads struct {
	v1.UnimplementedPermissionsServiceServer
	rows    chan struct{}
	failure error
}

func (p pausingReads) ReadRelationships(_ *v1.ReadRelationshipsRequest, stream grpc.ServerStreamingServer[v1.ReadRelationshipsResponse]) error {
	for range p.rows {
		if err := stream.Send(&v1.ReadRelationshipsResponse{}); err != nil {
			return err
		}
	}
	return p.failure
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

func streamOf(t *testing.T, rows int, failure error) *httptest.ResponseRecorder {
	reads, response := pausingReads{rows: make(chan struct{}, rows), failure: failure}, httptest.NewRecorder()
	for range rows {
		reads.rows <- struct{}{}
	}
	close(reads.rows)
	reads.serve(t, response)
	return response
}

func TestAStreamThatIsCutBetweenLinesIsNoShorterStream(t *testing.T) {
	looksWhole := func(header http.Header, body string) bool {
		body = strings.TrimSpace(body)
		return strings.HasSuffix(body, " }") || (body == "" && header.Get("Pemba-Empty") == "true")
	}
	for _, rows := range []int{0, 1, 2, 5} {
		response := streamOf(t, rows, nil)
		header, body := response.Result().Header, response.Body.String()
		if count, _ := wholeLines(body); count != rows || strings.Count(body, `{"result":`) != rows || !looksWhole(header, body) {
			t.Errorf("%d rows came as %q, with %v", rows, body, header)
		}
		for line := range strings.Lines(body) {
			var fields map[string]any
			if err := json.Unmarshal([]byte(line), &fields); err != nil || len(fields) != 1 {
				t.Errorf("a strict reader refuses %q", line)
			}
		}
		for end := range len(body) - len("\n") {
			if looksWhole(header, body[:end]) {
				t.Errorf("%q of %q looks whole", body[:end], body)
			}
		}
		if failed := streamOf(t, rows, status.Error(codes.Unavailable, "gone")); looksWhole(failed.Result().Header, failed.Body.String()) {
			t.Errorf("a failure after %d rows looks whole: %q", rows, failed.Body)
		}
	}
}

// Such a reader takes every line for a result, as SpiceDB's clients do.
func TestAReaderThatIgnoresTheMarkNoticesACutBetweenLines(t *testing.T) {
	knownbug.Expect(t, "cut-stream-looks-whole", "is whole JSON", func(t *testing.T) {
		first, _, _ := strings.Cut(streamOf(t, 2, nil).Body.String(), "\n")
		if _, whole := wholeLines(first); whole {
			t.Errorf("the first of two lines is whole JSON: %q", first)
		}
	})
}

func (p pausingReads) serve(t *testing.T, response http.ResponseWriter) {
	New(Config{
		Register:     func(r grpc.ServiceRegistrar) { v1.RegisterPermissionsServiceServer(r, p) },
		Authenticate: func(string) error { return nil },
		Open:         func(string, string) *budget.Grant { return nil }, MaxMessageBytes: 1 << 10,
	}).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/relationships/read", strings.NewReader("{}")))
}
