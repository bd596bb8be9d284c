package store

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"weak"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

func numbered(pattern string, from, to int) (tuples []tuple.Tuple) {
	for i := from; i < to; i++ {
		tuples = append(tuples, tuple.MustParse(fmt.Sprintf(pattern, i)))
	}
	return tuples
}

func refOf(s *Store, objectType, id string) list.Ref {
	return list.RefOf(list.Resource, s.Layers().plan.Type(objectType), testCluster.Of(tuple.Object{Type: objectType, ID: id}))
}

func TestTheSearchForExistingMembersReadsTheGroupOnce(t *testing.T) {
	t.Parallel()
	for _, members := range []int{2000, 20_000} {
		s := groupsStore(t)
		importTuples(t, s, numbered("group:all#member@user:u%d_old", 0, members))
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		id := ImportID{0xff}
		must.Do(stage(t, s, Partition{ID: id, Slots: allSlots, Expires: 1 << 40}, numbered("group:all#member@user:u%d_new", 0, members)))
		fs, sizeBytes := s.fs.(*countingFS), int64(0)
		for _, l := range s.openLayers() {
			sizeBytes += l.segment.SizeBytes
		}
		before := fs.readBytes.Load()
		existing := must.Get(s.FindExisting(t.Context(), []ImportID{id}, allSlots, s.Applied(), 1))
		if read := fs.readBytes.Load() - before; existing != nil || read > sizeBytes {
			t.Errorf("with %d members it found %v, and read %d bytes of files that have %d", members, existing, read, sizeBytes)
		}
	}
}

func TestMovingAKindThatHasNoRowsAsksForNoMerge(t *testing.T) {
	const text = "definition user {}\ndefinition folder { relation viewer: user }\ndefinition doc { relation viewer: user\n relation parent: folder\n%s }"
	for _, history := range []string{"never used", "emptied", "in use"} {
		s := groupsStore(t)
		applyOne(s, change.Body{Kind: change.Schema, Text: fmt.Sprintf(text, "")})
		writeRange(s, "doc:other#viewer@user:0", 0, 10, false)
		for _, remove := range map[string][]bool{"emptied": {false, true}}[history] {
			writeRange(s, "doc:plan#parent@folder:0", 0, 10, remove)
			must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		}
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		if writeRange(s, viewer, 0, 10, false); history == "in use" {
			writeRange(s, "doc:plan#parent@folder:0", 0, 1, false)
		}
		applyOne(s, change.Body{Kind: change.Schema, Text: fmt.Sprintf(text, "permission view = parent->viewer")})
		must.Do(s.balance(t.Context(), overdue))
		l, _, ok := s.Layers().Get(refOf(s, "doc", "plan"), s.Applied(), new(Scratch))
		merging := 0
		for _, b := range s.merger.backlogs(s.Layers(), s.Applied(), 0) {
			if b.urgency == overdue {
				merging++
			}
		}
		// A relationship has rows in two shards.
		if want := map[string]int{"in use": 2}[history]; merging != want || ok != (want == 0) || ok && l.Count() != 10 {
			t.Errorf("%s: %d shards are to be merged, want %d; the list is in memory: %v", history, merging, want, ok)
		}
	}
}

