package fetch

import (
	"reflect"
	"testing"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Whatever is read without failing is read the same after it has been written again.
func FuzzFrames(f *testing.F) {
	one := list.Apply(nil, nil, []list.Edit{{Entry: list.Entry{Tag: 1, Limit: 1}}})
	for _, r := range []*response{{number: 7, given: true, lag: 2, age: 1, list: one}, {number: 300}} {
		var frame responseFrame
		frame.add(r)
		f.Add(frame.bytes)
	}
	f.Add(encode(&asking{moment: moment{3, 2, 1, 4}, form: byte(list.Probe), subjectName: "ana"}))
	f.Add(encode(&asking{form: wideForm, widening: 2, costly: true}))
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
		if in.request(&asked); !in.failed && asked.index < 1<<32 {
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
	var frame requestFrame
	snapshot := &replica.Snapshot{Revision: a.revision, SchemaRevision: a.schemaRevision, Time: a.time, Format: format.Newest}
	snapshot.Plan = &plan.Plan{Fingerprint: a.fingerprint}
	name.Widening = a.widening
	frame.add(&question{Name: name, at: snapshot, costly: a.costly})
	return frame.bytes
}

func TestACostlyRequestIsMarked(t *testing.T) {
	for _, costly := range []bool{false, true} {
		var frame requestFrame
		frame.add(&question{Name: list.Name{Type: new(plan.Type)}, at: &replica.Snapshot{Plan: new(plan.Plan)}, costly: costly})
		var got asking
		in := reader{rest: frame.bytes}
		if in.request(&got); in.failed || got.costly != costly {
			t.Errorf("a request whose mark is %v was read as %+v", costly, got)
		}
	}
}
