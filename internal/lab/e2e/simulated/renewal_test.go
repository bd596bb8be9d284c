package simulated

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
)

func TestARenewalOfPartsDoesNotWaitForANodeThatItDoesNotNeed(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		near, slow := cluster.Nodes[0], cluster.Nodes[1]
		defer cluster.SlowLinks(testcluster.Names(near), testcluster.Names(slow), netem.Slowness{Delay: 2 * time.Second})()
		began := time.Now()
		if err := (loading.Client{Conn: near.Client().Conn}).Keep(t.Context(), loading.Keep{}); err != nil || time.Since(began) > time.Second {
			t.Errorf("the renewal took %v, and gave %v", time.Since(began), err)
		}
	})
}
