package saved

import (
	"reflect"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

var (
	twoKinds = map[string]*plan.Kind{"a": {Index: 0}, "b": {Index: 1}}
	ofTwo    = header{From: Stamp{Revision: 7}, Kinds: []recordedKind{{"a", true}, {"b", true}}}
)

func keepsAll(*plan.Kind) bool { return true }

func someRecords() []list.Resolved {
	changeOf := func(kind string, u tuple.Update) list.Change {
		return list.Change{Update: &u, Kind: twoKinds[kind], ResourceID: ident.ID{Hi: 1, Lo: 2}, SubjectID: ident.ID{Hi: 3, Lo: 1 << 63}}
	}
	guarded := tuple.Update{Tuple: tuple.Tuple{Payload: tuple.Payload{Caveat: "senior", Context: "{}", Expires: 99}}}
	return []list.Resolved{
		{
			Record:  &change.Record{Revision: 8, Time: 1 << 50, Body: change.Body{Kind: change.Write}},
			Changes: []list.Change{changeOf("a", tuple.Update{}), changeOf("b", guarded), changeOf("b", tuple.Update{Delete: true})},
		},
		{Record: &change.Record{Revision: 300, Time: 1<<50 + 1, Body: change.Body{Kind: change.Import, Data: []byte("parts")}}, Changes: []list.Change{}},
	}
}

func pieceOf(records []list.Resolved) *piece {
	p := newPiece(&replica.Snapshot{Revision: ofTwo.From.Revision}, nil, nil)
	for i := range records {
		p.add(&records[i], keepsAll)
	}
	return p
}

func TestRecordsAreReadAsTheyWereAdded(t *testing.T) {
	want := someRecords()
	must.Do(ofTwo.each(string(pieceOf(want).body), twoKinds, func(got *list.Resolved) error {
		if !reflect.DeepEqual(*got, want[0]) {
			t.Errorf("got %+v with %+v, want %+v", got.Record, got.Changes, want[0].Record)
		}
		want = want[1:]
		return nil
	}))
	if len(want) > 0 {
		t.Errorf("%d records are missing", len(want))
	}
}

func TestRecordingAWriteMakesNoGarbage(t *testing.T) {
	write, p := &someRecords()[0], newPiece(&replica.Snapshot{}, nil, make([]byte, 1<<20))
	if n := testing.AllocsPerRun(100, func() { p.add(write, keepsAll) }); n > 0 {
		t.Errorf("it makes %v allocations", n)
	}
}

func FuzzRecords(f *testing.F) {
	f.Add(string(pieceOf(someRecords()).body))
	f.Fuzz(func(t *testing.T, body string) {
		_ = ofTwo.each(body, twoKinds, func(record *list.Resolved) error {
			for _, c := range record.Changes {
				if c.Kind == nil || c.Update == nil {
					t.Errorf("a change is %+v", c)
				}
			}
			return nil
		})
	})
}
