package api_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/emptypb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// methodNames lists every call that needs a key.
func methodNames() (names []string) {
	for _, service := range []grpc.ServiceDesc{
		v1.PermissionsService_ServiceDesc, v1.SchemaService_ServiceDesc, v1.WatchService_ServiceDesc,
		v1.ExperimentalService_ServiceDesc, grpc_reflection_v1.ServerReflection_ServiceDesc,
	} {
		for _, m := range service.Methods {
			names = append(names, "/"+service.ServiceName+"/"+m.MethodName)
		}
		for _, m := range service.Streams {
			names = append(names, "/"+service.ServiceName+"/"+m.StreamName)
		}
	}
	return append(names, loading.StageMethod, loading.StageRowsMethod, loading.JoinMethod, loading.KeepMethod, loading.CommitMethod)
}

// callEmpty sends an empty request to any method, and returns the code of the first response.
func callEmpty(t *testing.T, c *testcluster.Client, method string) codes.Code {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	stream := must.Get(c.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method))
	_, _ = stream.SendMsg(&emptypb.Empty{}), stream.CloseSend() // The receive reports any failure.
	return status.Code(stream.RecvMsg(&emptypb.Empty{}))
}

func TestEveryCallNeedsTheRightKey(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "keys")
	save := func(text string) {
		if err := os.WriteFile(keyFile, []byte(text), 0o600); err != nil {
			t.Error(err)
		}
	}
	save("web read-only reader\n")
	options := testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keyFile)) }}
	simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster, writer *testcluster.Client) {
		connect := func(key string) *testcluster.Client {
			return testcluster.Connect(t, cluster.Nodes[0].API, key, grpc.WithContextDialer(cluster.Nodes[0].Dial))
		}
		anonymous, guesser, reader := connect(""), connect("guess"), connect("reader")
		for _, method := range methodNames() {
			writes := slices.ContainsFunc([]string{"Write", "Delete", "Import", "egister"}, func(verb string) bool { return strings.Contains(method, verb) })
			if a, b := callEmpty(t, anonymous, method), callEmpty(t, guesser, method); a != codes.Unauthenticated || b != codes.PermissionDenied {
				t.Errorf("%s: %v without a key and %v with a wrong one", method, a, b)
			}
			if got := callEmpty(t, reader, method); (got == codes.PermissionDenied) != writes {
				t.Errorf("%s: %v with a read-only key", method, got)
			}
			if strings.Contains(method, "Count") && callEmpty(t, writer, method) != codes.Unimplemented {
				t.Errorf("%s is not UNIMPLEMENTED", method)
			}
		}
		if got := callEmpty(t, anonymous, "/grpc.health.v1.Health/Check"); got != codes.OK {
			t.Errorf("health gave %v without a key", got)
		}

		watch := must.Get(reader.Watch(t.Context(), &v1.WatchRequest{}))
		must.Get(watch.Header())
		save("")
		_, err := watch.Recv()
		wantError(t, err, codes.PermissionDenied, "", "invalid key")
	})
}

func TestVersionAndReflection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{}).Nodes[0].Client()
		var header, trailer metadata.MD
		ctx := metadata.AppendToOutgoingContext(t.Context(), "io.spicedb.requestversion", "1")
		_, err := c.ReadSchema(ctx, &v1.ReadSchemaRequest{}, grpc.Header(&header), grpc.Trailer(&trailer))
		wantError(t, err, codes.NotFound, "", "no schema")
		if got := metadata.Join(header, trailer).Get("io.spicedb.debug.version"); len(got) == 0 || !strings.HasSuffix(got[0], "+pemba") {
			t.Errorf("the version is %q", got)
		}

		stream := must.Get(grpc_reflection_v1.NewServerReflectionClient(c.Conn).ServerReflectionInfo(t.Context()))
		_ = stream.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}})
		services := must.Get(stream.Recv()).GetListServicesResponse()
		if got := services.String(); !strings.Contains(got, "authzed.api.v1.WatchService") || !strings.Contains(got, "grpc.health.v1.Health") {
			t.Errorf("reflection lists %s", got)
		}
		for _, service := range services.GetService() {
			_ = stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
				MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.Name},
			})
			if failure := must.Get(stream.Recv()).GetErrorResponse(); failure != nil {
				t.Errorf("%s has no descriptor: %v", service.Name, failure)
			}
		}
		if list := must.Get(healthpb.NewHealthClient(c.Conn).List(t.Context(), &healthpb.HealthListRequest{})); list.Statuses[""].GetStatus() != healthpb.HealthCheckResponse_SERVING {
			t.Errorf("health lists %v", list)
		}
	})
}

