package api_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/api"
)

func TestHTTP(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		web := cluster.Network.Host("web")
		server, listener := &http.Server{Handler: cluster.Nodes[0].Node.API.HTTP()}, must.Get(web.Listen("web"))
		go func() { _ = server.Serve(listener) }()
		defer time.Sleep(time.Second) // net/http lingers on a connection whose body it did not finish.
		defer server.Close()
		transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return web.Dial(ctx, "web") }}
		defer transport.CloseIdleConnections()
		key := testcluster.Key
		send := func(method, path, body string) (int, io.ReadCloser) {
			req := must.Get(http.NewRequestWithContext(t.Context(), method, "http://node"+path, strings.NewReader(body)))
			if key != "" {
				req.Header.Set("Authorization", "Bearer "+key)
			}
			resp := must.Get(transport.RoundTrip(req)) //nolint:bodyclose // The caller does.
			if imported := strings.Contains(path, "import") && resp.StatusCode == http.StatusOK; imported == (resp.Header.Get(wire.WrittenAtTrailer) == "") {
				t.Errorf("%s gave the headers %v", path, resp.Header)
			}
			return resp.StatusCode, resp.Body
		}
		expect := func(path, body string, wantStatus int, part string, times int) {
			t.Helper()
			status, reply := send(http.MethodPost, path, body)
			defer reply.Close()
			if got := string(must.Get(io.ReadAll(reply))); status != wantStatus || strings.Count(got, part) != times {
				t.Errorf("%s gave %d %.300s; want %d with %q %d times", path, status, got, wantStatus, part, times)
			}
		}
		batch := func(texts ...string) string {
			for i, text := range texts {
				texts[i] = protojson.Format(relationship(text))
			}
			return `{"relationships": [` + strings.Join(texts, ",") + "]}\r\n"
		}
		const latest = `"consistency": {"fullyConsistent": true}`
		check := "{" + latest + `, "resource": {"objectType": "doc", "objectId": "plan"}, "permission": "view",
			"subject": {"object": {"object_type": "user", "object_id": "ana"}}}`

		expect("/v1/relationships/importbulk", batch(anaViews)+batch(numbered("doc:d%d#viewer@user:ana", 99)...), 200, `"100"`, 1)
		expect("/v1/experimental/relationships/bulkimport", batch("doc:old#viewer@user:ana"), 200, `"1"`, 1)
		expect("/v1/relationships/importbulk", batch("doc:lost#viewer@user:ana")+`{"relationships": [`, 400, "EOF", 1)
		expect("/v1/relationships/importbulk", batch(anaViews), 409, "ATTEMPT_TO_RECREATE_RELATIONSHIP", 1)
		expect("/v1/permissions/check", "\ufeff"+check, 200, "HAS_PERMISSION", 1)
		expect("/v1/permissions/check", check[1:], 400, "message", 1)
		expect("/v1/schema/write", `{"schema": "`+strings.Repeat(" ", 3*api.MaxMessageBytes)+`"}`, 400, "larger than the limit", 1)
		expect("/v1/relationships/read", "{"+latest+`, "relationshipFilter": {"resourceType": "doc"}}`, 200, "afterResultCursor", 101)
		expect("/v1/relationships/read", `{"relationshipFilter": {"resourceType": "page"}}`, 400, "UNKNOWN_DEFINITION", 1)
		expect("/v1/experimental/relationships/bulkexport", "{"+latest+`, "optionalLimit": 50}`, 200, "afterResultCursor", 3)
		expect("/v1/experimental/countrelationships", "{}", 501, "not implemented", 1)

		// No part of a request is ignored, at any depth or place in a stream.
		const docs = `"relationshipFilter": {"resourceType": "doc"`
		for _, bad := range []struct{ path, body, cause string }{
			{"/v1/relationships/delete", "{" + docs + `, "resourceId": "plan"}}`, "resourceId"},
			{"/v1/relationships/delete", "{" + docs + `}}, "optionalLimit": 1}`, "does not end"},
			{"/v1/relationships/delete", "{" + docs + `}} {"optionalLimit": 1}`, "does not end"},
			{"/v1/relationships/delete?optionalLimit=1", "{" + docs + "}}", "optionalLimit"},
			{"/v1/permissions/check", strings.Replace(check, "consistency", "consistancy", 1), "consistancy"},
			{"/v1/permissions/check", strings.Replace(check, "fullyConsistent", "fully", 1), "fully"},
			{"/v1/permissions/subjects", `{"wildcardOption": "EXCLUDE"}`, `\"EXCLUDE`},
			{"/v1/relationships/read", "{" + docs + `}, "limit": 1}`, "limit"},
			{"/v1/watch", `{"startCursor": {}}`, "startCursor"},
			{"/v1/permissions/subjects", `{"wildcardOption": 7}`, "wildcardOption"},
			{"/v1/relationships/write", "", "no body"},
			{"/v1/schema/write", " ", "no body"},
			{"/v1/relationships/importbulk", "", "no body"},
			{"/v1/relationships/importbulk", batch("doc:lost#viewer@user:ana") + `{"relationships": [{"caveat": {}}]}`, "caveat"},
			{"/v1/experimental/relationships/bulkimport", batch("doc:lost#viewer@user:ana") + `{"rows": []}`, "rows"},
		} {
			expect(bad.path, bad.body, 400, bad.cause, 1)
		}
		expect("/v1/permissions/check", `{"context": {"any": {"name": 1}},`+check[1:]+"\r\n", 200, "HAS_PERMISSION", 1)
		if left := len(everything(t, c)); left != 101 {
			t.Errorf("refused requests left %d relationships of 101", left)
		}

		// An event must arrive while the stream stays open.
		shared := c.MustWrite(testcluster.Touch(anaViews))
		_, events := send(http.MethodPost, "/v1/watch", fmt.Sprintf(`{"optionalStartCursor": {"token": %q}}`, shared.Token))
		revoked := c.MustWrite(testcluster.Delete(anaViews))
		if line := must.Get(bufio.NewReader(events).ReadString('\n')); !strings.Contains(line, revoked.Token) {
			t.Errorf("the watch gave %s", line)
		}
		events.Close()

		key = "guess"
		expect("/v1/permissions/check", check, 403, "invalid key", 1)
		key = ""
		expect("/v1/relationships/exportbulk", "{}", 401, "missing key", 1)
		status, reply := send(http.MethodGet, "/healthz", "")
		if reply.Close(); status != http.StatusOK {
			t.Errorf("health gave %d", status)
		}
	})
}
