package status_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func TestBadKeyLineShows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	save := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	save("web read-only hunter2\n")
	keys, err := auth.NewKeyring(testcluster.Key, path)
	if err != nil {
		t.Fatal(err)
	}
	configure := func(c *node.Config) {
		if strings.HasSuffix(c.Self.Name, "-2") {
			c.Keys = keys
		}
	}
	simulate(t, testcluster.Options{Nodes: 2, Configure: configure}, func(t *testing.T, cluster *testcluster.Cluster) {
		save("# Keys.\nweb readonly hunter2")
		time.Sleep(2 * time.Second)
		report(t, cluster.Nodes[0], cluster.Nodes[1].Name+": Some keys", "line 2: expected", "!hunter2")

		request, metrics := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testcluster.Key)
		if cluster.Nodes[1].Node.HTTP.ServeHTTP(metrics, request); !strings.Contains(metrics.Body.String(), "\npemba_key_file_errors 1\n") {
			t.Errorf("the metrics are %s", metrics.Body)
		}
	})
}

type expiringListener struct{ net.Listener }

func (expiringListener) Expires() time.Time { return time.Now().Add(24 * time.Hour) }

func TestACertificateThatEndsSoonIsNamedAndFailsNothing(t *testing.T) {
	configure := func(c *node.Config) {
		if strings.HasSuffix(c.Self.Name, "-2") {
			c.Listener = expiringListener{c.Listener}
		}
	}
	simulate(t, testcluster.Options{Nodes: 2, Configure: configure}, func(t *testing.T, cluster *testcluster.Cluster) {
		if r := report(t, cluster.Nodes[0], cluster.Nodes[1].Name+": The clients certificate ends", "!Nothing is wrong"); len(r.Problems) > 0 {
			t.Errorf("the problems are %q", r.Problems)
		}
	})
}
