package simulated

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

func TestOnlyALargeTypeRetainsItsSubjectsUnderANewArrow(t *testing.T) {
	const before = "definition user {}\ndefinition doc { relation owner: user; }\ndefinition note { relation owner: user; }"
	const after = before + "\ndefinition file {\n\trelation about: doc | note\n\tpermission view = about->owner\n} // \x03"
	simulate(t, testcluster.Options{Configure: func(c *node.Config) { c.MergeRows = 1 }}, func(t *testing.T, cluster *testcluster.Cluster) {
		p := cluster.Nodes[0]
		p.MustStoreSchema(before)
		rows := []string{"note:one#owner@user:ana"}
		for i := range 100 {
			rows = append(rows, fmt.Sprintf("doc:%d#owner@user:ana", i))
		}
		p.Client().MustWrite(testcluster.Touch(rows...))
		cluster.Await("the documents to be merged", func() bool { return p.Node.Replica.IsLarge("doc") })
		expect := func(text string, retains bool) {
			t.Helper()
			types := p.Node.Replica.Head().Plan
			read := must(p.Client().ReadSchema(t.Context(), &v1.ReadSchemaRequest{})).GetSchemaText()
			if types.Type("doc").Retains != retains || types.Type("note").Retains || read != text {
				t.Errorf("documents retain: %v, and notes: %v, under %q", types.Type("doc").Retains, types.Type("note").Retains, read)
			}
		}
		for _, text := range []string{after, before, after, after + "\ndefinition tag {}"} {
			must(p.Node.Replica.Await(t.Context(), testcluster.Revision(p.MustStoreSchema(text))))
			expect(text, text != before)
		}
	})
}

// storeRetaining stores a schema as if all its types had been large before it had any arrow.
func storeRetaining(t *testing.T, n *node.Node, s *schema.Schema) tuple.Revision {
	var kinds []string
	for _, k := range plan.Compile(s).Kinds {
		kinds = append(kinds, k.String())
	}
	p := change.Proposal{ReadAt: must(n.Replica.Sync(t.Context())).Revision, Body: change.Body{Kind: change.Schema, Text: change.WithRetained(s.Text, kinds)}}
	rand.Read(p.ID[:])
	return must(n.Feed.Commit(t.Context(), p)).Revision
}

func TestRandomCasesMatchTheReferenceWithRetainedAndNumberedLists(t *testing.T) {
	some := shapes()
	maps.DeleteFunc(some, func(name string, _ testcluster.Options) bool {
		return !slices.Contains([]string{"merged at once", "short results", "short runs", "no copies"}, name)
	})
	onEachShape(t, some, func(t *testing.T, cluster *testcluster.Cluster) {
		r := newReplay(t, cluster)
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			c, history := randomcase.Generate(seed, randomcase.Options{Now: r.now}), reference.New()
			var written []tuple.Update
			for i, step := range c.Steps {
				if step.Schema != nil {
					step.Record(history, storeRetaining(t, cluster.Nodes[0].Node, step.Schema))
					continue
				}
				token := r.clients[0].MustWrite(step.Updates)
				written = append(written, step.Updates...)
				step.Record(history, testcluster.Revision(token))
				time.Sleep(time.Duration(i%3) * time.Second) // Lists are merged and numbered, or not.
				r.compare(c, i, history, wire.AtLeast(token), false)
			}
			removeAll(r.anyClient(), written)
		}
	})
}
