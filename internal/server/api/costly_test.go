package api_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// On longText, the condition slow takes about 300 ms and does not hold.
const patterns = `caveat slow(text string) { text.matches("\\pL{0,1000}\\pL{0,600}!") }
caveat brief(text string) { text.matches("^a") }
caveat plain(text string) { text != "" }

definition user {}

definition group {
	relation member: user
}

definition doc {
	relation viewer: user with plain | user with brief | group#member with slow
}`

var longText = must.Get(structpb.NewStruct(map[string]any{"text": strings.Repeat("a", 4000)}))

// startPatterns starts a node on the real clock, where a check of doc:costly evaluates slow so many times.
func startPatterns(t testing.TB, times int) (*testcluster.Process, *testcluster.Client) {
	node := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	c := node.Client()
	c.MustWriteSchema(patterns)
	c.MustWrite(testcluster.Touch(numbered("doc:costly#viewer@group:g%d#member[slow]", times)...))
	c.MustWrite(testcluster.Touch(numbered("group:g%d#member@user:ana", times)...))
	written := c.MustWrite(testcluster.Touch("doc:plain#viewer@user:ana[plain]", "doc:brief#viewer@user:ana[brief]"))
	for _, doc := range []string{"costly", "plain", "brief"} {
		c.MustAllow(wire.AtLeast(written), "doc:"+doc+"#viewer@user:ana") // The lists are then in memory.
	}
	return node, c
}

func viewOf(doc string) *v1.CheckPermissionRequest {
	request := checkRequest(nil, "doc:"+doc+"#viewer@user:ana")
	request.Context = longText
	return request
}

// A route sends checks without waiting for their answers. ask waits, and reports whether a check was allowed.
type route struct {
	metered string
	open    func(context.Context, *testcluster.Client) (send func(doc string), ask func(doc string) (bool, error))
}

func unaryRoute(method string, request func(*v1.CheckPermissionRequest) proto.Message) route {
	return route{method, func(ctx context.Context, c *testcluster.Client) (func(string), func(string) (bool, error)) {
		send := func(doc string) {
			_ = must.Get(c.Conn.NewStream(ctx, new(grpc.StreamDesc), method)).SendMsg(request(viewOf(doc))) // A failure shows in the count of calls.
		}
		return send, func(doc string) (bool, error) {
			reply, err := c.CheckPermission(ctx, viewOf(doc))
			return reply.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION, err
		}
	}}
}

func openStreamRoute(ctx context.Context, c *testcluster.Client) (func(string), func(string) (bool, error)) {
	stream := must.Get(c.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
	var message wrapperspb.BytesValue
	_ = stream.RecvMsg(&message) // The directory. A failure here or in send comes again in ask.
	send := func(doc string) {
		query := checkstream.Query{Key: tuple.MustParse("doc:" + doc + "#viewer@user:ana").Key, Context: string(must.Get(proto.Marshal(longText)))}
		_ = stream.SendMsg(wrapperspb.Bytes(checkstream.AppendQuery(nil, &query)))
	}
	return send, func(doc string) (allowed bool, err error) {
		send(doc)
		if err = stream.RecvMsg(&message); err == nil {
			err = checkstream.ReadReplies(message.GetValue()[1:], func(r *checkstream.Reply) { allowed = r.Outcome == checkstream.Allowed })
		}
		return allowed, err
	}
}

// Each costly check would take five minutes, so nothing here depends on the machine's speed.
func TestCostlyChecksHoldUpNoOthersAndEndWithTheirCalls(t *testing.T) {
	const single, bulk = v1.PermissionsService_CheckPermission_FullMethodName, v1.PermissionsService_CheckBulkPermissions_FullMethodName
	const patience = 20 * time.Second
	for name, r := range map[string]route{
		"single": unaryRoute(single, func(r *v1.CheckPermissionRequest) proto.Message { return r }),
		"bulk": unaryRoute(bulk, func(r *v1.CheckPermissionRequest) proto.Message {
			item := &v1.CheckBulkPermissionsRequestItem{Resource: r.Resource, Permission: r.Permission, Subject: r.Subject, Context: r.Context}
			return &v1.CheckBulkPermissionsRequest{Items: []*v1.CheckBulkPermissionsRequestItem{item}}
		}),
		"stream": {single, openStreamRoute},
	} {
		t.Run(name, func(t *testing.T) {
			node, c := startPatterns(t, 1000)
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			send, ask := r.open(ctx, c)
			costly := runtime.GOMAXPROCS(0)
			for range costly {
				send("costly")
			}
			for _, doc := range []string{"plain", "brief", "plain", "brief"} {
				if allowed, err := ask(doc); !allowed {
					t.Fatalf("beside costly checks, that of doc:%s was not allowed: %v", doc, err)
				}
			}
			cancel()
			ended := func() int { return int(node.Node.Meter.Totals().Methods[r.metered].ByCode[codes.Canceled]) }
			for start := time.Now(); ended() < costly; time.Sleep(time.Millisecond) {
				if time.Since(start) > patience {
					t.Fatalf("%d of %d cancelled checks have ended", ended(), costly)
				}
			}
		})
	}
}

// BenchmarkCheapBesideCostly sends a cheap check each millisecond, and a costly one twice a second, on one connection.
func BenchmarkCheapBesideCostly(b *testing.B) {
	_, c := startPatterns(b, 1)
	var mu sync.Mutex
	var calls sync.WaitGroup
	took, failed := map[string][]time.Duration{}, 0.0
	for i, due := 0, time.Now(); b.Loop(); i, due = i+1, due.Add(time.Millisecond) {
		time.Sleep(time.Until(due))
		doc := "plain"
		if i%500 == 0 {
			doc = "costly"
		}
		calls.Go(func() {
			_, err := c.CheckPermission(b.Context(), viewOf(doc))
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed++
			}
			took[doc] = append(took[doc], time.Since(due))
		})
	}
	calls.Wait()
	b.ReportMetric(failed, "failed")
	for doc, times := range took {
		slices.Sort(times)
		for _, percent := range []int{50, 99} {
			b.ReportMetric(times[len(times)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", doc, percent))
		}
	}
}
