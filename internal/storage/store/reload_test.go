package store

import (
	"fmt"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
)

func TestAStoreOpensWithinItsBudgetWhateverItsDelta(t *testing.T) {
	const docs, viewers, budget = 200, 100, 256 << 10
	s := groupsStore(t)
	s.mergeRowsAtLeast = DefaultMergeRows
	for doc := range docs {
		writeRange(s, fmt.Sprintf("doc:%d#viewer@user:0", doc), 0, viewers, false)
	}
	written := s.Layers().DeltaBytes()
	must.Do(s.Close())
	s = must.Get(Open(Config{FS: s.fs, Dir: s.dir, DeltaBytes: budget, MergeRows: 1}))
	defer s.Close()
	s.Hold(allSlots, ident.SlotSet{})
	if loaded := s.Layers().DeltaBytes(); written < 4*budget || loaded > 2*budget {
		t.Errorf("of a delta of %d bytes it loaded %d, with a budget of %d", written, loaded, budget)
	}
	writeRange(s, "doc:0#viewer@user:0", 0, 1, true)
	inMemory := func() (lists int) {
		must.Do(s.balance(t.Context(), overdue))
		for doc := range docs {
			l, _, found := s.Layers().Get(refOf(s, "doc", fmt.Sprint(doc)), s.Applied(), new(Scratch))
			if !found {
				continue
			}
			if lists++; l.Count() != viewers-1+min(doc, 1) {
				t.Fatalf("document %d has %d viewers", doc, l.Count())
			}
		}
		return lists
	}
	inMemory()
	settle(t, s)
	if rows, lists := must.Get(count(t, s)), inMemory(); rows != docs*viewers-1 || lists == 0 {
		t.Errorf("after merges it has %d relationships, and %d lists in memory", rows, lists)
	}
}

func TestAStartingStoreLeavesSparedListsForLater(t *testing.T) {
	s := groupsStore(t)
	writeRange(s, viewer, 0, 100, false)
	writeRange(s, subgroup, 0, 100, false)
	settle(t, s)
	doc, group := refOf(s, "doc", "plan"), refOf(s, "group", "top")
	spared := Spared{Tables: make([]bool, 2*len(s.Layers().plan.Types)), SchemaRevision: s.Layers().schemaRevision}
	spared.Tables[group.Table] = true
	s.Spare(spared)
	s.Reserve(2 * s.listBytes)
	must.Do(s.balance(t.Context(), needed))
	s.Reserve(0)
	for _, level := range []urgency{overdue, needed} {
		must.Do(s.balance(t.Context(), level))
		_, _, hasDoc := s.Layers().Get(doc, s.Applied(), new(Scratch))
		_, _, hasGroup := s.Layers().Get(group, s.Applied(), new(Scratch))
		if !hasDoc || hasGroup != (level == needed) {
			t.Errorf("at urgency %d, the document's list is in memory: %v, and the group's: %v", level, hasDoc, hasGroup)
		}
	}
}
