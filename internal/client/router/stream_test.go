package router_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// watchBehindBalancer opens watches at an interval, through a balancer that ends HTTP/2 and allows 100 calls on a connection.
// It requires a write to succeed after that, and returns how many watches have not heard of it a second later.
func watchBehindBalancer(t *testing.T, cluster *testcluster.Cluster, interval time.Duration) (silent int) {
	return writeBesideWatches(t, behindBalancer(t, cluster), 150, interval)
}

func behindBalancer(t *testing.T, cluster *testcluster.Cluster) *router.Router {
	node, protocols := cluster.Nodes[0], new(http.Protocols)
	node.Client().MustWriteSchema("definition user {} definition doc { relation viewer: user }")
	protocols.SetUnencryptedHTTP2(true)
	onward := &http.Transport{Protocols: protocols, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return node.Dial(ctx, addr) }}
	t.Cleanup(onward.CloseIdleConnections)
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "node"})
	// For a response of unknown length, the relay sets a timer that is already due. Under synctest, Go 1.26 runs such timers
	// on the caller's thread, and two at once crash the race detector.
	relay.Transport, relay.FlushInterval = onward, time.Nanosecond
	relay.ModifyResponse = func(r *http.Response) error {
		r.ContentLength = max(r.ContentLength, 0)
		return nil
	}
	balancer := &http.Server{Handler: relay, Protocols: protocols, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 100}, ReadHeaderTimeout: time.Minute}
	listener := must.Get(cluster.Network.Host("balancer").Listen("balancer"))
	go func() { _ = balancer.Serve(listener) }()
	t.Cleanup(func() { _ = balancer.Close() })
	a := &addresses{T: t, group: must.Get(router.NewGroup(router.Config{Endpoints: []string{"balancer:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != "balancer:1" {
			return nil, net.ErrClosed
		}
		return cluster.Network.Host(testcluster.ClientHost).Dial(ctx, "balancer")
	}}))}
	r := a.open()
	a.expect(r, "definition doc")
	return r
}

func writeBesideWatches(t *testing.T, r *router.Router, watches int, interval time.Duration) (silent int) {
	heard := make(chan struct{}, watches)
	for range watches {
		go func() {
			if watch, err := v1.NewWatchServiceClient(r).Watch(t.Context(), &v1.WatchRequest{}); err == nil && watch.RecvMsg(new(v1.WatchResponse)) == nil {
				heard <- struct{}{}
			}
		}()
		time.Sleep(interval)
	}
	time.Sleep(time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	write := &v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: &v1.Relationship{
		Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: "plan"}, Relation: "viewer",
		Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: "ana"}},
	}}}}
	if _, err := v1.NewPermissionsServiceClient(r).WriteRelationships(ctx, write); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	return watches - len(heard)
}

func TestWatchesDoNotFillTheConnectionThatWritesNeed(t *testing.T) {
	for name, interval := range map[string]time.Duration{"opened one by one": 10 * time.Millisecond, "opened at once": 0} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				if silent := watchBehindBalancer(t, cluster, interval); silent > 0 {
					t.Errorf("%d watches have not begun", silent)
				}
			})
		})
	}
}

func TestStreamsThatEndDoNotFillThatConnectionEither(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		r := behindBalancer(t, cluster)
		for range 150 { // None has sent its request.
			go func() {
				_, _ = r.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, v1.PermissionsService_LookupResources_FullMethodName)
			}()
		}
		writeBesideWatches(t, r, 0, 0)
	})
}

func TestWatchesDoNotFillAConnectionStraightToANode(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{MemoryBytes: 4 << 30}, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		node.Client().MustWriteSchema("definition user {} definition doc { relation viewer: user }")
		a := &addresses{T: t, group: must.Get(router.NewGroup(router.Config{Endpoints: []string{"node:1"}, Plaintext: true, Dial: node.Dial}))}
		r := a.open()
		a.expect(r, "definition doc")
		if silent := writeBesideWatches(t, r, 4200, 0); silent > 0 {
			t.Errorf("%d watches have not begun", silent)
		}
	})
}
