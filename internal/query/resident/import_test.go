package resident

import (
	"errors"
	"testing"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/nest"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/store"
)

func (f *follower) recordOf(text string) change.Body {
	touched := list.NewTouched(f.head.Plan, &f.cluster)
	touched.Add(tuple.MustParse(text).Key)
	return change.Body{Kind: change.Import, Data: store.Load{Parts: []store.ImportID{{1}}, Touched: touched.Encode()}.RecordData()}
}

func TestAnImportEndsOnlyTheRangesOfItsLists(t *testing.T) {
	f := follow(t)
	touched, other, before := f.id("doc", "touched"), f.id("doc", "other"), f.tick()
	before.Adopt(true, empty(touched, before), empty(other, before))
	after := f.commit(f.recordOf("doc:touched#banned@user:ana"))
	after.Adopt(false, empty(touched, before))
	if _, outdated := after.Outdated(touched); outdated || count(after, touched) != -1 || count(before, touched) != 0 || count(after, other) != 0 {
		t.Error("the touched list must be there before the import alone, and the other throughout")
	}
	for key, want := range map[list.Key]error{touched: ErrBehind, other: nil} {
		if _, err := after.Advance(empty(key, before)); !errors.Is(err, want) {
			t.Errorf("a fetch that was in flight gave %v, want %v", err, want)
		}
	}
}

func TestAnImportThatNamesNoListsUnderThisPlanEndsEveryRange(t *testing.T) {
	f := follow(t)
	underAnotherPlan := f.recordOf("doc:touched#banned@user:ana")
	f.setSchema(groupsSchema + "definition tag { relation owner: user }")
	for _, data := range [][]byte{underAnotherPlan.Data, store.ImportID{1}.RecordData(), store.Load{Parts: []store.ImportID{{1}}}.RecordData()} {
		other, before := f.id("doc", "other"), f.tick()
		before.Adopt(false, empty(other, before))
		if count(f.commit(change.Body{Kind: change.Import, Data: data}), other) != -1 {
			t.Errorf("a copy outlasted the record %x", data)
		}
	}
}

func TestAnImportDropsOnlyTheClosuresAboveItsEdges(t *testing.T) {
	f := follow(t)
	start := f.tick()
	start.Adopt(false, empty(f.id("group", "a"), start), empty(f.id("group", "b"), start), empty(f.id("group", "c"), start))
	isSure := func(v *View, group string) bool {
		root := nest.Set{ID: f.id("group", group), Relation: v.Plan.Type("group").Relation("member")}
		v.Nests.Learn(root)
		_, sure := v.Nests.Holds(root, nil, v.Revision, 0)
		return sure
	}
	if nested := f.write("group:a#member@group:b#member", false); !isSure(nested, "a") || !isSure(nested, "c") {
		t.Fatal("the closures were not derived")
	}
	if !isSure(f.commit(f.recordOf("group:b#member@user:ana")), "a") {
		t.Error("a new member cost a closure")
	}
	if after := f.commit(f.recordOf("group:b#member@group:new#member")); isSure(after, "a") || !isSure(after, "c") {
		t.Error("a new subgroup must cost the closure above it, and no other")
	}
}
