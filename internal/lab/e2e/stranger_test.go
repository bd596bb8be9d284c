package e2e

import (
	"crypto/tls"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/credentials"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// TestStrangersGetOnlyHealth tries every port of a cluster without its credentials.
func TestStrangersGetOnlyHealth(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	running, manifest := startLocal(t, dir, "--regions", "1", "--nodes", "1", "--base-port", strconv.Itoa(freePorts(t)))
	file, err := config.Load(filepath.Join(dir, "cluster.yaml"))
	must(t, err)
	api := file.Nodes[0].API

	t.Run("gRPC", func(t *testing.T) {
		for key, want := range map[string]codes.Code{"": codes.Unauthenticated, "guess": codes.PermissionDenied} {
			stranger := testcluster.Connect(t, api, key)
			running.awaitServing(stranger)
			for _, method := range everyMethod() {
				stream, err := stranger.Conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, method)
				must(t, err)
				_ = stream.SendMsg(&emptypb.Empty{}) // A refusal shows in the reply.
				if err := stream.RecvMsg(&emptypb.Empty{}); status.Code(err) != want {
					t.Errorf("%s with the key %q gave %v, want %v", method, key, err, want)
				}
			}
		}
	})

	t.Run("HTTP", func(t *testing.T) {
		testcluster.Connect(t, api, testcluster.Key).MustWriteSchema(smallSchema)
		for _, request := range []string{
			"GET /", "GET /page/status.js", "GET /status.json", "GET /metrics",
			"GET /debug/pprof/", "GET /debug/pprof/heap", "POST /v1/schema/read",
		} {
			if code, _ := fetch(t, api, request, testcluster.Key); code != http.StatusOK {
				t.Errorf("%s with the key gave %d", request, code)
			}
		}
		for _, request := range []string{
			"GET /", "GET /page/status.js", "GET /status.json", "GET /metrics", "POST /explain", "GET /unknown",
			"GET /debug/pprof/", "GET /debug/pprof/heap", "GET /debug/pprof/profile", "GET /debug/pprof/trace",
			"POST /v1/schema/read", "POST /v1/schema/write", "POST /v1/relationships/write", "POST /v1/watch",
		} {
			for _, key := range []string{"", "guess"} {
				if code, body := fetch(t, api, request, key); code != http.StatusUnauthorized && code != http.StatusForbidden {
					t.Errorf("%s with the key %q gave %d: %s", request, key, code, body)
				}
			}
		}
		if code, _ := fetch(t, api, "GET /healthz", ""); code != http.StatusOK {
			t.Errorf("health gave %d", code)
		}
		if code, body := fetch(t, api, "GET /debug/pprof/cmdline", testcluster.Key); code != http.StatusNotFound {
			t.Errorf("the command line, which may hold a key, is served: %s", body)
		}
	})

	t.Run("between processes", func(t *testing.T) {
		own, err := credentials.Load(file.Credentials)
		must(t, err)
		otherDir := t.TempDir()
		_, err = credentials.Issue(otherDir)
		must(t, err)
		other, err := credentials.Load(otherDir)
		must(t, err)
		for name, identity := range map[string]mesh.Credentials{
			"member": own, "no certificate": presenting{own, nil}, "another cluster": presenting{own, other.TLS().Certificates},
		} {
			endpoint, err := mesh.Listen(mesh.TCP{}, "", identity)
			must(t, err)
			_, nodeErr := controller.FetchStatus(t.Context(), endpoint, file.Nodes[0].Address)
			_, voterErr := voter.FetchStatus(t.Context(), endpoint, file.Voters[0].Address)
			if admitted := name == "member"; (nodeErr == nil) != admitted || (voterErr == nil) != admitted {
				t.Errorf("%s: the node gave %v, and the voter %v", name, nodeErr, voterErr)
			}
			endpoint.Close()
		}
	})

	t.Run("the proxy", func(t *testing.T) {
		if err := (netem.Control{Addr: manifest.Netem}).Heal(t.Context()); err == nil {
			t.Error("the network's conditions can be changed without the key")
		}
	})
}

// presenting speaks as a member does, but with other certificates, so that only the server's check can stop it.
type presenting struct {
	member       mesh.Credentials
	certificates []tls.Certificate
}

func (p presenting) TLS() *tls.Config {
	config := p.member.TLS().Clone()
	config.Certificates = p.certificates
	return config
}

func everyMethod() []string {
	var methods []string
	for _, service := range []*grpc.ServiceDesc{
		&v1.PermissionsService_ServiceDesc, &v1.SchemaService_ServiceDesc, &v1.WatchService_ServiceDesc,
		&v1.ExperimentalService_ServiceDesc, &reflection.ServerReflection_ServiceDesc,
	} {
		for _, m := range service.Methods {
			methods = append(methods, "/"+service.ServiceName+"/"+m.MethodName)
		}
		for _, s := range service.Streams {
			methods = append(methods, "/"+service.ServiceName+"/"+s.StreamName)
		}
	}
	return methods
}

// fetch makes a request such as "GET /metrics", and returns the status and the body.
func fetch(t *testing.T, address, request, key string) (int, string) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+path, nil)
	must(t, err)
	r.Close = true
	if key != "" {
		r.Header.Set("Authorization", "Bearer "+key)
	}
	response, err := http.DefaultClient.Do(r)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(body)
}
