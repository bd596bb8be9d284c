package proxy_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/overhttp"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const lateGrant = "doc:plan#viewer@user:eve"

// grantThrough makes the late grant, or with a precondition one that takes no fast path.
func grantThrough(ctx context.Context, conn grpc.ClientConnInterface, preconditions ...*v1.Precondition) error {
	update := &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_CREATE, Relationship: must.Get(wire.Relationship(testcluster.Touch(lateGrant)[0].Tuple))}
	_, err := v1.NewPermissionsServiceClient(conn).WriteRelationships(ctx,
		&v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{update}, OptionalPreconditions: preconditions})
	return err
}

// A delay on the way to the node holds up the write and then its cancellation, as a pause of the proxy does.
func TestAWriteThatIsHeldUpInAProxyIsSavedOnlyIfItsCallerStillWaits(t *testing.T) {
	noFolders := &v1.Precondition{Operation: v1.Precondition_OPERATION_MUST_NOT_MATCH, Filter: &v1.RelationshipFilter{ResourceType: "folder"}}
	for way, grant := range map[string]func(context.Context, *world) error{
		"gRPC":             func(ctx context.Context, w *world) error { return grantThrough(ctx, w.client.Conn) },
		"with a condition": func(ctx context.Context, w *world) error { return grantThrough(ctx, w.client.Conn, noFolders) },
		"HTTP": func(ctx context.Context, w *world) error {
			return grantThrough(ctx, overhttp.Conn{Addr: "pemba", Key: testcluster.Key, Dial: w.proxy.Dial})
		},
	} {
		t.Run(way, func(t *testing.T) {
			simulate(t, testcluster.Options{}, "", func(w *world) {
				direct := w.Nodes[0].Client()
				must.Do(grant(w.Context(), w)) // The proxy now has its connections.
				direct.MustWrite(testcluster.Delete(lateGrant))
				w.Network.Delay(w.proxy.Name, w.Nodes[0].Name, 600*time.Millisecond)
				ctx, hangUp := context.WithCancel(w.Context())
				time.AfterFunc(200*time.Millisecond, hangUp)
				err := grant(ctx, w)
				time.Sleep(3 * time.Second)
				if err == nil || direct.MustAllow(wire.Latest(), lateGrant) {
					w.Fatalf("the write was saved after its caller had left with %v", err)
				}
				if err := grant(w.Context(), w); err != nil || !direct.MustAllow(wire.Latest(), lateGrant) {
					w.Errorf("a caller that waited got %v", err)
				}
			})
		})
	}
}

func TestAWriteOverHTTPIsNotSavedAfterItsTimeout(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		grant := func() error {
			ctx := metadata.NewOutgoingContext(w.Context(), metadata.MD(http.Header{"Grpc-Timeout": {"100m"}}))
			return grantThrough(ctx, overhttp.Conn{Addr: "pemba", Key: testcluster.Key, Dial: w.proxy.Dial})
		}
		direct := w.Nodes[0].Client()
		must.Do(grant())
		direct.MustWrite(testcluster.Delete(lateGrant))
		w.Network.Delay(w.proxy.Name, w.Nodes[0].Name, 110*time.Millisecond)
		err := grant()
		time.Sleep(time.Second)
		if err == nil || direct.MustAllow(wire.Latest(), lateGrant) {
			w.Errorf("the write was saved after its timeout, and gave %v", err)
		}
	})
}

func TestAProxyDoesNotSendEveryWriteTwiceOnASlowWay(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		const delay = 600 * time.Millisecond
		w.Network.Delay(w.proxy.Name, w.Nodes[0].Name, delay)
		w.client.MustWrite(testcluster.Touch(lateGrant))
		for range 20 {
			began := time.Now()
			if w.client.MustWrite(testcluster.Touch(lateGrant)); time.Since(began) > delay*3/2 {
				w.Fatalf("a write took %v", time.Since(began))
			}
		}
	})
}
