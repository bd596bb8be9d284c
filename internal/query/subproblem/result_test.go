package subproblem

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/storage/list"
)

// Whatever is taken for well formed can be read to its end, and is written again as long as it was or shorter.
func FuzzResult(f *testing.F) {
	p := plan.Compile(must.Get(schema.Compile("definition folder {\nrelation parent: folder\npermission view = parent->view\n}")))
	set := Set{Relation: p.Type("folder").Relation("view")}
	union := list.Apply(nil, nil, []list.Edit{{Entry: list.Entry{Tag: tagOf(set.Relation, Within), Limit: 1}}})
	f.Add(appendPart(appendPart(nil, Part{set, union}), Part{List: union}))
	f.Fuzz(func(t *testing.T, body []byte) {
		r := Result{Set: set, Body: body}
		if !r.WellFormed(p) {
			return
		}
		again := Result{Set: set}
		for part := range r.Parts(p) {
			again.Body = appendPart(again.Body, part)
		}
		inputs := 0
		for range r.inputs(p) {
			inputs++
		}
		if !again.WellFormed(p) || len(again.Body) > len(body) || inputs > len(body) {
			t.Errorf("%x, with %d inputs, became %x", body, inputs, again.Body)
		}
	})
}
