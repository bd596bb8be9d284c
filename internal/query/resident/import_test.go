package resident

import (
	"errors"
	"testing"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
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
	before.Adopt(empty(touched, before))
	before.Adopt(empty(other, before))
	after := f.commit(f.recordOf("doc:touched#banned@user:ana"))
	after.Adopt(empty(touched, before))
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
		before.Adopt(empty(other, before))
		if count(f.commit(change.Body{Kind: change.Import, Data: data}), other) != -1 {
			t.Errorf("a copy outlasted the record %x", data)
		}
	}
}
