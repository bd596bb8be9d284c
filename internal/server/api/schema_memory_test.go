package api_test

import (
	"context"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// leaveToAwait takes a kind's overdraft, and all but a little of what the test's key can wait for.
func leaveToAwait(t *testing.T, node *testcluster.Process, kind budget.Kind, leftBytes int) {
	client, _ := node.Node.API.Identify("Bearer " + testcluster.Key)
	withoutOverdraft(t, node, kind)
	grant := node.Node.Budget.Open(client, kind)
	t.Cleanup(grant.Close)
	impatient, cancel := context.WithCancel(t.Context())
	for cancel(); grant.Await(impatient, 16<<10) == nil; {
		continue
	}
	grant.Return(leftBytes)
}

func TestWorkOnASchemaIsChargedByItsPartsAndNotItsText(t *testing.T) {
	const small = "definition user {}"
	// It has 5 KB, and 10,000 relations.
	expanding := "use partial\n" + small + "\npartial big {\npermission view = nil\n" + strings.Join(numbered("relation r_%d: user", 100), "\n") + "\n}\n" +
		strings.Join(numbered("definition d_%d { ...big }", 100), "\n")
	dense := small + "\ndefinition doc {\nrelation own: user\n" + strings.Join(numbered("permission p_%d = own"+strings.Repeat("-own", 100), 50), "\n") + "\n}"
	failure := func(_ any, err error) error { return err }
	diff := func(text string) func(context.Context, *testcluster.Client) error {
		return func(ctx context.Context, c *testcluster.Client) error {
			return failure(c.DiffSchema(ctx, &v1.DiffSchemaRequest{Consistency: wire.Latest(), ComparisonSchema: text}))
		}
	}
	write := func(text string) func(context.Context, *testcluster.Client) error {
		return func(ctx context.Context, c *testcluster.Client) error {
			return failure(c.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: text}))
		}
	}
	for name, test := range map[string]struct {
		stored string
		kind   budget.Kind
		call   func(context.Context, *testcluster.Client) error
	}{
		"a diff to partials":    {small, budget.Reads, diff(expanding)},
		"a diff from partials":  {expanding, budget.Reads, diff(small)},
		"a diff to short terms": {small, budget.Reads, diff(dense)},
		"a write of partials":   {small, budget.Writes, write(expanding)},
		"a write over partials": {expanding, budget.Writes, write(small)},
		"reflection": {expanding, budget.Reads, func(ctx context.Context, c *testcluster.Client) error {
			return failure(c.ReflectSchema(ctx, &v1.ReflectSchemaRequest{Consistency: wire.Latest()}))
		}},
		"dependents": {expanding, budget.Reads, func(ctx context.Context, c *testcluster.Client) error {
			return failure(c.ComputablePermissions(ctx, &v1.ComputablePermissionsRequest{Consistency: wire.Latest(), DefinitionName: "user"}))
		}},
		"dependencies": {expanding, budget.Reads, func(ctx context.Context, c *testcluster.Client) error {
			return failure(c.DependentRelations(ctx, &v1.DependentRelationsRequest{Consistency: wire.Latest(), DefinitionName: "d_1", PermissionName: "view"}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				c.MustWriteSchema(test.stored)
				leaveToAwait(t, cluster.Nodes[0], test.kind, 1<<20)
				if err := test.call(t.Context(), c); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "overloaded") {
					t.Errorf("with 1 MiB left, it gave %v", err)
				}
			})
		})
	}
}

func TestASchemaThatANodeHasNoRoomToPrepareIsRefused(t *testing.T) {
	// Each of its types is 101 parts.
	withTypes := func(count int) string {
		return "use partial\ndefinition user {}\npartial big {\n" + strings.Join(numbered("relation r_%d: user", 50), "\n") + "\n}\n" +
			strings.Join(numbered("definition d_%d { ...big }", count), "\n")
	}
	simulate(t, testcluster.Options{RequestBytes: budget.LeastRoomFor(0)}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(withTypes(10))
		_, err := c.WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: withTypes(1000)})
		if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "to prepare") {
			t.Errorf("a schema of 100,000 parts gave %v", err)
		}
	})
}