func TestListsStayInPlaceUnderAnyNumberOfLayers(t *testing.T) {
	s := groupsStore(t)
	writeRange(s, viewer, 0, 10, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	for i := range 100 {
		importTuples(t, s, numbered("doc:%d#viewer@user:ana", i, i+1))
	}
	must.Do(s.balance(t.Context(), overdue))
	if l, ok := s.Layers().InPlace(refOf(s, "doc", "plan"), s.Applied()); !ok || l.Count() != 10 {
		t.Errorf("the base's list is in place: %v, with %d entries", ok, l.Count())
	}
	if l, _, ok := s.Layers().Get(refOf(s, "doc", "70"), s.Applied(), new(Scratch)); !ok || l.Count() != 1 {
		t.Errorf("a layer's list is in memory: %v, with %d entries", ok, l.Count())
	}
}

func TestWhoeverKeepsOldLayersDoesNotKeepTheirListsInMemory(t *testing.T) {
	s := groupsStore(t)
	merge := func(viewers int) {
		writeRange(s, viewer, 0, viewers, false)
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		must.Do(s.balance(t.Context(), overdue))
	}
	merge(10)
	old, at, ref := s.Layers(), s.Applied(), refOf(s, "doc", "plan")
	lists := weak.Make(old.stacks[ref.ID.Slot()].resident(ref))
	if _, ok := old.InPlace(ref, at); !ok {
		t.Fatal("the list is not in memory")
	}
	merge(20)
	runtime.GC()
	if lists.Value() != nil {
		t.Error("the replaced lists are still in memory")
	}
	if l, _, ok, err := s.Read(old, ref, at, new(segment.ListReader)); err != nil || ok && l.Count() != 10 {
		t.Errorf("the old layers gave %d entries: %v", l.Count(), err)
	}
}

func TestManyPartsShareOneReadAhead(t *testing.T) {
	t.Parallel()
	s, part := groupsStore(t), numbered("doc:%d#viewer@user:ana", 0, 40)
	for i := range part {
		part[i].Caveat, part[i].Context = "wide", strings.Repeat("x", 3000)
	}
	ids := make([]ImportID, 128)
	for i := range ids {
		ids[i] = ImportID{1, byte(i)}
		must.Do(stage(t, s, Partition{ID: ids[i], Slots: allSlots, Expires: 1 << 40}, part))
	}
	fs := s.fs.(*countingFS)
	fs.longestRead.Store(0)
	must.Do(s.EachStaged(t.Context(), ids, allSlots, func(row.Position, *tuple.Tuple) error { return nil }))
	if longest := int(fs.longestRead.Load()); longest*len(ids) > readAheadBytes {
		t.Errorf("each of %d parts may hold %d bytes", len(ids), longest)
	}
}

func TestAListPastTheLimitIsAnErrorUntilItShrinksAndStopsNothingElse(t *testing.T) {
	s := groupsStore(t)
	s.Layers().maxListBytes = 1000
	writeRange(s, subgroup, 0, 100, false)
	writeRange(s, "group:small#member@group:0#member", 0, 5, false)
	writeRange(s, viewer, 0, 100, false)
	read := func(objectType, id string) (list.List, error) {
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		v, ref := s.Layers(), refOf(s, objectType, id)
		l, _, _, err := s.Read(v, ref, s.Applied(), new(segment.ListReader))
		_, buildErr := s.BuildList(v.plan, &list.Name{Type: v.plan.Type(objectType), ID: ref.ID}, s.Applied(), nil)
		if _, _, ok := v.Get(ref, s.Applied(), new(Scratch)); ok != (err == nil) || !errors.Is(buildErr, err) {
			t.Errorf("%s: Read gave %v, BuildList %v and Get %v", id, err, buildErr, ok)
		}
		return l, err
	}
	for range 2 { // The second merge copies what has not changed.
		if _, err := read("group", "top"); !errors.Is(err, list.ErrTooLong) {
			t.Fatal(err)
		}
	}
	if run, _ := must.Get(read("doc", "plan")).Next(); !run.Overflowed() || must.Get(read("group", "small")).Count() != 5 {
		t.Error("a run that can be probed has not overflowed, or a short list is wrong")
	}
	if writeRange(s, subgroup, 0, 50, true); must.Get(read("group", "top")).Count() != 50 {
		t.Error("the list that has shrunk is wrong")
	}
}

func TestAListThatImportsHaveLengthenedIsMergedAndNotSorted(t *testing.T) {
	const imports, each = 3, 500
	s := groupsStore(t)
	for i := range imports {
		importTuples(t, s, numbered("group:top#member@group:g%d#member", i*each, (i+1)*each))
	}
	applyOne(s, change.Body{Kind: change.Write, Updates: []tuple.Update{{Tuple: tuple.MustParse("group:top#member@group:g7#member"), Delete: true}}})
	v, ref, scratch := s.Layers(), refOf(s, "group", "top"), new(Scratch)
	l, _, ok, err := v.assemble(ref, s.Applied(), v.stacks[ref.ID.Slot()].delta.Newest(ref.Key()), scratch, new(segment.ListReader))
	if !ok || err != nil || l.Count() != imports*each-1 || cap(scratch.edits) >= each {
		t.Errorf("the list has %d entries, and took room for %d edits: %t, %v", l.Count(), cap(scratch.edits), ok, err)
	}
}