func TestIdleStreamsEnd(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		// Left to itself, gRPC may widen its window to take all that is sent, and the server then has no wait.
		node := cluster.Nodes[0]
		c := testcluster.Connect(t, node.API, testcluster.Key, grpc.WithContextDialer(node.Dial), grpc.WithStaticStreamWindowSize(1<<16))
		watching, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		watch := must.Get(c.Watch(watching, &v1.WatchRequest{}))
		must.Get(watch.Header())
		long := numbered("doc:"+strings.Repeat("x", 1000)+"%d#viewer@user:ana", 4000)
		for batch := range slices.Chunk(long, 500) {
			c.MustWrite(testcluster.Touch(batch...))
		}
		read := must.Get(c.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{
			Consistency: wire.Latest(), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"},
		}))
		load := must.Get(c.ImportBulkRelationships(t.Context()))
		_ = load.Send(&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{relationship(anaViews)}})
		time.Sleep(32 * time.Second)

		_, err := load.CloseAndRecv()
		wantError(t, err, codes.DeadlineExceeded, "", "idle")
		_, err = drain(read, nil)
		wantError(t, err, codes.DeadlineExceeded, "", "idle")
		_, err = drain(watch, nil)
		wantError(t, err, codes.ResourceExhausted, "", "resume")
		wantSame(t, everything(t, c), long)
	})
}

// A client with a wide window, as Python's comes to have, says nothing while it works through what it was sent.
func TestASteadyReaderIsNotIdle(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, writer *testcluster.Client) {
		const rows, pause = 3000, time.Second / 5
		must.Get(importAll(t, writer, numbered("doc:"+strings.Repeat("x", 1000)+"%d#viewer@user:ana", rows)...))
		node, request := cluster.Nodes[0], &v1.ReadRelationshipsRequest{Consistency: wire.Latest(), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() {
			c := testcluster.Connect(t, node.API, testcluster.Key, grpc.WithContextDialer(node.Dial), grpc.WithStaticStreamWindowSize(4<<20))
			stream := must.Get(c.ReadRelationships(t.Context(), request))
			for i := range rows {
				if _, err := stream.Recv(); err != nil {
					t.Errorf("row %d of gRPC: %v", i, err)
					return
				}
				if i < rows/5 {
					time.Sleep(pause)
				}
			}
		})
		for version := 1; version <= 2; version++ {
			readers.Go(func() {
				transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true,
					DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return node.Dial(ctx, node.API) }}
				transport.Protocols.SetHTTP1(version == 1)
				transport.Protocols.SetUnencryptedHTTP2(version == 2)
				post := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://node/v1/relationships/read", strings.NewReader(protojson.Format(request))))
				post.Header.Set("Authorization", "Bearer "+testcluster.Key)
				body := must.Get(transport.RoundTrip(post)).Body //nolint:bodyclose // It is closed below.
				defer body.Close()
				first := must.Get(io.ReadAll(io.LimitReader(body, 1<<20)))
				time.Sleep(2 * time.Minute) // As a program does that reads a megabyte at a time.
				rest, err := io.ReadAll(body)
				if got := strings.Count(string(first)+string(rest), `{"result"`); got != rows || err != nil {
					t.Errorf("HTTP/%d gave %d rows, %v", version, got, err)
				}
			})
		}
	})
}
