package store

import (
	"reflect"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
)

func recordWith(data []byte) *change.Record { return &change.Record{Body: change.Body{Data: data}} }

func TestTheFirstReleasesImportRecordIsRead(t *testing.T) {
	part := ImportID{1}
	if got := must.Get(LoadOf(recordWith(slices.Concat([]byte{1}, part[:])))); !reflect.DeepEqual(got, Load{Parts: []ImportID{part}}) {
		t.Errorf("it gave %v", got)
	}
}

func FuzzLoadOf(f *testing.F) {
	f.Add(Load{ID: ImportID{9}, Parts: []ImportID{{1}, {2}}, Touched: []byte("lists")}.RecordData())
	f.Fuzz(func(t *testing.T, data []byte) {
		if load, err := LoadOf(recordWith(data)); err == nil && !slices.Equal(must.Get(LoadOf(recordWith(load.RecordData()))).RecordData(), load.RecordData()) {
			t.Fatal("the record changes when it is written again")
		}
	})
}
