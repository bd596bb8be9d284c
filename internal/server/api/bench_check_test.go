package api_test

import (
	"fmt"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// BenchmarkStreamChecks is a node's work on messages of 25 checks, without the port, on a graph that fits the processor's caches.
// Three in five have a token.
func BenchmarkStreamChecks(b *testing.B) {
	const checks, messages = 25, 40
	cluster, c, loaded := startLoadedCluster(b, 1000)
	c.MustAllow(wire.AtLeast(loaded), anaMayView)
	var encoded [messages]string
	for m := range encoded {
		var message []byte
		for i := m * checks; i < (m+1)*checks; i++ {
			q := checkstream.Query{ID: uint64(i), Key: tuple.MustParse(fmt.Sprintf("doc:%08d-51c2-4f0e-9d3b-7a6c5e4d3f21#view@user:user-%d", i, i)).Key}
			if i%5 < 3 {
				q.Token = loaded.GetToken()
			}
			message = checkstream.AppendQuery(message, &q)
		}
		encoded[m] = string(message)
	}
	serve := must.Get(cluster.Nodes[0].Node.API.StreamServer(b.Context(), "Bearer test-key"))
	for i := 0; b.Loop(); i++ {
		if replies := serve(encoded[i%messages]); replies != checks {
			b.Fatalf("%d checks were answered at once", replies)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*checks), "ns/check")
}
