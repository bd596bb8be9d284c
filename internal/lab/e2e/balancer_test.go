package e2e

import (
	"context"
	"crypto/tls"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// securedRegion is a voter and two nodes, with TLS for clients.
type securedRegion struct {
	dir   string
	trust *tls.Config
	// spare is a free port, and probes the voter's.
	spare, probes string
	apis          [2]string
	nodes         [2]*program
}

func startSecuredRegion(t *testing.T) *securedRegion {
	base, dir := freePorts(t), t.TempDir()
	r := &securedRegion{dir: dir, trust: writeCertificate(t, dir), spare: loopback(base + 1), probes: loopback(base + 2)}
	if output, code := start(t, "credentials", filepath.Join(dir, "credentials")).wait(); code != 0 {
		t.Fatal(output)
	}
	file := config.Cluster{
		Data: "data", Credentials: "credentials", Memory: 64 << 20,
		Clients: config.Clients{Key: testcluster.Key, TLSCert: "api.crt", TLSKey: "api.key"},
		Voters:  []config.Voter{{Name: "log", Region: "east", Address: loopback(base)}},
	}
	for i, name := range []string{"one", "two"} {
		r.apis[i] = loopback(base + 20 + i)
		file.Nodes = append(file.Nodes, config.Node{Name: name, Region: "east", Address: loopback(base + 10 + i), API: r.apis[i]})
	}
	path := filepath.Join(dir, "cluster.yaml")
	must(t, file.Save(path))
	start(t, "voter", "--config", path, "--name", "log", "--probes", r.probes)
	for i, node := range file.Nodes {
		r.nodes[i] = start(t, "node", "--config", path, "--name", node.Name)
	}
	for i, node := range r.nodes {
		node.awaitServing(r.connect(t, r.apis[i]))
	}
	r.connect(t, r.apis[0]).MustWriteSchema(smallSchema)
	return r
}

func (r *securedRegion) connect(t *testing.T, address string) *testcluster.Client {
	return testcluster.Connect(t, address, testcluster.Key, grpc.WithTransportCredentials(credentials.NewTLS(r.trust)))
}

// get returns the status of a request on a new connection that offers the given protocols, or zero, and the version that it spoke.
func (r *securedRegion) get(t *testing.T, url string, http1, http2 bool) (status, version int) {
	transport := &http.Transport{TLSClientConfig: r.trust.Clone(), Protocols: new(http.Protocols), DisableKeepAlives: true}
	transport.Protocols.SetHTTP1(http1)
	transport.Protocols.SetHTTP2(http2)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, 0
	}
	defer response.Body.Close()
	return response.StatusCode, response.ProtoMajor
}

func TestProbesSeeANodeStop(t *testing.T) {
	t.Parallel()
	r := startSecuredRegion(t)
	node, url := r.nodes[0], "https://"+r.apis[0]
	for _, c := range []struct {
		url          string
		http1, http2 bool
		version      int
	}{
		{url + "/healthz", true, true, 2}, {url + "/healthz", false, true, 2}, {url + "/healthz", true, false, 1}, {url + "/livez", true, true, 2},
		{"http://" + r.probes + "/healthz", true, false, 1}, {"http://" + r.probes + "/livez", true, false, 1},
	} {
		if status, version := r.get(t, c.url, c.http1, c.http2); status != http.StatusOK || version != c.version {
			t.Errorf("%+v: status %d over HTTP/%d", c, status, version)
		}
	}

	node.signal(syscall.SIGINT)
	node = startCommand(t, append(node.cmd.Args, "--stop-notice", "1h"))
	node.awaitServing(r.connect(t, r.apis[0]))
	must(t, node.cmd.Process.Signal(syscall.SIGTERM))
	node.await("its health failed", func() bool {
		status, _ := r.get(t, url+"/healthz", true, true)
		return status == http.StatusServiceUnavailable
	})
	if status, _ := r.get(t, url+"/livez", true, true); status != http.StatusOK || r.connect(t, r.apis[0]).MustAllow(wire.Latest(), viewer(1, 1)) {
		t.Errorf("a node that has given notice should still answer, but liveness gave %d", status)
	}
}

