package api_test

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/storage/replica"
)

func TestAScanOfSmallPagesFindsEveryRowOnce(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 3, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustAllow(wire.AtLeast(c.MustWrite(testcluster.Touch(numbered("doc:%d#viewer@user:ana", 500)...))), "doc:1#view@user:ana")
		r := cluster.Nodes[0].Node.Replica
		for _, pageBytes := range []int{1, 2000} {
			seen, ctx := map[string]int{}, replica.WithPageBytes(t.Context(), pageBytes)
			for after, isFirst := replica.Cursor(""), true; isFirst || after != ""; isFirst = false {
				page, next, err := r.Scan(ctx, r.Head(), tuple.Filter{ResourceType: "doc"}, after, 4096)
				if must.Do(err); len(page) > pageBytes/20+1 {
					t.Fatalf("a page of %d bytes has %d rows", pageBytes, len(page))
				}
				for _, row := range page {
					if seen[row.Resource.ID]++; seen[row.Resource.ID] > 1 {
						t.Fatalf("%s came twice", row.Resource)
					}
				}
				after = next
			}
			if len(seen) != 500 {
				t.Errorf("pages of %d bytes gave %d rows", pageBytes, len(seen))
			}
		}
	})
}
