package api_test

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/methods"
	"quillhouse.example/pemba/internal/server/node"
)

func withNarrowKeys(c *node.Config) {
	c.Keys = auth.FixedKeyring("default read-write " + testcluster.Key + "\ntyped read-write:folder typed\nstatus status status\n")
}

// namesPermission reports whether a message can ask about a permission, at any depth.
func namesPermission(m protoreflect.MessageDescriptor, depth int) bool {
	for i := range m.Fields().Len() {
		if f := m.Fields().Get(i); f.Name() == "permission" || (f.Message() != nil && depth > 0 && namesPermission(f.Message(), depth-1)) {
			return true
		}
	}
	return false
}

// askAbout makes any call with the question whether Ana may view the plan, and reads for a second.
func askAbout(ctx context.Context, c *testcluster.Client, name string, desc protoreflect.MethodDescriptor) {
	const question = `"resource": {"objectType": "doc", "objectId": "plan"}, "permission": "view", "subject": {"object": {"objectType": "user", "objectId": "ana"}}`
	request := dynamicpb.NewMessage(desc.Input())
	must.Do(protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(fmt.Appendf(nil, `{%[1]s, "items": [{%[1]s}], "requiredPermissions": [{%[1]s}],
		"resourceObjectType": "doc", "subjectObjectType": "user", "ids": ["plan"]}`, question), request))
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	stream := must.Get(c.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, name))
	_, _ = stream.SendMsg(request), stream.CloseSend() // A refusal may come first.
	for stream.RecvMsg(dynamicpb.NewMessage(desc.Output())) == nil {
	}
}

func TestEveryMethodThatAsksAboutAPermissionLogsItsAnswerOrItsRefusal(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, logged := logging(t, testcluster.Options{Configure: withNarrowKeys})
		p, asking := cluster.Nodes[0], 0
		p.Client().MustWrite(testcluster.Touch(anaViews))
		for name, m := range methods.All() {
			found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(name[1:], "/", ".")))
			desc, isProtobuf := found.(protoreflect.MethodDescriptor)
			if asks := isProtobuf && namesPermission(desc.Input(), 4); asks != m.Has(methods.Decides) {
				t.Errorf("%s asks about a permission: %v, but its row says otherwise", name, asks)
			}
			if !m.Has(methods.Decides) {
				continue
			}
			asking++
			for key, want := range map[string][]string{
				testcluster.Key: {" view user:ana allowed", " listed 1"}, "typed": {" view user:ana error PERMISSION_DENIED", ": error PERMISSION_DENIED"},
				"status": {" : : error PERMISSION_DENIED"}, "unknown": nil,
			} {
				if key == "status" && m.Effect != methods.OnlyReads {
					want = nil
				}
				askAbout(t.Context(), connectAs(t, p, key), name, desc)
				got := logged(p, strings.Replace(key, testcluster.Key, "default", 1))
				isWanted := func(end string) bool {
					return strings.HasSuffix(got[0], end) && strings.HasPrefix(got[0], path.Base(name)+" ") && strings.Contains(got[0], "doc:") == (key != "status")
				}
				if len(got) != min(len(want), 1) || (want != nil && !slices.ContainsFunc(want, isWanted)) {
					t.Errorf("%s with the key %q logged %q, want one that ends in one of %q", name, key, got, want)
				}
			}
		}
		if asking == 0 {
			t.Error("no method was tried")
		}
	})
}

func TestARetryOnANodeThatTrailsItsFirstTryHasNoLine(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, logged := logging(t, testcluster.Options{Nodes: 2})
		first, trailing := cluster.Nodes[0], cluster.Nodes[1]
		first.Client().MustWrite(testcluster.Touch(anaViews))
		time.Sleep(2 * time.Second)
		r := checkRequest(nil, anaMayView)
		change := &changing.ChangeRequest{
			RequiredPermissions: []*v1.CheckBulkPermissionsRequestItem{{Resource: r.Resource, Permission: r.Permission, Subject: r.Subject}},
			Updates:             must.Get(wire.Updates(testcluster.Touch("doc:plan#viewer@user:bo"))),
		}
		ctx := metadata.AppendToOutgoingContext(t.Context(), wire.IdempotencyKey, "share")
		defer cluster.SlowLinks(testcluster.Names(cluster.Voters[0], first), testcluster.Names(trailing), netem.Slowness{Delay: time.Second})()
		for _, p := range []*testcluster.Process{first, trailing} {
			must.Get(changing.NewChangeServiceClient(p.Client().Conn).Change(ctx, change))
		}
		if lines := logged(trailing, "default"); len(lines) > 0 {
			t.Errorf("the retry was logged: %q", lines)
		}
		if lines := logged(first, "default"); len(lines) != 1 {
			t.Errorf("the first try logged %q", lines)
		}
	})
}