func findHAProxy(t *testing.T) string {
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip("haproxy is not on the PATH")
	}
	return haproxy
}

// TestRollingRestartBehindHAProxy runs deploy/haproxy.cfg, with clients that never retry.
func TestRollingRestartBehindHAProxy(t *testing.T) {
	haproxy := findHAProxy(t)
	t.Parallel()
	t.Run("as shipped", func(t *testing.T) { restartBehind(t, haproxy, "retries 3") })
	// Then only a node's notice keeps new connections away from it.
	t.Run("if it never tries another node", func(t *testing.T) { restartBehind(t, haproxy, "retries 0") })
}

// balance runs deploy/haproxy.cfg on the spare port.
func (r *securedRegion) balance(t *testing.T, haproxy, retries string) *program {
	shipped, err := os.ReadFile("../../../deploy/haproxy.cfg")
	must(t, err)
	path := filepath.Join(r.dir, "haproxy.cfg")
	local := strings.NewReplacer(
		"bind :50051", "bind "+r.spare, "10.1.0.11:50051", r.apis[0], "10.1.0.12:50051", r.apis[1], "/etc/pemba", r.dir,
		"maxconn 20000", "maxconn 200", "retries 3", retries)
	must(t, os.WriteFile(path, []byte(local.Replace(string(shipped))), 0o600))
	return startCommand(t, []string{haproxy, "-db", "-f", path})
}

// A connection that is left alone lasts longer than the test waits.
func TestClientsLeaveAFrozenNodeBehindHAProxy(t *testing.T) {
	haproxy := findHAProxy(t)
	t.Parallel()
	r := startSecuredRegion(t)
	proxy := r.balance(t, haproxy, "retries 3")
	answers := func(c *testcluster.Client) bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.ReadSchema(ctx, &v1.ReadSchemaRequest{})
		return err == nil
	}
	var clients []*testcluster.Client
	for range 4 { // Each node gets some.
		clients = append(clients, r.connect(t, r.spare))
		proxy.awaitServing(clients[len(clients)-1])
	}
	direct, frozen := r.connect(t, r.apis[0]), r.nodes[0].cmd.Process
	must(t, frozen.Signal(syscall.SIGSTOP))
	defer func() { must(t, frozen.Signal(syscall.SIGCONT)) }()
	proxy.await("the node had frozen", func() bool { return !answers(direct) })
	for _, c := range clients {
		proxy.await("a client had moved to the other node", func() bool { return answers(c) })
	}
}

func restartBehind(t *testing.T, haproxy, retries string) {
	t.Parallel()
	r := startSecuredRegion(t)
	proxy := r.balance(t, haproxy, retries)
	token := r.connect(t, r.apis[0]).MustWrite(testcluster.Touch(viewer(1, 1)))

	ctx, stop := context.WithCancel(t.Context())
	var checkers sync.WaitGroup
	defer checkers.Wait()
	defer stop()
	var answered atomic.Int64
	for range 8 {
		c := r.connect(t, r.spare)
		proxy.awaitServing(c)
		request := &v1.CheckPermissionRequest{
			Consistency: wire.AtLeast(token), Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: "d1"}, Permission: "viewer",
			Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: "u1"}},
		}
		checkers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if reply, err := c.CheckPermission(t.Context(), request); reply.GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
					t.Errorf("a check gave %v, %v", reply, err)
					return
				}
				answered.Add(1)
			}
		})
	}
	for i, node := range r.nodes {
		before := answered.Load()
		if output, code := node.signal(syscall.SIGTERM); code != 0 {
			t.Fatal(output)
		}
		startCommand(t, node.cmd.Args).awaitServing(r.connect(t, r.apis[i]))
		if answered.Load() == before {
			t.Errorf("no check was answered while node %d restarted", i)
		}
	}
	t.Logf("%d checks were answered", answered.Load())
}
