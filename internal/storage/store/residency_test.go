package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/schema"
)

func TestListsMakeWayForASchemaThatHasOutgrownItsRoom(t *testing.T) {
	var text string
	for i := range 1000 {
		text += fmt.Sprintf("definition type_%d {}\n", i)
	}
	heldBytes, disk := must.Get(schema.Load(text)).HeldBytes(), vfs.NewMem()
	s := must.Get(Open(Config{FS: disk, Dir: "data"}))
	must.Do(s.Apply([]change.Record{
		{Revision: 1, Body: change.Body{Kind: change.Genesis, Cluster: new(ident.Cluster)}},
		{Revision: 2, Body: change.Body{Kind: change.Schema, Text: text}},
	}))
	must.Do(s.Close())
	// These are in quarters of what the schema holds.
	for _, c := range []struct{ lists, room, least, most int }{{16, 0, 16, 16}, {16, 8, 16, 16}, {16, 1, 11, 13}, {8, 1, 3, 5}, {4, 1, 0, 1}} {
		quarter := heldBytes / 4
		s := must.Get(Open(Config{FS: disk, Dir: "data", ListBytes: c.lists * quarter, SchemaBytes: c.room * quarter}))
		if left := s.ListBytes(); left <= 0 || left < c.least*quarter || left > c.most*quarter {
			t.Errorf("%+v: the lists have %.1f", c, float64(left)/float64(quarter))
		}
		must.Do(s.Close())
	}
}
