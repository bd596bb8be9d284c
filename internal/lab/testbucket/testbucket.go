// Package testbucket runs SeaweedFS on loopback, as a real server of S3's API, behind a proxy that can make faults.
package testbucket

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"

	"quillhouse.example/pemba/internal/lab/must"
)

// URL is the server's one bucket.
const URL = "s3://test"

const accessKey, secretKey = "access", "secret"

// Server is a running SeaweedFS. It stops when its test ends.
type Server struct {
	address *url.URL

	mu   sync.Mutex // guards held
	held []func() (status int)
}

// Release delivers the requests that have been held, and reports whether the server has refused them all.
func (s *Server) Release() (refused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	refused = true
	for _, deliver := range s.held {
		refused = deliver() >= http.StatusBadRequest && refused
	}
	s.held = nil
	return refused
}

// Start returns once the server takes writes. It skips the test if the program is missing.
func Start(t testing.TB) *Server {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("SeaweedFS's weed is not on the PATH")
	}
	dir := t.TempDir()
	identity := map[string]any{"name": "test", "actions": []string{"Admin"}, "credentials": []any{map[string]string{"accessKey": accessKey, "secretKey": secretKey}}}
	must.Do(os.WriteFile(filepath.Join(dir, "s3.json"), must.Get(json.Marshal(map[string]any{"identities": []any{identity}})), 0o600))
	args := strings.Fields("server -dir . -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB 256 -volume.max 64 " +
		"-volume.minFreeSpace 0 -master.peers none -s3 -s3.config s3.json -s3.port.iceberg 0")
	s := new(Server)
	var ports []string
	for _, flag := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port") {
		s.address = &url.URL{Scheme: "http", Host: reserve(t)}
		ports, args = append(ports, s.address.Port()), append(args, "-"+flag, s.address.Port())
	}
	log := must.Get(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	cmd := exec.Command("weed", args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.Env = dir, log, log, []string{"HOME=" + dir, "TMPDIR=" + dir}
	must.Do(cmd.Start())
	ended := make(chan struct{})
	go func() {
		_ = cmd.Wait()
		close(ended)
	}()
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		<-ended
		for _, port := range ports { // No flag moves these.
			for _, socket := range must.Get(filepath.Glob("/tmp/seaweedfs-*-" + port + ".sock")) {
				_ = os.Remove(socket)
			}
		}
	})
	for !s.takesWrites() {
		select {
		case <-ended:
			t.Fatalf("SeaweedFS has ended:\n%s", must.Get(os.ReadFile(log.Name())))
		case <-time.After(100 * time.Millisecond):
		}
	}
	return s
}

// reserve returns an address that SeaweedFS can listen on, which it does only after some seconds.
// An open connection stays on the port, so the kernel gives it to no other process that asks for any free one.
func reserve(t testing.TB) string {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialed, accepted := must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return listener.Addr().String()
}

func (s *Server) takesWrites() bool {
	s.put("/test", "")                                                     // It fails once the bucket exists.
	return s.put("/test/ready", "first") && s.put("/test/ready", "second") // A new server keeps its second write waiting for 15 s.
}

func (s *Server) put(path, body string) (ok bool) {
	request, hash := must.Get(http.NewRequest(http.MethodPut, s.address.String()+path, strings.NewReader(body))), sha256.Sum256([]byte(body))
	must.Do(sigv4.New(func(o *v4.SignerOptions) { o.AddPayloadHashHeader = true }).SignRequest(&sigv4.SignRequestInput{
		Request: request, PayloadHash: hash[:], Service: "s3", Region: "us-east-1",
		Credentials: credentials.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey},
	}))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// Fault is what becomes of a request.
type Fault int

// A request that is Throttled, Denied or Misrouted does not reach the server. One with a LostReply or a CutReply does.
// One that is Held is denied, but reaches the server at the next Release.
const (
	None Fault = iota
	Throttled
	Denied
	Misrouted
	Held
	LostReply
	CutReply
)

// InTurn gives every other request a fault that passes.
func InTurn() func(*http.Request) Fault {
	var requests atomic.Int64
	faults := []Fault{None, Throttled, None, LostReply, None, CutReply, None}
	return func(*http.Request) Fault { return faults[int(requests.Add(1))%len(faults)] }
}

// Through returns the environment of a client whose requests meet the faults that a function chooses. Nil means none.
func (s *Server) Through(t testing.TB, choose func(*http.Request) Fault) (getenv func(string) string) {
	relay := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(s.address)
		r.Out.Host = r.In.Host // It is signed.
	}}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fault := None
		if choose != nil {
			fault = choose(r)
		}
		switch reply := httptest.NewRecorder(); fault {
		case Throttled:
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		case Misrouted:
			http.NotFound(w, r)
		case Held:
			late := r.Clone(context.Background())
			late.Body = io.NopCloser(bytes.NewReader(must.Get(io.ReadAll(r.Body))))
			s.mu.Lock()
			s.held = append(s.held, func() int {
				relay.ServeHTTP(reply, late)
				return reply.Code
			})
			s.mu.Unlock()
			fallthrough
		case Denied:
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		case LostReply, CutReply:
			relay.ServeHTTP(reply, r)
			if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
				if size := reply.Body.Len(); fault == CutReply && size > 0 {
					fmt.Fprintf(conn, "HTTP/1.1 %d Cut\r\nContent-Length: %d\r\n\r\n%s", reply.Code, size, reply.Body.Next(size/2))
				}
				conn.Close()
			}
		default:
			relay.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	env := map[string]string{"AWS_ENDPOINT_URL": proxy.URL, "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey}
	return func(name string) string { return env[name] }
}
