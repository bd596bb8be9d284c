package api_test

import (
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestRowsWithLargeContextsAreReadAndExportedInLittleMemory(t *testing.T) {
	for name, test := range map[string]struct {
		shortRows, largeRows int
		item                 any
		items                int
	}{
		"dense contexts":             {0, 130, true, 5000},
		"long rows after short ones": {1250, 1100, strings.Repeat("x", 24_900), 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				c.MustWriteSchema("caveat listed(xs list<any>) { true in xs } definition user {} definition doc { relation owner: user \n relation viewer: user with listed }")
				large := testcluster.Touch(numbered("doc:plan#viewer@user:u%d", test.largeRows)...)
				context := must.Get(tuple.EncodeContext(must.Get(structpb.NewStruct(map[string]any{"xs": slices.Repeat([]any{test.item}, test.items)}))))
				for i := range large {
					large[i].Caveat, large[i].Context = "listed", context
				}
				var want []string
				for page := range slices.Chunk(append(testcluster.Touch(numbered("doc:plan#owner@user:o%d", test.shortRows)...), large...), 100) {
					c.MustWrite(page)
					for _, u := range page {
						want = append(want, u.Subject.ID)
					}
				}
				withoutOverdraft(t, cluster.Nodes[0], budget.Reads)
				withoutOverdraft(t, cluster.Nodes[0], budget.Exports)

				filter := &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: "plan"}
				read := func(limit int, after *v1.Cursor) (ids []string, cursors []*v1.Cursor) {
					replies, err := drain(c.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{
						Consistency: wire.Latest(), RelationshipFilter: filter, OptionalLimit: uint32(limit), OptionalCursor: after,
					}))
					if err != nil {
						t.Fatalf("a read with the limit %d: %v", limit, err)
					}
					for _, reply := range replies {
						ids, cursors = append(ids, reply.Relationship.Subject.Object.ObjectId), append(cursors, reply.AfterResultCursor)
					}
					return ids, cursors
				}
				all, cursors := read(0, nil)
				if !slices.Equal(slices.Sorted(slices.Values(all)), slices.Sorted(slices.Values(want))) {
					t.Fatalf("read %d rows of %d", len(all), len(want))
				}
				limit := test.largeRows / 3
				if page, _ := read(limit, cursors[test.shortRows]); !slices.Equal(page, all[test.shortRows+1:][:limit]) {
					t.Errorf("a read with the limit %d gave %d rows, or the wrong ones", limit, len(page))
				}
				replies, err := drain(c.ExportBulkRelationships(t.Context(), &v1.ExportBulkRelationshipsRequest{Consistency: wire.Latest(), OptionalRelationshipFilter: filter}))
				var exported []string
				for _, reply := range replies {
					for _, row := range reply.Relationships {
						exported = append(exported, row.Subject.Object.ObjectId)
					}
				}
				if err != nil || !slices.Equal(exported, all) {
					t.Errorf("exported %d rows of %d: %v", len(exported), len(all), err)
				}
			})
		})
	}
}
