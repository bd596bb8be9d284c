package router_test

import (
	"io"
	"net/http"
	"strings"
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
