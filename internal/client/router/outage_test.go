package router_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

// watchedContext counts how often it is asked whether it has ended, as it is each time that a call looks for a node.
type watchedContext struct {
	context.Context
	looks atomic.Int32
}

func (c *watchedContext) Err() error {
	c.looks.Add(1)
	return c.Context.Err()
}

func TestACallSleepsUntilANodeIsUp(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		a := newAddresses(t, "node:1")
		r, ctx := a.open(), &watchedContext{Context: t.Context()}
		time.AfterFunc(5*time.Second, func() { a.nodes.Store("node:1", cluster.Nodes[0]) })
		began := time.Now()
		_, err := r.AwaitVerdict(ctx)
		if took := time.Since(began); err != nil || took > 6100*time.Millisecond || ctx.looks.Load() > 10 {
			t.Errorf("after %v and %d looks, the call gave %v", took, ctx.looks.Load(), err)
		}
	})
}
