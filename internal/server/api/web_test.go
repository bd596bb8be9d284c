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

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// web calls a node's port with JSON.
type web struct {
	t         *testing.T
	transport *http.Transport
}

func webOf(t *testing.T, node *testcluster.Process, http2 bool) web {
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return node.Dial(ctx, "") },
		Protocols:   new(http.Protocols),
	}
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetUnencryptedHTTP2(http2)
	t.Cleanup(transport.CloseIdleConnections)
	return web{t, transport}
}

// post returns a response's status and body, which is closed when the test ends.
func (w web) post(path string, body io.Reader, headers ...string) (int, *bufio.Reader) {
	req := must.Get(http.NewRequestWithContext(w.t.Context(), http.MethodPost, "http://node"+path, body))
	req.Header.Set("Authorization", "Bearer "+testcluster.Key)
	if limited, ok := body.(*io.LimitedReader); ok {
		req.ContentLength = limited.N
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp := must.Get(w.transport.RoundTrip(req)) //nolint:bodyclose // The cleanup does.
	w.t.Cleanup(func() { _ = resp.Body.Close() })
	return resp.StatusCode, bufio.NewReader(resp.Body)
}

func (w web) watch(after *v1.ZedToken) *bufio.Reader {
	_, events := w.post("/v1/watch", strings.NewReader(fmt.Sprintf(`{"optionalStartCursor": {"token": %q}}`, after.Token)))
	return events
}

func TestABodyIsNotTakenForAForm(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(anaViews))
		revocation := protojson.Format(&v1.WriteRelationshipsRequest{Updates: must.Get(wire.Updates(testcluster.Delete(anaViews)))})
		status, _ := webOf(t, cluster.Nodes[0], false).post("/v1/relationships/write", strings.NewReader(revocation),
			"Content-Type", "application/x-www-form-urlencoded", "X-HTTP-Method-Override", "POST")
		if allowed := c.MustAllow(wire.Latest(), anaMayView); status != http.StatusOK || allowed {
			t.Errorf("the revocation got %d, and the check then gave %v", status, allowed)
		}
	})
}

// fill takes all the room that the test's key has for a kind, but for a little.
func fill(t *testing.T, node *testcluster.Process, kind budget.Kind, leftBytes int) {
	client, _ := node.Node.API.Identify("Bearer " + testcluster.Key)
	grant := node.Node.Budget.Open(client, kind)
	t.Cleanup(grant.Close)
	for grant.Spare(1<<10) == nil {
		continue
	}
	grant.Return(leftBytes)
}

func TestAJSONImportsMessageStopsAtTheLimit(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		const empty = `{"relationships": []}`
		for over, want := range []int{http.StatusOK, http.StatusBadRequest} {
			message := "{" + strings.Repeat(" ", 16<<20-len(empty)+over) + empty[1:]
			if status, _ := webOf(t, cluster.Nodes[0], false).post("/v1/relationships/importbulk", strings.NewReader(message)); status != want {
				t.Errorf("a message of %d bytes got %d", len(message), status)
			}
		}
	})
}

func TestJSONOverHTTP2IsChargedToItsOwnKind(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		fill(t, cluster.Nodes[0], budget.Reads, 0)
		check := protojson.Format(checkRequest(wire.Latest(), anaMayView))
		if status, _ := webOf(t, cluster.Nodes[0], true).post("/v1/permissions/check", strings.NewReader(check)); status != http.StatusOK {
			t.Errorf("beside many reads, a check got %d", status)
		}
	})
}

func TestABodyThatFindsNoRoomIsNotCalledInvalid(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		const bodyBytes = 200 << 10
		body, sender := io.Pipe()
		defer body.Close()
		go func() {
			_, _ = io.WriteString(sender, "{  ")
			time.Sleep(time.Second) // The call has been admitted by now.
			fill(t, cluster.Nodes[0], budget.Reads, 1<<10)
			_, _ = io.WriteString(sender, strings.Repeat(" ", bodyBytes-4)+"}") // A refusal may cut it short.
			_ = sender.Close()
		}()
		if status, _ := webOf(t, cluster.Nodes[0], true).post("/v1/schema/read", io.LimitReader(body, bodyBytes)); status != http.StatusServiceUnavailable {
			t.Errorf("got %d", status)
		}
	})
}

func TestANodeThatIsStoppingKeepsNoConnection(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		web := webOf(t, cluster.Nodes[0], false)
		for _, stopping := range []bool{false, true} {
			if stopping {
				cluster.Nodes[0].Node.API.Drain()
			}
			req := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://node/healthz", nil))
			resp := must.Get(web.transport.RoundTrip(req)) //nolint:bodyclose // The next line does.
			if _ = resp.Body.Close(); resp.Close != stopping {
				t.Errorf("when stopping is %v, closing is %v", stopping, resp.Close)
			}
		}
	})
}
