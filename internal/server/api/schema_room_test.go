package api_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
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
