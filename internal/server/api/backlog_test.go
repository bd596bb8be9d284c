package api_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

// A narrow link stands for an owner that is short of time: either way its answers queue.
func TestChecksThatTheirOnlyOwnerHasNoTimeForAreRefusedAndTheRestAnswered(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		const rate, seconds, onset = 400, 6, 3
		asker, owner, c := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[0].Client()
		c.MustWriteSchema(documents)
		far, near := checksOwnedBy(owner, rate*seconds), checksOwnedBy(asker, 1)[0]
		time.Sleep(5 * time.Second)
		defer cluster.SlowLinks(testcluster.Names(owner), testcluster.Names(asker), netem.Slowness{BytesPerSecond: 3000})()
		check := func(k tuple.Key) codes.Code {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, _, err := c.Check(ctx, nil, reference.Query{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject})
			return status.Code(err)
		}
		var callers sync.WaitGroup
		ended := make([]codes.Code, len(far))
		for i, k := range far {
			callers.Go(func() { ended[i] = check(k) })
			time.Sleep(time.Second / rate)
		}
		if code := check(near); code != codes.OK {
			t.Errorf("a check that needs no peer got %v", code)
		}
		callers.Wait()
		counts := map[codes.Code]int{}
		for _, code := range ended[onset*rate:] {
			counts[code]++
		}
		if counts[codes.DeadlineExceeded] > 0 || min(counts[codes.OK], counts[codes.Unavailable]) < (seconds-onset)*rate/10 {
			t.Errorf("the checks ended with %v", counts)
		}
	})
}
