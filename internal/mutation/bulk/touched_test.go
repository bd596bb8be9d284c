package bulk

import (
	"slices"
	"strconv"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

func TestALoadThatCannotNameAllItsListsNamesThoseOfInnerObjects(t *testing.T) {
	p, cluster := plan.Compile(must.Get(schema.Compile(`definition user {}
		definition group { relation member: user | group#member }
		definition doc { relation viewer: user | group#member }`))), new(ident.Cluster)
	for docs, namesAll := range map[int]bool{10: true, 300_000: false} {
		load := newTouchedLists(p, cluster)
		var want []list.ShortKey
		for _, validator := range []string{"a", "b"} {
			partition, key := newTouchedLists(p, cluster), tuple.MustParse("doc:plan#viewer@group:staff#member").Key
			for i := range docs / 2 {
				key.Resource.ID = validator + strconv.Itoa(i)
				partition.add(key)
			}
			partition.add(tuple.MustParse("group:" + validator + "#member@group:staff#member").Key)
			load.join(new(partition.report()).touchedLists(p))
			want = append(want, list.Shorten(ident.Of(cluster, "group", validator)))
		}
		whole, inner := list.DecodeTouched(load.encode(), p), list.DecodeInnerTouched(load.encode(), p)
		if (whole != nil) != namesAll || inner == nil {
			t.Fatalf("with %d documents it names all lists: %v, and inner ones: %v", docs, whole != nil, inner != nil)
		}
		if !slices.Contains(inner.Keys(), want[0]) || !slices.Contains(inner.Keys(), want[1]) {
			t.Errorf("with %d documents it leaves out a group", docs)
		}
		load.join(new(report).touchedLists(p))
		if load.encode() != nil {
			t.Errorf("with %d documents it names lists, though one validator could name none", docs)
		}
	}
}

func TestALoadThatCannotNameItsInnerListsNamesTheirKinds(t *testing.T) {
	p, cluster := plan.Compile(must.Get(schema.Compile(`definition user {}
		definition group { relation member: user | group#member | group#admin; relation admin: user }`))), new(ident.Cluster)
	load := newTouchedLists(p, cluster)
	for _, partition := range []struct {
		row  string
		rows int
	}{{"group:a#admin@user:ana", 1}, {"group:b#member@group:staff#member", 600_000}, {"group:c#member@user:ana", 1}} {
		lists, key := newTouchedLists(p, cluster), tuple.MustParse(partition.row).Key
		for i := range partition.rows {
			key.Resource.ID = strconv.Itoa(i)
			lists.add(key)
		}
		load.join(new(lists.report()).touchedLists(p))
	}
	record := load.encode()
	if kinds := list.DecodeInnerKinds(record, p); kinds == nil || len(kinds.Kinds()) != 3 || list.DecodeInnerTouched(record, p) != nil {
		t.Errorf("the record has %d bytes, and is read as %+v", len(record), kinds)
	}
}
