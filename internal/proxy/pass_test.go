package proxy_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestChecksEndAsTheyDoAtANode(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		old := w.client.MustWrite(testcluster.Touch("doc:new#viewer@user:ana"))
		edits := map[string]func(*v1.CheckPermissionRequest){
			"allowed":     func(*v1.CheckPermissionRequest) {},
			"denied":      func(r *v1.CheckPermissionRequest) { r.Resource.ObjectId = "1" },
			"conditional": func(r *v1.CheckPermissionRequest) { r.Resource.ObjectId = "rota" },
			"context": func(r *v1.CheckPermissionRequest) {
				r.Resource.ObjectId, r.Context = "rota", must.Get(structpb.NewStruct(map[string]any{"day": 1}))
			},
			"mistyped context": func(r *v1.CheckPermissionRequest) {
				r.Resource.ObjectId, r.Context = "rota", must.Get(structpb.NewStruct(map[string]any{"day": "x"}))
			},
			"large context": func(r *v1.CheckPermissionRequest) {
				r.Context = must.Get(structpb.NewStruct(map[string]any{"day": strings.Repeat("x", 5000)}))
			},
			"token":              func(r *v1.CheckPermissionRequest) { r.Consistency = wire.AtLeast(old) },
			"exact":              func(r *v1.CheckPermissionRequest) { r.Consistency = wire.Exactly(old) },
			"latest":             func(r *v1.CheckPermissionRequest) { r.Consistency = wire.Latest() },
			"garbled token":      func(r *v1.CheckPermissionRequest) { r.Consistency = wire.AtLeast(&v1.ZedToken{Token: "garbled"}) },
			"empty token":        func(r *v1.CheckPermissionRequest) { r.Consistency = wire.AtLeast(&v1.ZedToken{}) },
			"unknown permission": func(r *v1.CheckPermissionRequest) { r.Permission = "unknown" },
			"unknown type":       func(r *v1.CheckPermissionRequest) { r.Resource.ObjectType = "unknown" },
			"wildcard":           func(r *v1.CheckPermissionRequest) { r.Subject.Object.ObjectId = "*" },
			"bad id":             func(r *v1.CheckPermissionRequest) { r.Resource.ObjectId = "not an id" },
			"huge id":            func(r *v1.CheckPermissionRequest) { r.Resource.ObjectId = strings.Repeat("x", 1<<20) },
			"no subject":         func(r *v1.CheckPermissionRequest) { r.Subject = nil },
			"nothing":            func(r *v1.CheckPermissionRequest) { r.Reset() },
		}
		for _, key := range []string{testcluster.Key, "folders", "writer", "router", "wrong", ""} {
			direct := testcluster.Connect(w.T, w.Nodes[0].API, key, grpc.WithContextDialer(w.Nodes[0].Dial))
			proxied := w.proxy.Client(key)
			for name, edit := range edits {
				request := view(0)
				edit(request)
				want, wantErr := direct.CheckPermission(w.Context(), request)
				got, gotErr := proxied.CheckPermission(w.Context(), request)
				if !proto.Equal(got, want) || describe(gotErr) != describe(wantErr) {
					w.Errorf("%s, with the key %q: got %v, %.300s; want %v, %.300s", name, key, got, describe(gotErr), want, describe(wantErr))
				}
			}
		}
		if gathered := w.metric("sent_checks_total"); gathered < 10 {
			w.Errorf("only %v checks were gathered", gathered)
		}
	})
}

// describe gives the whole of an error, with its details' maps in order.
func describe(err error) string {
	s := status.Convert(err)
	return fmt.Sprint(s.Code(), s.Message(), s.Details())
}

