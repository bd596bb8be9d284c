package proxy_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// names says where a new connection to each address goes.
type names struct{ dialers sync.Map }

func (n *names) point(addr string, in *testcluster.Cluster, at string) {
	n.dialers.Store(addr, dialer(func(ctx context.Context, _ string) (net.Conn, error) { return in.Network.Host("sidecar").Dial(ctx, at) }))
}

func (n *names) dial(ctx context.Context, addr string) (net.Conn, error) {
	if dial, ok := n.dialers.Load(strings.TrimSuffix(addr, ":80")); ok {
		return dial.(dialer)(ctx, addr)
	}
	return nil, errors.New("no route to host")
}

func (w *world) sidecar(n *names, endpoints ...string) *testcluster.Proxy {
	return w.StartProxyOf("sidecar", router.Config{Endpoints: endpoints, Plaintext: true, Dial: n.dial})
}

func (w *world) schemaThrough(p *testcluster.Proxy, key string) string {
	reply, err := p.Client(key).ReadSchema(w.Context(), &v1.ReadSchemaRequest{})
	if err != nil {
		return err.Error()
	}
	return reply.GetSchemaText()
}

const readers = "one read-only one\ntwo read-only two\n"

func TestNoKeyGoesBackToAClusterThatTheProxyHasLeft(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		w.saveKeys(readers)
		restored := testcluster.Start(w.T, testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, w.keyPath)) }})
		restored.RestoreFrom(w.Cluster)
		restored.Nodes[0].Client().MustWriteSchema(schema + "\ndefinition restored {}")
		restored.Promote()
		restored.Network.Delay("sidecar", restored.Nodes[0].Name, 30*time.Millisecond) // So the abandoned one greets first.
		var n names
		n.point("first:1", w.Cluster, w.Nodes[0].API)
		n.point("second:1", w.Cluster, w.Nodes[0].API)
		p := w.sidecar(&n, "first:1", "second:1")
		w.schemaThrough(p, testcluster.Key)
		time.Sleep(2 * time.Second)

		w.Nodes[0].Crash()
		n.point("first:1", restored, restored.Nodes[0].API)
		time.Sleep(5 * time.Second)
		w.Nodes[0].Start()
		w.AwaitServing()
		for _, key := range []string{testcluster.Key, "one"} {
			if got := w.schemaThrough(p, key); !strings.Contains(got, "restored") {
				w.Errorf("the key %s reads %s", key, got)
			}
		}
	})
}

func TestAKeyThatIsFirstUsedInAnOutageFindsTheNodesAfterIt(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		w.saveKeys(readers)
		var n names
		n.point("first:1", w.Cluster, w.Nodes[0].API)
		n.point(w.Nodes[0].API, w.Cluster, w.Nodes[0].API)
		p := w.sidecar(&n, "first:1")
		w.schemaThrough(p, testcluster.Key)
		time.Sleep(2 * time.Second)

		n.dialers.Delete("first:1")
		w.Nodes[0].Crash()
		w.schemaThrough(p, "one")
		w.Nodes[0].Start()
		w.AwaitServing()
		time.Sleep(5 * time.Second)
		if got := w.schemaThrough(p, "one"); !strings.Contains(got, "definition doc") {
			w.Error(got)
		}
	})
}

func TestNoKeyGoesToAStrangerThatTakesOverANodesAddress(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		var leaks atomic.Int32
		stranger := &http.Server{Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			leaks.Add(int32(len(r.Header.Values("Authorization"))))
		})}
		stranger.Protocols.SetHTTP1(true)
		stranger.Protocols.SetUnencryptedHTTP2(true)
		listener := must.Get(w.Network.Host("stranger").Listen("stranger"))
		go func() { _ = stranger.Serve(listener) }()
		defer stranger.Close()

		var n names
		n.point("first:1", w.Cluster, w.Nodes[0].API)
		n.point(w.Nodes[0].API, w.Cluster, w.Nodes[0].API)
		p := w.sidecar(&n, "first:1")
		client := p.Client(testcluster.Key)
		w.schemaThrough(p, testcluster.Key)
		time.Sleep(2 * time.Second)
		n.point(w.Nodes[0].API, w.Cluster, "stranger")
		for began := time.Now(); time.Since(began) < 6*time.Minute; time.Sleep(20 * time.Second) { // Longer than a connection lasts.
			_, err := client.Write(w.Context(), testcluster.Touch("doc:1#viewer@user:bo"))
			code, text := w.fetch(p.Dial, "/v1/relationships/delete", testcluster.Key, `{"relationshipFilter": {"resourceType": "folder"}}`)
			if err != nil || code != http.StatusOK || leaks.Load() > 0 {
				w.Errorf("after %v the stranger has had %d keys. gRPC gives %v, and HTTP %s", time.Since(began), leaks.Load(), err, text)
			}
		}
	})
}

