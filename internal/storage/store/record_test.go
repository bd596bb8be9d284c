package store

import (
	"reflect"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/change"
)

func recordWith(data []byte) *change.Record { return &change.Record{Body: change.Body{Data: data}} }

func TestEarlierImportRecordsAreRead(t *testing.T) {
	load, part := ImportID{9}, ImportID{1}
	for _, c := range []struct {
		data []byte
		want Load
	}{
		{slices.Concat([]byte{1}, part[:]), Load{Parts: []ImportID{part}}},
		{slices.Concat([]byte{2}, load[:], part[:], load[:]), Load{ID: load, Parts: []ImportID{part, load}}},
	} {
		if got := must(LoadOf(recordWith(c.data))); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%x gave %v", c.data, got)
		}
	}
}

func FuzzLoadOf(f *testing.F) {
	f.Add(Load{ID: ImportID{9}, Parts: []ImportID{{1}, {2}}, Touched: []byte("lists")}.RecordData())
	f.Fuzz(func(t *testing.T, data []byte) {
		if load, err := LoadOf(recordWith(data)); err == nil && !slices.Equal(must(LoadOf(recordWith(load.RecordData()))).RecordData(), load.RecordData()) {
			t.Fatal("the record changes when it is written again")
		}
	})
}