func TestHTTPIsServedAsAtANode(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		const check = `{"resource": {"objectType": "doc", "objectId": "0"}, "permission": "%s", "subject": {"object": {"objectType": "user", "objectId": "ana"}}}`
		const list = `{"resourceObjectType": "doc", "permission": "view", "subject": {"object": {"objectType": "user", "objectId": "ana"}}%s}`
		for _, request := range []struct{ path, key, body string }{
			{"/v1/permissions/check", testcluster.Key, fmt.Sprintf(check, "view")},
			{"/v1/permissions/check", testcluster.Key, fmt.Sprintf(check, "unknown")},
			{"/v1/permissions/check", "wrong", fmt.Sprintf(check, "view")},
			{"/v1/permissions/check", "", fmt.Sprintf(check, "view")},
			{"/v1/permissions/check", testcluster.Key, "{"},
			{"/v1/relationships/read", testcluster.Key, `{"relationshipFilter": {"resourceType": "doc"}}`},
			{"/v1/relationships/read", "writer", `{"relationshipFilter": {"resourceType": "doc"}}`},
			{"/v1/permissions/cover", testcluster.Key, fmt.Sprintf(list, "")},
			{"/v1/permissions/filter", testcluster.Key, fmt.Sprintf(list, `, "ids": ["0", "1"]`)},
			{"/v1/schema/read", testcluster.Key, "{}"},
			{"/v1/unknown", testcluster.Key, "{}"},
			{"/", testcluster.Key, ""},
			{"/", "", ""},
			{"/status.json", "writer", ""},
			{"/healthz", "", ""},
			{"/livez", "", ""},
		} {
			wantStatus, want := w.fetch(w.Nodes[0].Dial, request.path, request.key, request.body)
			if gotStatus, got := w.fetch(w.proxy.Dial, request.path, request.key, request.body); gotStatus != wantStatus || got != want {
				w.Errorf("%+v: got %d %s, want %d %s", request, gotStatus, got, wantStatus, want)
			}
		}
	})
}

func (w *world) startImport(ctx context.Context, relationship string) grpc.ClientStreamingClient[v1.ImportBulkRelationshipsRequest, v1.ImportBulkRelationshipsResponse] {
	stream := must.Get(w.client.ImportBulkRelationships(ctx))
	row := must.Get(wire.Relationship(testcluster.Touch(relationship)[0].Tuple))
	if err := stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{row}}); err != nil {
		w.Fatal(err)
	}
	return stream
}

func TestAnImportKeepsItsTrailerAndIsNotCommittedIfItsCallerLeaves(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		const kept, abandoned = "doc:kept#viewer@user:ana", "doc:abandoned#viewer@user:ana"
		ctx, leave := context.WithCancel(w.Context())
		w.startImport(ctx, abandoned)
		time.Sleep(time.Second)
		leave()
		time.Sleep(time.Second)

		stream := w.startImport(w.Context(), kept)
		if reply, err := stream.CloseAndRecv(); reply.GetNumLoaded() != 1 {
			w.Fatalf("%v, %v", reply, err)
		}
		at := wire.AtLeast(&v1.ZedToken{Token: strings.Join(stream.Trailer().Get("pemba-written-at"), ",")})
		if !w.client.MustAllow(at, kept) || w.client.MustAllow(at, abandoned) {
			w.Error("the wrong import was committed")
		}
	})
}

func TestHeadersDeadlinesAndStreamsArePassedOn(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		ctx := metadata.AppendToOutgoingContext(w.Context(), wire.IdempotencyKey, "job", "io.spicedb.requestversion", "1", "x-request-id", "r")
		var header metadata.MD
		updates := testcluster.Touch("doc:once#viewer@user:ana")
		first := must.Get(w.client.Write(ctx, updates, grpc.Header(&header)))
		if again := must.Get(w.client.Write(ctx, updates)); again.GetToken() != first.GetToken() {
			w.Error("the idempotency key was lost")
		}
		if len(header.Get("io.spicedb.debug.version")) != 1 || len(header.Get("x-request-id")) != 1 || len(header.Get("content-type")) != 1 {
			w.Errorf("the headers are %v", header)
		}

		read := &v1.ReadRelationshipsRequest{Consistency: wire.AtLeast(first), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}
		rows, count := must.Get(w.client.ReadRelationships(w.Context(), read)), 0
		_, err := rows.Recv()
		for ; err == nil; _, err = rows.Recv() {
			count++
		}
		if !errors.Is(err, io.EOF) || count != docs/2+2 {
			w.Errorf("read %d rows: %v", count, err)
		}

		ctx, cancel := context.WithTimeout(w.Context(), 2*time.Minute)
		defer cancel()
		watch := must.Get(w.client.Watch(ctx, &v1.WatchRequest{OptionalStartCursor: first}))
		time.Sleep(time.Minute)
		w.client.MustWrite(testcluster.Delete("doc:once#viewer@user:ana"))
		watched := 0
		change, err := watch.Recv()
		for ; err == nil; change, err = watch.Recv() {
			watched += len(change.GetUpdates())
		}
		if watched != 1 || status.Code(err) != codes.DeadlineExceeded {
			w.Errorf("after %d updates, the watch ended with %v", watched, err)
		}

		if err := w.client.Conn.Invoke(w.Context(), "/no.Such/Method", view(0), view(0)); status.Code(err) != codes.Unimplemented {
			w.Errorf("an unknown method gave %v", err)
		}
	})
}

