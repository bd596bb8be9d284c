package cover

import (
	"fmt"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/query/lookup"
)

// A cover reads all that its subject reaches, which may be far more than it holds. This finds what grows faster still.
func TestACoverCostsNoMoreThanTheData(t *testing.T) {
	const few, floor, queries = 100, 1000, 4
	for seed := range *seeds / 6 {
		err := randomcase.GenerateSkewed(seed, randomcase.Options{Now: now}).Cliff(few, floor, func(c *randomcase.Case) (costs []randomcase.Cost) {
			for _, asked := range c.Queries[:queries] {
				w, q := worldOf(c), Query{ResourcesQuery: lookup.ResourcesQuery{Type: asked.Resource.Type, Permission: asked.Permission, Subject: asked.Subject, Context: asked.Context}}
				for _, name := range []string{"parent", "scope"} {
					if w.Schema.Definition(q.Type).Relation(name) != nil {
						q.Through = append(q.Through, name)
					}
				}
				cost := randomcase.Cost{Followed: len(w.tuples)}
				if _, err := w.engine().Cover(t.Context(), w.snapshot, q); err == nil {
					cost.Steps = int(w.seeks.Load() + w.checks.Load())
					for _, links := range w.read {
						cost.Steps += links
					}
				}
				costs = append(costs, cost)
			}
			return costs
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestACoverOfFewObjectsDoesNotReadAllThatLeadsToThem(t *testing.T) {
	knownbug.Expect(t, "calls-read-their-larger-side", "links for one document", func(t *testing.T) {
		const folders = 200
		var rows []string
		for i := range folders {
			rows = append(rows, fmt.Sprintf("folder:%d#viewer@user:ana", i), fmt.Sprintf("doc:all#parent@folder:%d", i))
		}
		w := worldOf(caseOf(foldersWith(withBans, "permission view = parent->view"), rows))
		if got := describe(must.Get(w.engine().Cover(t.Context(), w.snapshot, anaViews()))); got != "exact ids[all]" {
			t.Fatalf("the cover is %s", got)
		}
		if links := w.read["folder#viewer"]; links >= folders {
			t.Errorf("it read %d links for one document", links)
		}
	})
}
