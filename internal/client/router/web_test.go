package router_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// afterAFreeze adds time to the clock that each request expects, as if the node's had stood still for that long.
type afterAFreeze struct {
	*http.Transport
	lost time.Duration
}

func (f afterAFreeze) RoundTrip(r *http.Request) (*http.Response, error) {
	const name = checkstream.ClockHeader
	r.Header.Set(name, checkstream.ParseClock(r.Header.Get(name)).Add(f.lost).String())
	return f.Transport.RoundTrip(r)
}

func TestANodeWhoseClockStoodStillRefusesHTTPToo(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		node.Client().MustWriteSchema("definition user {}")
		config := router.Config{Endpoints: []string{"node:1"}, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(node.Dial)}}
		r := must.Get(router.NewGroup(config)).Open("Bearer " + testcluster.Key)
		defer r.Close()
		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return node.Dial(ctx, addr) }}
		for lost, want := range map[time.Duration]string{0: "definition user", time.Second: "clock has stood still"} {
			time.Sleep(time.Minute)
			request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/schema/read", strings.NewReader("{}")))
			request.Header.Set("Authorization", "Bearer "+testcluster.Key)
			response, err := r.RoundTrip(afterAFreeze{transport, lost}, request)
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
