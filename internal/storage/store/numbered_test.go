package store

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"weak"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/change"
	formats "quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
)

func TestNumbersMakeRoomForListsAndChangeNone(t *testing.T) {
	const docs = 200
	s := groupsStore(t)
	for doc := range docs {
		writeRange(s, fmt.Sprintf("doc:%d#viewer@user:0", doc), doc, doc+10, false)
	}
	for shard := range shards {
		must.Do(s.merger.mergeBase(t.Context(), slotsOfShard(shard), func() {}))
	}
	must.Do(s.balance(t.Context(), overdue))
	var want [docs]list.List
	for doc := range want {
		want[doc], _ = s.Layers().InPlace(refOf(s, "doc", fmt.Sprint(doc)), s.Applied())
	}
	s.listBytes = s.ResidentBytes() * 2 / 3
	inMemory := func(by list.Numbering) (count int) {
		s.Spare(Spared{Numbers: segment.Numbers{Numbering: by, Edition: 1}})
		for len(s.layersChanged) > 0 {
			<-s.layersChanged
			must.Do(s.balance(t.Context(), overdue))
		}
		for doc := range want {
			if l, _, ok := s.Layers().Get(refOf(s, "doc", fmt.Sprint(doc)), s.Applied(), new(Scratch)); ok && bytes.Equal(l, want[doc]) {
				count++
			} else if ok {
				t.Fatalf("doc:%d has another list", doc)
			}
		}
		if s.MayGainLists(by) || s.Layers().Memory().ResidentBytes > s.listBytes {
			t.Errorf("the store may gain lists, or has too many: %+v", s.Layers().Memory())
		}
		return count
	}
	first := new(randomcase.Numbering)
	given := weak.Make(first)
	if count := inMemory(nil); count == 0 || count == docs || !s.MayGainLists(first) {
		t.Errorf("with IDs, %d of %d lists are in memory, or numbers are not awaited", count, docs)
	}
	if count, again := inMemory(first), inMemory(&randomcase.Numbering{First: 1000}); count != docs || again != docs {
		t.Errorf("with numbers, %d and then %d of %d lists are in memory", count, again, docs)
	}
	if runtime.GC(); given.Value() != nil {
		t.Error("the store keeps a numbering that has been replaced")
	}
	if count := inMemory(nil); count == 0 || count == docs {
		t.Errorf("with IDs again, %d of %d lists are in memory", count, docs)
	}
}

