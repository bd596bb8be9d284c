package simulated

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAWildcardBanHoldsUnderTheTagOfADroppedKind(t *testing.T) {
	const (
		start   = "use expiration\ndefinition user {}\ndefinition doc {\nrelation viewer: user\n"
		before  = start + "relation guest: user with expiration\n}"
		neither = start + "}"
		after   = start + "relation locked7601: user:*\npermission view = viewer - locked7601\n}"
	)
	for name, schemas := range map[string][]string{"at once": {after}, "later": {neither, neither + "\n", after}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				node := cluster.Nodes[0]
				c := node.Client()
				c.MustWriteSchema(before)
				guests := testcluster.Touch(numbered("doc:plan#guest@user:%d", 500)...)
				for i := range guests {
					guests[i].Expires = tuple.TimeOf(time.Now().Add(time.Second))
				}
				c.MustWrite(append(guests, testcluster.Touch("doc:plan#viewer@user:ana")...))
				tagOf := func(relation string) string {
					return fmt.Sprint(node.Node.Replica.Head().Plan.Type("doc").Relation(relation).Direct[0].Tag)
				}
				dropped := tagOf("guest")
				time.Sleep(3 * time.Second)
				for _, text := range schemas {
					c.MustWriteSchema(text)
				}
				c.MustWrite(testcluster.Touch("doc:plan#locked7601@user:*"))
				if c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
					t.Error("the ban is ignored")
				}
				if reused := tagOf("locked7601"); reused != dropped {
					t.Errorf("the tags are %s and %s, so this shows nothing", dropped, reused)
				}
			})
		})
	}
}