func TestEachCallHasItsOwnCallersKey(t *testing.T) {
	simulate(t, testcluster.Options{}, "router", func(w *world) {
		conn := w.proxy.Client("")
		ask := func(key string) codes.Code {
			_, err := conn.CheckPermission(w.Context(), view(0), grpc.PerRPCCredentials(wire.Bearer(key)))
			return status.Code(err)
		}
		const limit, many = 64, 80
		var file strings.Builder
		for i := range many {
			fmt.Fprintf(&file, "key%d check key%d\n", i, i)
		}
		if ask("key0") != codes.PermissionDenied {
			w.Error("a key was accepted before it was added")
		}
		w.saveKeys(keyFile + file.String())
		time.Sleep(3 * time.Second)
		for i := range many {
			if good, bad := ask(fmt.Sprint("key", i)), ask(fmt.Sprint("bad", i%3)); good != codes.OK || bad != codes.PermissionDenied {
				w.Fatalf("key %d gave %v, and a bad one %v", i, good, bad)
			}
		}
		if keys := w.metric("keys"); keys > limit {
			w.Errorf("%v keys have streams", keys)
		}
		w.saveKeys(keyFile)
		time.Sleep(1500 * time.Millisecond)
		if code := ask(fmt.Sprint("key", many-1)); code != codes.PermissionDenied {
			w.Errorf("a withdrawn key gave %v", code)
		}
		time.Sleep(15 * time.Second)
		if keys := w.metric("keys"); keys > 1 {
			w.Errorf("%v keys are kept, though all but one were withdrawn", keys)
		}
	})
}

func TestACheckWithAHeaderThatTheStreamCannotCarryGoesAsItself(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		const trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-0"
		for header, gathered := range map[[2]string]bool{
			{"accept-encoding", "identity"}: true, {"traceparent", trace + "0"}: true,
			{"traceparent", trace + "1"}: false, {"x-request-id", "r"}: false, {"of-a-later-release-bin", "\x00"}: false,
		} {
			before := w.metric("sent_checks_total")
			must.Get(w.client.CheckPermission(metadata.AppendToOutgoingContext(w.Context(), header[:]...), view(0)))
			if got := w.metric("sent_checks_total") > before; got != gathered {
				w.Errorf("with %q, gathered is %v", header, got)
			}
		}
		_, err := w.client.CheckPermission(metadata.AppendToOutgoingContext(w.Context(), checkstream.HistoryHeader, "another"), view(0))
		if !checkstream.Outdated(err) {
			w.Errorf("a header did not reach the node: %v", err)
		}
	})
}

func TestAServiceThatTheProxyDoesNotKnowIsPassedOn(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		stream := must.Get(reflection.NewServerReflectionClient(w.client.Conn).ServerReflectionInfo(w.Context()))
		must.Do(stream.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}))
		listed := must.Get(stream.Recv()).String()
		must.Do(stream.CloseSend())
		if _, err := stream.Recv(); !errors.Is(err, io.EOF) || !strings.Contains(listed, v1.PermissionsService_ServiceDesc.ServiceName) {
			w.Errorf("%s, and then %v", listed, err)
		}
	})
}
