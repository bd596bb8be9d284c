package preview_test

import (
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/cli/preview"
	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
)

func TestAReorderingChangesNoConditionalAnswer(t *testing.T) {
	knownbug.Expect(t, "plan-calls-reordering-a-change", "a reordering gave", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
			c := cluster.Nodes[0].Client()
			c.MustWriteSchema(documents)
			c.MustWrite(testcluster.Touch("doc:a#viewer@user:otto[office]"))
			reordered := must.Get(schema.Compile(strings.Replace(documents, "viewer + parent->view", "parent->view + viewer", 1)))
			if verdict := must.Get(preview.Plan(t.Context(), c.Conn, reordered, preview.Limits{})).Verdict(); verdict != preview.NoChange {
				t.Errorf("a reordering gave %q", verdict)
			}
		})
	})
}
