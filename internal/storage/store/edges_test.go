package store

import (
	"fmt"
	"maps"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

type foundEdge struct {
	kind              int
	resource, subject ident.ID
	payload           tuple.Payload
}

var edgeKinds = []tuple.Filter{
	{ResourceType: "doc", Relation: "own", SubjectType: "docs", HasSubjectRelation: true},
	{ResourceType: "doc", Relation: "own", SubjectType: "doc", HasSubjectRelation: true},
	{ResourceType: "doc", Relation: "owner", SubjectType: "doc", SubjectID: tuple.Wildcard, HasSubjectRelation: true},
	{ResourceType: "doc", Relation: "owner", SubjectType: "docs", HasSubjectRelation: true},
}

func addEdge(edges map[foundEdge]int, t tuple.Tuple) {
	for kind, f := range edgeKinds {
		if f.Matches(t.Key) && (t.Subject.ID == tuple.Wildcard) == (f.SubjectID != "") {
			edges[foundEdge{kind, testCluster.Of(t.Resource), testCluster.Of(t.Subject.Object), t.Payload}]++
		}
	}
}

// edgesInPages ends the scan's pages at random edges.
func (w *world) edgesInPages(scan func(after row.Position, visit EdgeVisitor) (row.Position, error)) map[foundEdge]int {
	edges := map[foundEdge]int{}
	for after, more := row.Position(nil), true; more; more = after != nil {
		after = must.Get(scan(after, func(kind int, resource, subject ident.ID, payload tuple.Payload) bool {
			edges[foundEdge{kind, resource, subject, payload}]++
			return w.random.IntN(5) > 0
		}))
	}
	return edges
}

func (w *world) compareEdges(at tuple.Revision) {
	want := map[foundEdge]int{}
	for key, payload := range w.snapshots[at] {
		addEdge(want, tuple.Tuple{Key: key, Payload: payload})
	}
	got := w.edgesInPages(func(after row.Position, visit EdgeVisitor) (row.Position, error) {
		return w.store.ScanEdges(w.Context(), edgeKinds, allSlots, at, after, visit)
	})
	if !maps.Equal(got, want) {
		w.Fatalf("revision %d has %d edges, and %d others were found", at, len(want), len(got))
	}
	if w.log[at-1].Kind != change.Import {
		return
	}
	clear(want)
	must.Get(w.store.ScanImport(w.Context(), tuple.Filter{}, allSlots, at, nil, func(_ ident.Slot, u *tuple.Update) bool {
		addEdge(want, u.Tuple)
		return true
	}))
	got = w.edgesInPages(func(after row.Position, visit EdgeVisitor) (row.Position, error) {
		return w.store.ScanImportedEdges(w.Context(), edgeKinds, allSlots, at, after, visit)
	})
	if !maps.Equal(got, want) {
		w.Fatalf("the import at %d has %d edges, and %d others were found", at, len(want), len(got))
	}
}

func TestEdgesAreThoseOfTheModelWhetherOrNotTheyAreSkimmed(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, nil)
			for range 10 {
				pick(w.random, w.write, w.write, func() { w.loadSpilled(nil) }, func() { w.load(w.randomParts(), w.store) })()
				w.applyAll()
				if must.Do(w.store.merger.promote()); w.random.IntN(3) == 0 {
					must.Do(w.store.merger.mergeBase(t.Context(), w.slots(), func() {}))
				}
			}
			for at := tuple.Revision(2); at <= w.head(); at++ {
				w.compareEdges(at)
			}
		})
	}
}
