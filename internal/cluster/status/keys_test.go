package status_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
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
	save("web read-only hunter2")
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

func TestStatusSaysWhenEachSecretOfARotationWasLastUsed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(path, []byte("web check hunter1\nweb check hunter2\nweb check hunter3\njob check hunter4\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	var rings []*auth.Keyring
	configure := func(c *node.Config) {
		c.Keys = must.Get(auth.NewKeyring(testcluster.Key, path))
		rings = append(rings, c.Keys)
	}
	simulate(t, testcluster.Options{Nodes: 2, Configure: configure}, func(t *testing.T, cluster *testcluster.Cluster) {
		must.Get(rings[1].Authorize("Bearer hunter1", ""))
		must.Get(rings[1].Authorize("Bearer hunter2", ""))
		time.Sleep(time.Minute + time.Second)
		must.Get(rings[0].Authorize("Bearer hunter2", ""))
		var text strings.Builder
		if err := cluster.Nodes[0].Node.Status.Report(t.Context()).Print(&text); err != nil {
			t.Fatal(err)
		}
		want := regexp.MustCompile(`Key web: the secret on line 1 was last used 1m0s ago, and is on 2 of 2 nodes.
Key web: the secret on line 2 was last used 0s ago, and is on 2 of 2 nodes.
Key web: the secret on line 3 has not been used in 1m\d+s, and is on 2 of 2 nodes.

`)
		if !want.MatchString(text.String()) {
			t.Errorf("the status is:\n%s", text.String())
		}
	})
}
