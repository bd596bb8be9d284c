package api_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/node"
)

// withArrows returns a schema of about 1,000 parts for each arrow, which is quick to prepare all the same.
func withArrows(count int) string {
	types := numbered("t_%d", 1000)
	return "definition " + strings.Join(types, " { relation own: t_0 }\ndefinition ") + " { relation own: t_0 }\n" +
		"definition doc {\nrelation parent: " + strings.Join(types, " | ") + "\n" +
		strings.Join(numbered("permission p_%d = parent->own", count), "\n") + "\n}"
}

func TestASchemaIsRefusedUnlessEveryNodeHasRoomToPrepareIt(t *testing.T) {
	const small = "us-west-1"
	smallBytes := budget.LeastRoomFor(0)
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) {
		if c.RequestBytes = 0; c.Self.Name == small {
			c.RequestBytes = smallBytes
		}
	}}
	simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		write := func(arrows int) error { return errorOf(writeSchema(t.Context(), c, withArrows(arrows))) }
		wantError(t, write(100), codes.ResourceExhausted, "", small+" can spare 160")
		cluster.Nodes[1].Stop()
		wantError(t, write(100), codes.FailedPrecondition, "", small+" has not said")
		must.Do(write(1))

		smallBytes *= 2
		cluster.Nodes[1].Start()
		cluster.AwaitSettled()
		must.Do(write(100))
		cluster.Nodes[1].Stop()
		must.Do(write(99))
	})
}

func TestTheParametersOfCaveatsCountInASchemasMemory(t *testing.T) {
	simulate(t, testcluster.Options{RequestBytes: budget.LeastRoomFor(0)}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		deep := strings.Repeat("list<", 9) + "int" + strings.Repeat(">", 9)
		caveats := strings.Join(numbered("caveat c_%d(a "+deep+") { a.size() > 1 }\n", 4000), "")
		wantError(t, errorOf(writeSchema(t.Context(), c, caveats+withArrows(80))), codes.ResourceExhausted, "", "to prepare")
		must.Get(writeSchema(t.Context(), c, withArrows(80)))
	})
}

// withRelations returns a schema of 100 relations for each type, which takes 150 KB for each.
func withRelations(types int) string {
	return "use partial\ndefinition user {}\npartial roles {\n" + strings.Join(numbered("relation r_%d: user\n", 100), "") + "}\n" +
		strings.Join(numbered("definition t_%d { ...roles }\n", types), "")
}

func TestARestoreIsRefusedUnlessEveryNodeHasRoomForItsSchema(t *testing.T) {
	const small = "us-west-1"
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) {
		if c.RequestBytes = 0; c.Self.Name == small {
			c.RequestBytes = budget.LeastRoomFor(0)
		}
	}}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c, source := cluster.Nodes[0].Client(), testcluster.Start(t, testcluster.Options{}).Nodes[0].Client()
		source.MustWriteSchema(documents)
		backup := must.Get(loading.Client{Conn: source.Conn}.Backup(t.Context(), loading.Backup{}))
		lineage := must.Get(backup.Lineage.Then(backup.Token))
		begin := func(text string) error {
			return errorOf(loading.Client{Conn: c.Conn}.BeginRestore(t.Context(), loading.BeginRestore{Backup: lineage, Schema: []byte(text)}))
		}
		wantError(t, begin(withRelations(1200)), codes.ResourceExhausted, "", small+" can spare 160")
		must.Do(begin(withArrows(100))) // WriteSchema would refuse that, but it takes little.
	})
}
