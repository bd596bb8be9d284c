package fetch

import (
	"bytes"
	"testing"

	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/check/plan"
	"quillhouse.example/pemba/internal/check/resident"
	"quillhouse.example/pemba/internal/replica"
)

// Whatever is read without failing is written back as the same bytes.
func FuzzFrames(f *testing.F) {
	one := list.Apply(nil, nil, []list.Edit{{Entry: list.Entry{Tag: 1, Limit: 1}}})
	f.Add(appendResponse(nil, 7, []resident.Reading{{List: one, From: 1, Through: 2}, {}}))
	f.Add(appendRequest(nil, 7, &list.Name{Type: &plan.Type{}, SubjectName: "ana"}, &resident.View{Snapshot: &replica.Snapshot{Revision: 3}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		in := reader{rest: frame}
		if id, readings := in.response(nil); !in.failed && !bytes.Equal(append(appendResponse(nil, id, readings), in.rest...), frame) {
			t.Error("a response changed")
		}
		in = reader{rest: frame}
		a := in.request()
		name := list.Name{Side: a.side, Type: &plan.Type{Index: a.index}, Kind: &plan.Kind{Index: a.index}, ID: a.object, SubjectName: a.subjectName}
		view := resident.View{Snapshot: &replica.Snapshot{Revision: a.revision, SchemaRevision: a.schemaRevision}}
		if !in.failed && !bytes.Equal(append(appendRequest(nil, a.id, &name, &view), in.rest...), frame) {
			t.Error("a request changed")
		}
	})
}
