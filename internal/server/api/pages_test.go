package api_test

import (
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAFullyConsistentPageOfAReadIsOfTheNewestSnapshot(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(numbered("doc:%d#viewer@user:ana", 30)...))
		read := func(at *v1.Consistency, cursor *v1.Cursor) (rows []string, first *v1.ReadRelationshipsResponse) {
			replies := must.Get(drain(cluster.Nodes[1].Client().ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{
				Consistency: at, RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}, OptionalCursor: cursor,
			})))
			for _, reply := range replies {
				rows = append(rows, textOf(reply.GetRelationship()))
			}
			return rows, replies[0]
		}
		all, first := read(wire.Latest(), nil)
		revoked := c.MustWrite(testcluster.Delete(all[1:10]...))

		rest, second := read(wire.Latest(), first.GetAfterResultCursor())
		if !slices.Equal(rest, all[10:]) || testcluster.Revision(second.GetReadAt()) < testcluster.Revision(revoked) {
			t.Errorf("after %v, the rest was read at %v as %v, want %v", revoked, second.GetReadAt(), rest, all[10:])
		}
		for _, at := range []*v1.Consistency{nil, wire.Exactly(first.GetReadAt())} {
			if rest, second := read(at, first.GetAfterResultCursor()); !slices.Equal(rest, all[1:]) || second.GetReadAt().GetToken() != first.GetReadAt().GetToken() {
				t.Errorf("with {%v}, the rest was read at %v as %v, want the first page's snapshot", at, second.GetReadAt(), rest)
			}
		}
	})
}

func TestTheRestOfAFullyConsistentExportIsTrueOfBothSnapshotsOrRefused(t *testing.T) {
	const rows = 100
	export := func(t *testing.T, c *testcluster.Client, at *v1.Consistency, cursor *v1.Cursor) (listed []string, first *v1.Cursor, _ error) {
		pages, err := drain(c.ExportBulkRelationships(t.Context(), &v1.ExportBulkRelationshipsRequest{Consistency: at, OptionalCursor: cursor, OptionalLimit: 1}))
		for _, page := range slices.Backward(pages) {
			listed, first = slices.Insert(listed, 0, textOf(page.GetRelationships()[0])), page.GetAfterResultCursor()
		}
		return listed, first, err
	}
	for name, test := range map[string]struct {
		// row is the one that changes, in the export's order.
		row            int
		added, expires bool
	}{
		"a deletion behind the cursor": {row: 0},
		"a deletion":                   {row: 50},
		"a deletion of the last":       {row: rows - 1},
		"an addition":                  {row: 50, added: true},
		"an addition at the end":       {row: rows - 1, added: true},
		"a new expiry":                 {row: 50, expires: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, sharded, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
				c.MustWrite(testcluster.Touch(numbered("doc:%d#viewer@user:ana", rows)...))
				order, _, _ := export(t, c, wire.Latest(), nil)
				change := testcluster.Delete(order[test.row])
				if test.added {
					c.MustWrite(change)
					change = testcluster.Touch(order[test.row])
				} else if test.expires {
					change = testcluster.Touch(order[test.row] + "[expiration:" + time.Now().Add(time.Hour).UTC().Format(time.RFC3339) + "]")
				}
				all, cursor, _ := export(t, c, wire.Latest(), nil)
				c.MustWrite(change)

				rest, _, err := export(t, c, wire.Latest(), cursor)
				want := all[1:]
				if test.row > 0 {
					wantError(t, err, failed, "INVALID_CURSOR", "no consistency")
					want, err = all[1:test.row], nil
				}
				if err != nil || !slices.Equal(rest, want) {
					t.Errorf("the rest is %v, %v; want %v", rest, err, want)
				}
				if rest, _, err := export(t, c, nil, cursor); err != nil || !slices.Equal(rest, all[1:]) {
					t.Errorf("with no consistency, the rest is %v, %v; want %v", rest, err, all[1:])
				}
			})
		})
	}
}
