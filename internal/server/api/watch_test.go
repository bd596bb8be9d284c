package api_test

import (
	"fmt"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestWatchIsOrderedFilteredAndResumable(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		ctx := t.Context()
		req := &v1.WatchRequest{
			OptionalRelationshipFilters: []*v1.RelationshipFilter{{ResourceType: "doc", OptionalRelation: "viewer"}},
			OptionalUpdateKinds:         []v1.WatchKind{v1.WatchKind_WATCH_KIND_INCLUDE_SCHEMA_UPDATES},
		}
		c.MustWrite(testcluster.Touch("doc:earlier#viewer@user:ana"))
		watch := must.Get(c.Watch(ctx, req))
		must.Get(watch.Header())

		first := must.Get(c.WriteRelationships(ctx, &v1.WriteRelationshipsRequest{
			Updates:                     []*v1.RelationshipUpdate{update(create, anaViews+"[office]"), update(touch, "doc:plan#banned@user:bob")},
			OptionalTransactionMetadata: blob(3),
		})).WrittenAt
		c.MustWrite(testcluster.Touch("doc:plan#banned@user:cy"))
		second := c.MustWriteSchema(documents + "\ndefinition team {}")
		third := c.MustWrite(testcluster.Delete(anaViews))

		for i, want := range []string{
			fmt.Sprint(first.Token, " OPERATION_TOUCH ", anaViews, "[office] map[note:xxx] false"),
			fmt.Sprint(second.Token, " map[] true"),
			fmt.Sprint(third.Token, " OPERATION_DELETE ", anaViews, " map[] false"),
		} {
			message := must.Get(watch.Recv())
			got := message.ChangesThrough.Token
			for _, u := range message.Updates {
				got += fmt.Sprint(" ", u.Operation, " ", textOf(u.Relationship))
			}
			if got += fmt.Sprint(" ", message.OptionalTransactionMetadata.AsMap(), message.SchemaUpdated); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
			req.OptionalStartCursor = message.ChangesThrough
			watch = must.Get(cluster.Nodes[i].Client().Watch(ctx, req))
		}

		req.OptionalUpdateKinds = []v1.WatchKind{v1.WatchKind_WATCH_KIND_INCLUDE_CHECKPOINTS}
		if got := must.Get(must.Get(c.Watch(ctx, req)).Recv()); !got.IsCheckpoint || testcluster.Revision(got.ChangesThrough) <= testcluster.Revision(third) {
			t.Errorf("an idle watch got %v", got)
		}
		cluster.Nodes[2].Node.API.Drain()
		_, err := watch.Recv()
		wantError(t, err, codes.Unavailable, "", "stopping")
	})
}
