package router_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestANodeWhoseClockStoodStillRefusesHTTPToo(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		node.Client().MustWriteSchema("definition user {}")
		config := router.Config{Endpoints: []string{"node:1"}, Plaintext: true, Dial: node.Dial}
		r := must.Get(router.NewGroup(config)).Open("Bearer " + testcluster.Key)
		defer r.Close()
		for lost, want := range map[time.Duration]string{0: "definition user", time.Second: "clock has stood still"} {
			time.Sleep(time.Minute)
			request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/schema/read", strings.NewReader("{}")))
			request.Header.Set("Authorization", "Bearer "+testcluster.Key)
			request.GetBody = nil // A second try would follow a new greeting.
			r.LoseTime(lost)
			response, err := r.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			if body := must.Get(io.ReadAll(response.Body)); !strings.Contains(string(body), want) {
				t.Errorf("having lost %v, the node said %s", lost, body)
			}
			must.Do(response.Body.Close())
		}
	})
}

// The balancer gives the link's stream to one node, and all its HTTP to another, which lags.
func TestHTTPThatReachesAnotherNodeThanTheStreamIsGuardedToo(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		first, other, dials := cluster.Nodes[0], cluster.Nodes[1], new(atomic.Int32)
		first.Client().MustWriteSchema("definition old {}")
		r := must.Get(router.NewGroup(router.Config{Endpoints: []string{"balancer:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			switch {
			case addr != "balancer:1":
				return nil, errors.New("no route to host")
			case dials.Add(1) == 1:
				return first.Dial(ctx, addr)
			}
			return other.Dial(ctx, addr)
		}})).Open("Bearer " + testcluster.Key)
		defer r.Close()
		time.Sleep(3 * time.Second)
		expect := func(want string, atOnce bool) {
			t.Helper()
			request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/schema/reflectschema", strings.NewReader("{}")))
			request.Header.Set("Authorization", "Bearer "+testcluster.Key)
			request.GetBody = nil
			began := time.Now()
			response, err := r.RoundTrip(request)
			must.Do(err)
			defer response.Body.Close()
			if body := must.Get(io.ReadAll(response.Body)); !strings.Contains(string(body), want) || atOnce != (time.Since(began) == 0) {
				t.Errorf("after %v the node said %s; want %s", time.Since(began), body, want)
			}
		}
		for _, p := range cluster.Processes() {
			cluster.Network.Delay(p.Name, other.Name, 500*time.Millisecond)
		}
		first.Client().MustWriteSchema("definition newer {}")
		expect("newer", false)
		expect("newer", true)
		r.LoseTimeOverHTTP(time.Second)
		expect("clock has stood still", true)
		expect("newer", false)
	})
}

// behindNarrowBalancer returns a router whose HTTP passes a balancer that ends HTTP/2, and allows so many requests on a connection.
// The balancer calls hold before it passes each on. It numbers those connections from 1.
func behindNarrowBalancer(t *testing.T, cluster *testcluster.Cluster, streams int, hold func(connection int32, r *http.Request)) *router.Router {
	type numberKey struct{}
	node, protocols, dials, accepted := named(cluster, "live"), new(http.Protocols), new(atomic.Int32), new(atomic.Int32)
	protocols.SetUnencryptedHTTP2(true)
	onward := &http.Transport{Protocols: protocols, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return node.Dial(ctx, addr) }}
	t.Cleanup(onward.CloseIdleConnections)
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "node"})
	relay.Transport = onward
	balancer := &http.Server{Protocols: protocols, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: streams}, ReadHeaderTimeout: time.Minute}
	balancer.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, numberKey{}, accepted.Add(1))
	}
	balancer.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hold(r.Context().Value(numberKey{}).(int32), r); isCall(r) && r.Context().Err() == nil {
			relay.ServeHTTP(w, r)
		}
	})
	listener := must.Get(cluster.Network.Host("balancer").Listen("balancer"))
	go func() { _ = balancer.Serve(listener) }()
	t.Cleanup(func() { _ = balancer.Close() })
	r := must.Get(router.NewGroup(router.Config{Endpoints: []string{"balancer:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		switch {
		case addr != "balancer:1":
			return nil, errors.New("no route to host")
		case dials.Add(1) == 1:
			return node.Dial(ctx, addr)
		}
		return cluster.Network.Host(testcluster.ClientHost).Dial(ctx, "balancer")
	}})).Open("Bearer " + testcluster.Key)
	t.Cleanup(r.Close)
	return r
}

func isCall(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/v1/") }

func expectSchemaOverHTTP(ctx context.Context, t *testing.T, r *router.Router) {
	request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, "/v1/schema/read", strings.NewReader("{}")))
	request.Header.Set("Authorization", "Bearer "+testcluster.Key)
	if response, err := r.RoundTrip(request); err != nil || response.StatusCode != http.StatusOK || response.Body.Close() != nil {
		t.Error(response, err)
	}
}

// With one request on a connection, no probe can be sent beside a slow one.
func TestAFullConnectionIsNotTakenForAFrozenNode(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		expectSchemaOverHTTP(t.Context(), t, behindNarrowBalancer(t, cluster, 1, func(_ int32, r *http.Request) {
			if isCall(r) {
				time.Sleep(3 * time.Second)
			}
		}))
		time.Sleep(3 * time.Second)
	})
}

func TestReadsThatWouldFillAConnectionStillLeaveAFrozenNode(t *testing.T) {
	const streams = 4
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		var frozen atomic.Bool
		r := behindNarrowBalancer(t, cluster, streams, func(connection int32, r *http.Request) {
			if connection == 1 && frozen.Load() {
				<-r.Context().Done()
			}
		})
		expectSchemaOverHTTP(t.Context(), t, r)
		time.Sleep(time.Second)
		frozen.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var reads sync.WaitGroup
		for range streams {
			reads.Go(func() { expectSchemaOverHTTP(ctx, t, r) })
		}
		reads.Wait()
	})
}

func TestConnectionsThatHaveBeenFullAreUsedAgain(t *testing.T) {
	const streams, needed = 4, 5
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		var made, frozen atomic.Int32
		r := behindNarrowBalancer(t, cluster, streams, func(connection int32, r *http.Request) {
			made.CompareAndSwap(connection-1, connection)
			switch {
			case connection <= frozen.Load():
				<-r.Context().Done()
			case isCall(r):
				time.Sleep(100 * time.Millisecond)
			}
		})
		burst := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			var reads sync.WaitGroup
			for range needed * (streams - 1) {
				reads.Go(func() { expectSchemaOverHTTP(ctx, t, r) })
				time.Sleep(time.Millisecond)
			}
			reads.Wait()
			time.Sleep(time.Second)
		}
		time.Sleep(time.Second)
		for range 8 {
			burst()
		}
		if made.Load() > 2*needed { // Health checks take streams too.
			t.Errorf("the router made %d connections", made.Load())
		}
		frozen.Store(made.Load()) // A read must not spend all its tries on those.
		burst()
	})
}
