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

// The balancer ends HTTP/2, and allows one request on a connection. So no probe can be sent beside a slow one.
func TestAFullConnectionIsNotTakenForAFrozenNode(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		node, protocols, dials := named(cluster, "live"), new(http.Protocols), new(atomic.Int32)
		protocols.SetUnencryptedHTTP2(true)
		onward := &http.Transport{Protocols: protocols, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return node.Dial(ctx, addr) }}
		defer onward.CloseIdleConnections()
		relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "node"})
		relay.Transport = onward
		balancer := &http.Server{Protocols: protocols, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1}, ReadHeaderTimeout: time.Minute}
		balancer.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/v1/") {
				time.Sleep(3 * time.Second)
				relay.ServeHTTP(w, r)
			}
		})
		listener := must.Get(cluster.Network.Host("balancer").Listen("balancer"))
		go func() { _ = balancer.Serve(listener) }()
		defer balancer.Close()
		r := must.Get(router.NewGroup(router.Config{Endpoints: []string{"balancer:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			switch {
			case addr != "balancer:1":
				return nil, errors.New("no route to host")
			case dials.Add(1) == 1:
				return node.Dial(ctx, addr)
			}
			return cluster.Network.Host(testcluster.ClientHost).Dial(ctx, "balancer")
		}})).Open("Bearer " + testcluster.Key)
		defer r.Close()

		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/schema/read", strings.NewReader("{}")))
		request.Header.Set("Authorization", "Bearer "+testcluster.Key)
		response, err := r.RoundTrip(request)
		if time.Sleep(3 * time.Second); err != nil || response.StatusCode != http.StatusOK || response.Body.Close() != nil {
			t.Error(response, err)
		}
	})
}
