package simulated

import (
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/query/check"
)

// simulate runs a test on a cluster of its own, beside other tests, on either clock.
// One that waits for minutes uses testcluster.Simulate, which never uses the real one.
func simulate(t *testing.T, options testcluster.Options, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	if *testcluster.RealClock {
		test(t, testcluster.Start(t, options))
		return
	}
	synctest.Test(t, func(t *testing.T) {
		// This date lies between the past and the future expirations of the conformance cases.
		time.Sleep(time.Until(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)))
		test(t, testcluster.Start(t, options))
	})
}

func onEachShape(t *testing.T, shapes map[string]testcluster.Options, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	for name, options := range shapes {
		t.Run(name, func(t *testing.T) { simulate(t, options, test) })
	}
}

func aloneAndSharded() map[string]testcluster.Options {
	return map[string]testcluster.Options{
		"one node": {}, "sharded": {Regions: 3, Nodes: 4}, "no skeleton": withThresholds(check.Thresholds{SkeletonBytes: 1, AlwaysAsk: true}),
	}
}
