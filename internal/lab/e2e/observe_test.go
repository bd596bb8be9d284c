package e2e

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestACallCanBeFollowedInTracesAndLogs(t *testing.T) {
	t.Parallel()
	const traceID, sampled = "0af7651916cd43dd8448eb211c80319c", "01"
	parent := func(span, flags string) string { return "00-" + traceID + "-" + strings.Repeat(span, 16) + "-" + flags }
	var mu sync.Mutex
	var spans []string
	sink := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var export collector.ExportTraceServiceRequest
		if body, err := io.ReadAll(r.Body); err != nil || proto.Unmarshal(body, &export) != nil {
			t.Errorf("a malformed export: %v", err)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		for _, span := range export.ResourceSpans[0].ScopeSpans[0].Spans {
			if hex.EncodeToString(span.TraceId) != traceID || strings.Contains(span.Name, "Check") != strings.Contains(span.String(), "doc#viewer") {
				t.Errorf("got the span %v", span)
			}
			spans = append(spans, hex.EncodeToString(span.ParentSpanId)[:1]+" "+span.Name)
		}
	}))
	defer sink.Close()
	address := loopback(freePorts(t))
	node := startCommand(t, []string{
		"env", "OTEL_EXPORTER_OTLP_ENDPOINT=" + sink.URL, "OTEL_BSP_SCHEDULE_DELAY=10", self(t), "serve", "--data", t.TempDir(), "--listen", address,
		"--key", testcluster.Key, "--log-format", "json", "--log-level", "warn", "--slow-check", "1ns",
	})
	c := testcluster.Connect(t, address, testcluster.Key)
	node.awaitServing(c)
	_, err := c.WriteSchema(metadata.AppendToOutgoingContext(t.Context(), "traceparent", parent("1", sampled)), &v1.WriteSchemaRequest{Schema: smallSchema})
	must(t, err)
	c.MustAllow(wire.Latest(), viewer(0, 0))

	request := &v1.CheckPermissionRequest{
		Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: "d1"}, Permission: "viewer",
		Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: "u1"}},
	}
	for id, traceparent := range map[string]string{"sampled": parent("2", sampled), "unsampled": parent("3", "00")} {
		var header metadata.MD
		_, err := c.CheckPermission(metadata.AppendToOutgoingContext(t.Context(), "traceparent", traceparent, "x-request-id", id), request, grpc.Header(&header))
		if must(t, err); !slices.Equal(header["x-request-id"], []string{id}) {
			t.Errorf("the response's headers are %v", header)
		}
	}
	body, err := json.Marshal(request)
	must(t, err)
	post, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/v1/permissions/check", strings.NewReader(string(body)))
	must(t, err)
	post.Header, post.Close = http.Header{"Authorization": {"Bearer " + testcluster.Key}, "Traceparent": {parent("4", sampled)}, "X-Request-Id": {"web"}}, true
	response, err := http.DefaultClient.Do(post)
	must(t, err)
	must(t, response.Body.Close())

	const check = " authzed.api.v1.PermissionsService/CheckPermission"
	want := []string{"1 authzed.api.v1.SchemaService/WriteSchema", "2" + check, "4" + check}
	node.await("the spans arrived", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(spans) >= len(want)
	})
	output, _ := node.signal(syscall.SIGINT)
	if !slices.Equal(spans, want) {
		t.Errorf("got the spans %q", spans)
	}
	logged := map[any]any{}
	for line := range strings.Lines(output) {
		var fields map[string]any
		if err := json.Unmarshal([]byte(line), &fields); err != nil || fields["level"] == "INFO" {
			t.Errorf("logged %s", line)
		} else if fields["check"] == viewer(1, 1) && fields["answer"] == "denied" {
			logged[fields["request_id"]] = fields["trace_id"]
		}
	}
	if !strings.Contains(output, `"method":"WriteSchema","code":"OK"`) {
		t.Errorf("no slow call is in the log:\n%s", output)
	}
	if len(logged) != 3 || logged["sampled"] != traceID || logged["web"] != traceID || logged["unsampled"] != nil {
		t.Errorf("the slow checks in the log are %v", logged)
	}
}
