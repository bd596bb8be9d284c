package check_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
)

func TestOneKeysLongPassesHoldUpNoOthers(t *testing.T) {
	options := testcluster.Options{Configure: func(c *node.Config) { c.Thresholds.QuickSteps = 1 }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		n, c := cluster.Nodes[0].Node, cluster.Nodes[0].Client()
		c.MustWriteSchema("definition group { relation member: group#member }")
		c.MustWrite(testcluster.Touch("group:a#member@group:b#member", "group:b#member@group:c#member", "group:c#member@group:d#member"))
		time.Sleep(time.Second)
		n.Engine.OccupyLongPasses("")
		n.Engine.OccupyLongPasses("reports")
		k := tuple.MustParse("group:a#member@group:d#member")
		for i := range 500 {
			key := fmt.Sprint("key", i)
			for _, client := range []string{"", key} { // A lookup's checks name none.
				ctx, cancel := context.WithTimeout(n.Replica.Store().Governor().Context(t.Context(), pace.Owner{Class: pace.LongChecks, Key: key}), time.Second)
				got, err := n.Engine.Check(ctx, n.Replica.Head(), check.Request{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject, Client: client})
				if cancel(); err != nil || got.Answer != check.Yes {
					t.Fatalf("%s, as the client %q, got %v and %v", key, client, got, err)
				}
			}
		}
	})
}
