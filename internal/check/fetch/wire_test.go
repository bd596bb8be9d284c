package fetch

import (
	"reflect"
	"testing"

	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/check/plan"
	"quillhouse.example/pemba/internal/check/resident"
	"quillhouse.example/pemba/internal/replica"
)

// Whatever is read without failing is read the same after it has been written again.
func FuzzFrames(f *testing.F) {
	one := list.Apply(nil, nil, []list.Edit{{Entry: list.Entry{Tag: 1, Limit: 1}}})
	f.Add(appendResponse(nil, 7, bundle{[]resident.Reading{{List: one, From: 1, Through: 2}, {Through: 2}}, []uint64{0, 3}}))
	f.Add(appendRequest(nil, 7, &list.Name{Type: &plan.Type{}, SubjectName: "ana"}, &resident.View{Snapshot: &replica.Snapshot{Revision: 3}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var got, again bundle
		in := reader{rest: frame}
		if id := in.response(&got); !in.failed {
			in = reader{rest: appendResponse(nil, id, got)}
			if in.response(&again) != id || in.failed || !reflect.DeepEqual(got.readings, again.readings) {
				t.Error("a response changed")
			}
		}
		in = reader{rest: frame}
		if a := in.request(); !in.failed {
			name := list.Name{Side: a.side, Type: &plan.Type{Index: a.index}, Kind: &plan.Kind{Index: a.index}, ID: a.object, SubjectName: a.subjectName}
			view := resident.View{Snapshot: &replica.Snapshot{Revision: a.revision, SchemaRevision: a.schemaRevision}}
			if in = (reader{rest: appendRequest(nil, a.id, &name, &view)}); in.request() != a {
				t.Error("a request changed")
			}
		}
	})
}