func TestANodeThatHasRefusedAKeyCarriesOutNothingUnderIt(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		live := testcluster.Start(w.T, testcluster.Options{})
		var n names
		n.point("first:1", live, live.Nodes[0].API)
		p := w.sidecar(&n, "first:1", "second:1")
		w.schemaThrough(p, testcluster.Key)
		n.dialers.Delete("first:1") // The link stays, and only the other cluster can refuse a new key.
		n.point("second:1", w.Cluster, w.Nodes[0].API)
		for try := range 500 {
			if try == 110 {
				w.saveKeys(readers)
			}
			if code, text := w.fetch(p.Dial, "/v1/schema/read", "one", "{}"); code == http.StatusOK {
				w.Fatalf("the other cluster answered: %s", text)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestARequestWithLargeHeadersSharesNoConnection(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		var dials atomic.Int32
		p := w.StartProxyOf("sidecar", router.Config{Endpoints: []string{"node:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			dials.Add(1)
			return w.Nodes[0].Dial(ctx, addr)
		}})
		transport := &http.Transport{DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return p.Dial(ctx, addr) }}
		defer transport.CloseIdleConnections()
		newConnections := func(padding ...string) int32 {
			time.Sleep(time.Second)
			before, request := dials.Load(), must.Get(http.NewRequestWithContext(w.Context(), http.MethodPost, "http://pemba/v1/schema/read", strings.NewReader("{}")))
			request.Header = http.Header{"Authorization": {"Bearer " + testcluster.Key}, "Padding": padding}
			reply, err := transport.RoundTrip(request)
			if err != nil || reply.StatusCode != http.StatusOK || reply.Body.Close() != nil {
				w.Fatal(reply, err)
			}
			return dials.Load() - before
		}
		newConnections() // This one goes to the endpoint, and the next to the node that it names.
		newConnections()
		large, many, usual := newConnections(strings.Repeat("x", 20_000)), newConnections(make([]string, 90)...), newConnections()
		if large != 1 || many != 1 || usual != 0 {
			w.Errorf("large headers made %d connections, many %d, and the usual %d", large, many, usual)
		}
	})
}

// The balancer gives the proxy's stream to the first node, and its HTTP to the second. The next connection goes to the one that has frozen.
func TestAFrozenNodeBehindABalancerHoldsUpNoRead(t *testing.T) {
	for name, frozen := range map[string]int{"with the stream": 0, "with HTTP": 1} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, "", func(w *world) {
				nodes, turns, dials := []*testcluster.Deafness{{Node: w.Nodes[0]}, {Node: w.Nodes[1]}}, []int{0, 1, frozen, 1 - frozen}, new(atomic.Int32)
				p := w.StartProxyOf("sidecar", router.Config{Endpoints: []string{"balancer:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					if addr != "balancer:1" {
						return nil, errors.New("no route to host")
					}
					return nodes[turns[min(int(dials.Add(1)), len(turns))-1]].Dial(ctx, addr)
				}})
				time.Sleep(100 * time.Millisecond)
				dials.Store(0) // The proxy's own health check has had a turn.
				for _, freeze := range []bool{false, true, true} {
					nodes[frozen].On.Store(freeze)
					began := time.Now()
					code, text := w.fetch(p.Dial, "/v1/permissions/check", testcluster.Key,
						`{"resource": {"objectType": "doc", "objectId": "1"}, "permission": "view", "subject": {"object": {"objectType": "user", "objectId": "bo"}}}`)
					_, err := p.Client(testcluster.Key).ReadSchema(w.Context(), &v1.ReadSchemaRequest{})
					if took := time.Since(began); code != http.StatusOK || err != nil || took > 1500*time.Millisecond {
						w.Errorf("after %v, HTTP had given %d %s, and gRPC %v", took, code, text, err)
					}
				}
			})
		})
	}
}
