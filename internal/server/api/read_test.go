package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestCursorsResumeOneSnapshotOnAnyNode(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		ofAna, ofPlan := numbered("doc:d%d#viewer@user:ana", 1100), numbered(`doc:plan#viewer@user:u%d[office:{"floor":3}]`, 90)
		all := slices.Concat(ofAna, ofPlan, []string{"doc:x#viewer@user:bob[expiration:2100-01-01T00:00:00Z]"})
		at := wire.Exactly(must.Get(importAll(t, c, all...)))
		for filter, want := range map[*v1.RelationshipFilter][]string{
			{ResourceType: "doc"}:                             all,
			{ResourceType: "doc", OptionalResourceId: "plan"}: ofPlan,
			{OptionalResourceIdPrefix: "pl"}:                  ofPlan,
			{OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: "ana"}}: ofAna,
		} {
			var got []string
			req := &v1.ReadRelationshipsRequest{Consistency: at, RelationshipFilter: filter, OptionalLimit: 70}
			for i := 0; ; i++ {
				rows := must.Get(drain(cluster.Nodes[i%3].Client().ReadRelationships(t.Context(), req)))
				if len(rows) == 0 {
					break
				}
				rows = rows[:(len(rows)+1)/2] // Any row's cursor will do.
				for _, row := range rows {
					got = append(got, textOf(row.Relationship))
				}
				c.MustWrite(testcluster.Delete(want[i]))
				req.OptionalCursor = rows[len(rows)-1].AfterResultCursor
			}
			wantSame(t, got, want)

			req.RelationshipFilter = &v1.RelationshipFilter{OptionalRelation: "banned"}
			_, err := drain(c.ReadRelationships(t.Context(), req))
			wantError(t, err, failed, "INVALID_CURSOR", "different request")
		}

		export := &v1.ExportBulkRelationshipsRequest{Consistency: at, OptionalLimit: 500}
		pages := must.Get(drain(c.ExportBulkRelationships(t.Context(), export)))
		export.OptionalCursor = pages[0].AfterResultCursor
		var got []string
		for _, page := range append(pages[:1], must.Get(drain(c.ExportBulkRelationships(t.Context(), export)))...) {
			for _, r := range page.Relationships {
				got = append(got, textOf(r))
			}
		}
		wantSame(t, got, all)
	})
}

func TestExpiredRelationshipIsGoneForReadsAndWrites(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		brief := anaViews + "[expiration:" + time.Now().Add(5*time.Second).UTC().Truncate(time.Second).Format(time.RFC3339) + "]"
		c.MustWrite(testcluster.Touch(brief))
		wantSame(t, everything(t, c), []string{brief})
		time.Sleep(7 * time.Second)
		wantSame(t, everything(t, c), nil)
		must.Get(c.WriteRelationships(t.Context(), &v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{update(create, anaViews)}}))
	})
}

// The client keeps gRPC's default limit of 4 MiB a message.
func TestLargeResultsFitDefaultClients(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		long := numbered("doc:"+strings.Repeat("x", 1000)+"%d#viewer@user:ana", 5000)
		loaded := must.Get(importAll(t, c, append(long, "doc:plan#banned@user:ana")...))
		if got := everything(t, c); len(got) != len(long)+1 {
			t.Fatalf("exported %d", len(got))
		}
		deleted := must.Get(c.DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{
			RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc", OptionalRelation: "viewer"},
		}))
		if deleted.RelationshipsDeletedCount != uint64(len(long)) || deleted.DeletionProgress != v1.DeleteRelationshipsResponse_DELETION_PROGRESS_COMPLETE {
			t.Errorf("got %v", deleted)
		}
		wantSame(t, everything(t, c), []string{"doc:plan#banned@user:ana"})

		var got []string
		watch := must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: loaded}))
		for done := false; !done; {
			message := must.Get(watch.Recv())
			for _, u := range message.Updates {
				got = append(got, textOf(u.Relationship))
			}
			done = testcluster.Revision(message.ChangesThrough) >= testcluster.Revision(deleted.DeletedAt)
		}
		wantSame(t, got, long)
	})
}
