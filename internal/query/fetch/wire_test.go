package fetch

import (
	"reflect"
	"testing"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Whatever is read without failing is read the same after it has been written again.
func FuzzFrames(f *testing.F) {
	one := list.Apply(nil, nil, []list.Edit{{Entry: list.Entry{Tag: 1, Limit: 1}}})
	bundle := response{number: 7, form: lists, lag: 2}
	bundle.add(one, 1, 0)
	bundle.add(nil, 2, 3)
	for _, r := range []*response{&bundle, {number: 300, form: holds}} {
		var frame responseFrame
		frame.add(r)
		f.Add(frame.bytes)
	}
	for _, a := range []asking{{form: byte(list.Probe), subjectName: "ana"}, {moment: moment{3, 2, 1, 4}, form: questionForm, held: one}} {
		f.Add(encode(&a))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var got, again response
		in := reader{rest: frame}
		if in.response(&got); !in.failed {
			var out responseFrame
			out.add(&got)
			in = reader{rest: out.bytes}
			if in.response(&again); in.failed || !reflect.DeepEqual(got, again) {
				t.Errorf("the response %+v became %+v", got, again)
			}
		}
		var asked, askedAgain asking
		in = reader{rest: frame}
		if in.request(&asked); !in.failed && asked.index|asked.subjectType < 1<<32 {
			in = reader{rest: encode(&asked)}
			if in.request(&askedAgain); in.failed || !reflect.DeepEqual(asked, askedAgain) {
				t.Errorf("the request %+v became %+v", asked, askedAgain)
			}
		}
	})
}

func encode(a *asking) []byte {
	index := uint32(a.index)
	name := list.Name{Side: list.Side(a.form), Type: &plan.Type{Index: index}, Kind: &plan.Kind{Index: index}, ID: a.object, SubjectName: a.subjectName}
	if a.form == questionForm {
		name.Instead = &list.Question{
			Relation: &plan.Relation{Index: index}, SubjectType: &plan.Type{Index: uint32(a.subjectType)}, Subject: a.subject, Held: a.held,
		}
	}
	var frame requestFrame
	snapshot := &replica.Snapshot{Revision: a.revision, SchemaRevision: a.schemaRevision, Time: a.time}
	snapshot.Plan = &plan.Plan{Fingerprint: a.fingerprint}
	frame.add(&name, &resident.View{Snapshot: snapshot})
	return frame.bytes
}