func TestListsThatRetainTheirSubjectsStayInMemoryUnderANewArrow(t *testing.T) {
	s := groupsStore(t)
	writeRange(s, viewer, 0, 10, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	writeRange(s, viewer, 0, 2, true)
	text := groupsSchema + "\ndefinition file { relation doc: doc\n permission view = doc->viewer }"
	applyOne(s, change.Body{Kind: change.Schema, Text: change.MarkSchema(change.WithRetained(text, []string{"doc#viewer@user"}), formats.Newest)})
	writeRange(s, viewer, 2, 3, true)
	for _, merged := range []bool{false, true} {
		must.Do(s.balance(t.Context(), overdue))
		if l, _, ok := s.Layers().Get(refOf(s, "doc", "plan"), s.Applied(), new(Scratch)); !ok || l.Count() != 7 {
			t.Errorf("the document's list is in memory: %v, with %d entries", ok, l.Count())
		}
		for user, want := range map[string]int{"1": 0, "2": 0, "3": 1} {
			ref := list.RefOf(list.Subject, s.Layers().plan.Type("user"), refOf(s, "user", user).ID)
			if l, _, ok := s.Layers().Get(ref, s.Applied(), new(Scratch)); ok != merged || ok && l.Count() != want {
				t.Errorf("the list of user:%s is in memory: %v, with %d entries", user, ok, l.Count())
			}
		}
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	}
}

func TestNumberedListsBorrowFromTheDeltaWhichIsThenMergedSooner(t *testing.T) {
	const docs = 200
	s := groupsStore(t)
	for doc := range docs {
		writeRange(s, fmt.Sprintf("doc:%d#viewer@user:0", doc), doc, doc+10, false)
	}
	for shard := range shards {
		must.Do(s.merger.mergeBase(t.Context(), slotsOfShard(shard), func() {}))
	}
	balance := func() Memory {
		must.Do(s.balance(t.Context(), overdue))
		return s.Layers().Memory()
	}
	s.Spare(Spared{Numbers: segment.Numbers{Numbering: new(randomcase.Numbering), Edition: 1}})
	whole := balance()
	s.listBytes, s.deltaBytes = 1<<20, 256<<10
	for n := 0; s.debt(s.Layers()) < 0.8; n++ {
		writeRange(s, fmt.Sprintf("doc:new%d#viewer@user:0", n), 0, 10, false)
	}
	isCrowded := func() bool {
		return slices.ContainsFunc(s.merger.backlogs(s.Layers(), s.Applied(), 0), func(b backlog) bool { return b.crowded })
	}
	for _, c := range []struct {
		percent       int
		fits, crowded bool
	}{{110, true, false}, {122, true, true}, {126, false, true}, {100, true, false}} {
		s.Reserve(s.listBytes*c.percent/100 - whole.ResidentBytes)
		if fits := balance().ResidentEntries == whole.ResidentEntries; fits != c.fits || isCrowded() != c.crowded {
			t.Errorf("%+v: the lists fit: %v, and the delta is crowded: %v", c, fits, isCrowded())
		}
		if s.WriteLimit() != 0 || s.ResidentBytes() > s.listBytes*9/8 {
			t.Errorf("%+v: writes are limited to %d, and copies lose %d bytes", c, s.WriteLimit(), s.ResidentBytes())
		}
	}
}

func TestSparedListsDoNotPushOthersOutAtAChangeOfSchema(t *testing.T) {
	s := groupsStore(t)
	writeRange(s, viewer, 0, 50, false)
	writeRange(s, "group:staff#member@user:0", 0, 10, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	v := s.Layers()
	spared := Spared{Tables: slices.Repeat([]bool{true}, 2*len(v.plan.Types)), SchemaRevision: v.schemaRevision, Plan: v.plan}
	spared.Tables[refOf(s, "doc", "plan").Table] = false
	s.Spare(spared)
	s.listBytes = v.Memory().ListBytes - 1
	for _, text := range []string{groupsSchema + "\ndefinition zone {}", "definition area {}\n" + groupsSchema} {
		applyOne(s, change.Body{Kind: change.Schema, Text: text})
		must.Do(s.balance(t.Context(), needed))
		if _, ok := s.Layers().InPlace(refOf(s, "doc", "plan"), s.Applied()); !ok {
			t.Errorf("the document's list has left memory, under the schema %s", text)
		}
	}
}

func TestSparedListsWaitIdlyWhileSlotsAreFilled(t *testing.T) {
	s := groupsStore(t)
	writeRange(s, "doc:plan#viewer@user:0", 0, 10, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	v, ref := s.Layers(), refOf(s, "doc", "plan")
	for _, l := range v.all {
		for _, table := range l.segment.Tables {
			table.Unload()
		}
	}
	s.Spare(Spared{Tables: slices.Repeat([]bool{true}, 2*len(v.plan.Types)), SchemaRevision: v.schemaRevision})
	filling := slotsOfShard((shardOf(ref.ID.Slot()) + 1) % shards)
	isLoadedAtRest := func() bool {
		for rounds := 0; len(s.layersChanged) > 0; rounds++ {
			if <-s.layersChanged; rounds == 10 {
				t.Fatal("each choice of lists asks for another")
			}
			must.Do(s.balance(t.Context(), needed))
		}
		_, ok := s.Layers().InPlace(ref, s.Applied())
		return ok
	}
	if s.Hold(allSlots.Minus(filling), filling); isLoadedAtRest() {
		t.Error("a spared list was loaded while slots were being filled")
	}
	if s.Hold(allSlots, ident.SlotSet{}); !isLoadedAtRest() {
		t.Error("a spared list was never loaded")
	}
}
