package simulated

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAnOldSnapshotKeepsItsBansOnceTheirRelationIsDroppedAndTheirImportMerged(t *testing.T) {
	const (
		before = "use expiration\ndefinition user {}\ndefinition doc {\nrelation viewer: user\nrelation banned: user with expiration\npermission view = viewer - banned\n}"
		after  = "definition user {}\ndefinition doc {\nrelation viewer: user\npermission view = viewer\n}"
		docs   = 20
	)
	simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(before)
		c.MustWrite(testcluster.Touch(numbered("doc:%d#viewer@user:ana", docs)...))
		var bans []string
		for _, text := range numbered("doc:%d#banned@user:ana", docs) {
			ban := tuple.MustParse(text)
			ban.Expires = tuple.TimeOf(time.Now().Add(5 * time.Second))
			bans = append(bans, ban.String())
		}
		banned := overwriteWith(t, c, stagePart(t, c, bans...))
		time.Sleep(10 * time.Second)
		c.MustWriteSchema(after)
		for i := range 6 {
			overwriteWith(t, c, stagePart(t, c, numbered(fmt.Sprint("doc:other", i, "-%d#viewer@user:bo"), docs)...))
		}
		time.Sleep(2 * time.Second)
		for _, text := range numbered("doc:%d#view@user:ana", docs) {
			for range 5 {
				if !c.MustAllow(wire.Latest(), text) {
					t.Fatalf("%s is denied without its ban", text)
				}
			}
			if c.MustAllow(wire.Exactly(banned), text) {
				t.Errorf("%s is allowed at the snapshot of its ban", text)
			}
		}
	})
}
