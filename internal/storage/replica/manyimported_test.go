package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAGatheringHasWholeImportsAndLeavesOutOnlyTheLargeAndTheLate(t *testing.T) {
	withSmallObjects(t, func(t *testing.T, c *testcluster.Cluster) {
		client, n, sizes := c.Nodes[0].Client(), c.Nodes[0].Node, []int{3, 500, 20, 20, 1, 20, 20, 20, 20, 2}
		before := testcluster.Revision(client.MustWrite(nil))
		for _, size := range sizes {
			var rows []*v1.Relationship
			for doc := range size {
				rows = append(rows, must.Get(wire.Relationship(grants(fmt.Sprint(doc), 0, 1)[0].Tuple)))
			}
			must.Do(importRows(t, client, rows, false))
		}
		var revisions []tuple.Revision
		must.Do(n.Feed.Replay(t.Context(), before, must.Get(n.Replica.Sync(t.Context())).Revision, func(records []change.Record) error {
			for _, r := range records {
				if r.Kind == change.Import {
					revisions = append(revisions, r.Revision)
				}
			}
			return nil
		}))
		for _, maxBytes := range []int{1, 3000, 1 << 20} {
			g := must.Get(n.Replica.GatherImported(t.Context(), revisions, maxBytes, nil))
			kept, sizeBytes := slices.Sorted(maps.Keys(g.Rows)), 0
			for _, revision := range kept {
				docs, decoder := map[string]bool{}, tuple.NewDecoder(string(g.Rows[revision]))
				for decoder.Len() > 0 {
					docs[decoder.Update().Resource.ID] = true
				}
				if sizeBytes += len(g.Rows[revision]); len(docs) != sizes[slices.Index(revisions, revision)] {
					t.Errorf("within %d bytes, the import at %d has %d rows", maxBytes, revision, len(docs))
				}
			}
			small := slices.DeleteFunc(slices.Clone(revisions), func(r tuple.Revision) bool { return slices.Contains(g.Large, r) })
			wantAll, wantNone := maxBytes == 1<<20, maxBytes == 1
			if sizeBytes > maxBytes || !slices.Equal(kept, small[:len(kept)]) || (len(kept) == len(revisions)) != wantAll || (len(kept) == 0) != wantNone {
				t.Errorf("within %d bytes, of %v it has %v in %d bytes, and %v are large", maxBytes, revisions, kept, sizeBytes, g.Large)
			}
		}
	})
}
