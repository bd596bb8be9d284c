package proxy_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

const schema = `
definition user {}
caveat weekday(day int) { day < 5 }
definition folder { relation viewer: user }
definition doc {
	relation viewer: user | user with weekday
	permission view = viewer
}`

const (
	docs = 40
	// Each key's secret is its name.
	keyFile = "router route router\nfolders check:folder folders\nwriter write writer\n"
)

// world is a cluster in which ana may view the even documents, and a proxy that was told of its first node.
type world struct {
	*testing.T
	*testcluster.Cluster
	proxy *testcluster.Proxy
	// client calls through the proxy.
	client  *testcluster.Client
	keyPath string
}

func simulate(t *testing.T, o testcluster.Options, routingKey string, test func(*world)) {
	w := &world{T: t, keyPath: filepath.Join(t.TempDir(), "keys")}
	w.saveKeys(keyFile)
	o.Configure = func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, w.keyPath)) }
	testcluster.Simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster) {
		w.T, w.Cluster, w.proxy = t, cluster, cluster.StartProxy("proxy", cluster.Nodes[0], routingKey)
		w.client = w.proxy.Client(testcluster.Key)
		w.client.MustWriteSchema(schema)
		relationships := []string{"doc:rota#viewer@user:ana[weekday]"}
		for i := 0; i < docs; i += 2 {
			relationships = append(relationships, fmt.Sprintf("doc:%d#viewer@user:ana", i))
		}
		w.client.MustWrite(testcluster.Touch(relationships...))
		time.Sleep(2 * time.Second)
		test(w)
	})
}

func (w *world) saveKeys(text string) {
	if err := os.WriteFile(w.keyPath, []byte(text), 0o600); err != nil {
		w.Error(err)
	}
}

func view(doc any) *v1.CheckPermissionRequest {
	return &v1.CheckPermissionRequest{
		Resource: wire.Object(tuple.Object{Type: "doc", ID: fmt.Sprint(doc)}), Permission: "view",
		Subject: wire.Subject(tuple.Subject{Object: tuple.Object{Type: "user", ID: "ana"}}),
	}
}

// check fails the test on an error or a wrong answer, and returns how long the check took.
func (w *world) check(doc int) time.Duration {
	began := time.Now()
	reply, err := w.client.CheckPermission(w.Context(), view(doc))
	if err != nil || (reply.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION) != (doc%2 == 0) {
		w.Errorf("doc %d: %v, %v", doc, reply, err)
	}
	return time.Since(began)
}

type dialer func(context.Context, string) (net.Conn, error)

// fetch makes an HTTP request, which is a POST if it has a body.
func (w *world) fetch(dial dialer, path, key, body string) (status int, text string) {
	transport := &http.Transport{DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) }}
	defer transport.CloseIdleConnections()
	request := must.Get(http.NewRequestWithContext(w.Context(), http.MethodGet, "http://pemba"+path, strings.NewReader(body)))
	if body != "" {
		request.Method = http.MethodPost
	}
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	reply, err := transport.RoundTrip(request)
	if err != nil {
		w.Fatal(err)
	}
	defer reply.Body.Close()
	return reply.StatusCode, string(must.Get(io.ReadAll(reply.Body)))
}

func (w *world) metric(name string) float64 {
	_, text := w.fetch(w.proxy.Dial, "/metrics", "", "")
	found := regexp.MustCompile(`(?m)^pemba_proxy_` + name + ` (.*)$`).FindStringSubmatch(text)
	if found == nil {
		w.Fatalf("there is no metric %s", name)
	}
	return must.Get(strconv.ParseFloat(found[1], 64))
}
