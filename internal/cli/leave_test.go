package cli

import (
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func TestLeaveWaitsUntilADeadNodesSlotsAreCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Nodes: 4, Cells: 2})
		heir, dead := c.Nodes[0], c.Nodes[2]
		ledger := testcluster.NewLedger(heir)
		ledger.Write(5)
		dead.Crash()
		endpoint, err := mesh.Listen(c.Network.Host("operator"), "", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer endpoint.Close()

		var out strings.Builder
		err = leave(t.Context(), &out, endpoint, []string{dead.Addr, heir.Addr}, controller.Departure{Nodes: []string{dead.Name}})
		if err != nil || !strings.HasSuffix(out.String(), "Left: "+dead.Name+"\n") {
			t.Fatalf("got %v after %q", err, out.String())
		}
		c.Nodes[1].Crash()
		c.Nodes[3].Crash()
		ledger.Verify(heir)
	})
}

func TestOnlyADeclaredScaleInMakesAPodLeave(t *testing.T) {
	const zero, two = `{"kind": "Scale", "spec": {}}`, `{"kind": "Scale", "spec": {"replicas": 2}}`
	file := config.Cluster{Nodes: []config.Node{{Name: "node-a-1"}, {Name: "node-a-3"}}}
	for _, c := range []struct {
		pod, reply string
		status     int
		leaves     bool
		err        string
	}{
		{pod: "node-a-1", reply: two, status: http.StatusOK},
		{pod: "node-a-2", reply: two, status: http.StatusOK, leaves: true},
		{pod: "node-a-3", reply: two, status: http.StatusOK, leaves: true},
		{pod: "node-a-1", reply: zero, status: http.StatusOK},
		{pod: "node-a-2", reply: zero, status: http.StatusOK, leaves: true},
		{pod: "node-a-2", reply: `{}`, status: http.StatusOK, err: "gave no scale"},
		{pod: "node-a-2", reply: `{"kind": "Status", "message": "it is gone"}`, status: http.StatusNotFound, err: "it is gone"},
		{pod: "node-a-x", err: "ends in a dash and a number"},
	} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/apis/apps/v1/namespaces/staging/statefulsets/node-a/scale" || r.Header.Get("Authorization") != "Bearer secret" {
				t.Errorf("the hook asked for %s with %v", r.URL, r.Header)
			}
			w.WriteHeader(c.status)
			_, _ = io.WriteString(w, c.reply)
		}))
		host, port, _ := net.SplitHostPort(server.Listener.Addr().String())
		t.Setenv("KUBERNETES_SERVICE_HOST", host)
		t.Setenv("KUBERNETES_SERVICE_PORT", port)
		dir, authority := t.TempDir(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
		for name, text := range map[string]string{"name": c.pod, "namespace": "staging", "token": "secret\n", "ca.crt": string(authority)} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		names, err := scaledIn(t.Context(), io.Discard, file, dir)
		if (len(names) == 1) != c.leaves || (err == nil) != (c.err == "") || (err != nil && !strings.Contains(err.Error(), c.err)) {
			t.Errorf("%+v gave %q and %v", c, names, err)
		}
		server.Close()
	}
}