func TestQuestionsThatFailBesideOthersAreLogged(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	synctest.Test(t, func(t *testing.T) {
		cluster, logged := logging(t, testcluster.Options{Configure: withNarrowKeys})
		p, ctx := cluster.Nodes[0], t.Context()
		c := p.Client()
		c.MustWrite(testcluster.Touch(anaViews))
		expectOf := func(key string, want ...string) {
			t.Helper()
			if got := logged(p, key); !slices.Equal(got, want) {
				t.Errorf("logged %q, want %q", got, want)
			}
		}
		expect := func(want ...string) { t.Helper(); expectOf("default", want...) }
		itemsOf := func(subjects ...string) (items []*v1.CheckBulkPermissionsRequestItem) {
			for _, id := range subjects {
				r := checkRequest(nil, anaMayView)
				r.Subject.Object.ObjectId = id
				items = append(items, &v1.CheckBulkPermissionsRequestItem{Resource: r.Resource, Permission: r.Permission, Subject: r.Subject})
			}
			return items
		}

		changes := changing.NewChangeServiceClient(c.Conn)
		_, _ = changes.Change(ctx, &changing.ChangeRequest{RequiredPermissions: itemsOf("ana", "eve")})
		expect("Change doc:plan view user:ana allowed", "Change doc:plan view user:eve denied")
		for range 2 {
			must.Get(changes.Change(metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, "stay"), &changing.ChangeRequest{RequiredPermissions: itemsOf("ana")}))
			time.Sleep(time.Second) // A write may return before its node has applied it.
		}
		expect("Change doc:plan view user:ana allowed")
		leave := &changing.ChangeRequest{RequiredPermissions: itemsOf("ana"), Updates: must.Get(wire.Updates(testcluster.Delete(anaViews)))}
		for range 2 { // The retry is told of the first try's success, though Ana may no longer view the plan.
			must.Get(changes.Change(metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, "leave"), leave))
			time.Sleep(time.Second)
		}
		expect("Change doc:plan view user:ana allowed")

		stream := must.Get(watching.NewWatchedCheckServiceClient(c.Conn).WatchChecksBidi(ctx))
		must.Do(stream.Send(&watching.WatchChecksRequest{Items: itemsOf("ana")}))
		must.Get(stream.Recv())
		must.Do(stream.Send(&watching.WatchChecksRequest{Items: itemsOf("bo", "../eve")}))
		for err := error(nil); err == nil; {
			_, err = stream.Recv()
		}
		expect("WatchChecksBidi doc:plan view user:ana denied", "WatchChecksBidi doc:plan view user:bo error INVALID_ARGUMENT",
			"WatchChecksBidi doc:plan view user:../eve error INVALID_ARGUMENT")

		post := func(path, rest string, headers ...string) {
			_, body := webOf(t, p, false).post("/access/v1/"+path, strings.NewReader(`{"subject": {"type": "user", "id": "ana"}, `+rest+`}`), headers...)
			must.Get(io.ReadAll(body))
		}
		post("evaluations", `"action": {"name": "view"}, "evaluations": [{"resource": {"type": "doc", "id": "plan"}},
			{"resource": {"type": "doc"}}, {"resource": {"type": "doc", "id": "../pay"}}]`)
		expect("CheckBulkPermissions doc:plan view user:ana denied", "CheckBulkPermissions doc: view user:ana error INVALID_ARGUMENT",
			"CheckBulkPermissions doc:../pay view user:ana error INVALID_ARGUMENT")
		post("evaluations", `"action": {"name": "view"}, "evaluations": [{"resource": {"type": "doc", "id": "plan"}}, {"resource": {"type": "doc"}}]`,
			"Authorization", "Bearer status")
		expectOf("status", "CheckBulkPermissions doc:plan view user:ana error PERMISSION_DENIED", "CheckBulkPermissions doc: view user:ana error PERMISSION_DENIED")
		post("search/action", `"resource": {"type": "doc", "id": "plan"}`)
		expect("CheckBulkPermissions doc:plan view user:ana denied")
		post("search/action", `"resource": {"type": "payroll", "id": "march"}`)
		expect("CheckBulkPermissions payroll:march user:ana error FAILED_PRECONDITION")
	})
}
