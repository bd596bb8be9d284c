package store

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
)

func TestAnObjectCanBeReadAfterAnArrowIsAddedOverItsRelation(t *testing.T) {
	knownbug.Expect(t, "object-past-its-limit", "divide them among several objects", func(t *testing.T) {
		s := groupsStore(t)
		s.Layers().maxListBytes = 1000
		const start = "definition user {}\ndefinition group { relation member: user }\ndefinition doc { relation parent: group\n"
		applyOne(s, change.Body{Kind: change.Schema, Text: start + "}"})
		writeRange(s, "doc:plan#parent@group:0", 0, 100, false)
		applyOne(s, change.Body{Kind: change.Schema, Text: start + "permission view = parent->member }"})
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		if _, _, _, err := s.Read(s.Layers(), refOf(s, "doc", "plan"), s.Applied(), new(segment.ListReader)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAnObjectsSizeCountsItsOwnRowsMergedOrNot(t *testing.T) {
	s := groupsStore(t)
	writeRange(s, subgroup, 0, 1000, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	writeRange(s, subgroup, 1000, 1500, false)
	if size := s.ObjectBytes(tuple.Object{Type: "group", ID: "top"}); size < 1500*16 || size > 1510*16 {
		t.Errorf("1,500 subgroups take %d bytes", size)
	}
	if size := s.ObjectBytes(tuple.Object{Type: "group", ID: "other"}); size != 0 {
		t.Errorf("an object beside it takes %d bytes", size)
	}
	s.limits.ObjectBytes = 1500 * 16
	if s.ObjectBytes(tuple.Object{Type: "group", ID: "top"}); s.merger.deadShards.Load() == 0 {
		t.Error("a full object with unmerged rows has not asked for a merge")
	}
}

func TestDirectSubjectsNeverMakeAListTooLong(t *testing.T) {
	s := groupsStore(t)
	s.Layers().maxListBytes = 1000
	applyOne(s, change.Body{Kind: change.Schema, Text: "definition user {}\ndefinition group { relation member: user }\n" +
		"definition doc { relation editor: user\n relation viewer: group#member }"})
	writeRange(s, "doc:plan#editor@user:0", 0, 60, false)
	writeRange(s, "doc:plan#viewer@group:0#member", 0, 40, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	if l, _, _, err := s.Read(s.Layers(), refOf(s, "doc", "plan"), s.Applied(), new(segment.ListReader)); err != nil || l.Count() != 40 {
		t.Errorf("the list has %d entries: %v", l.Count(), err)
	}
}

func TestAnObjectsSizeIsKnownInACopyOfEitherFormatWithoutARead(t *testing.T) {
	for _, level := range []byte{3, 4} {
		source := groupsStore(t)
		applyOne(source, change.Body{Kind: change.Placement, Data: []byte{level}})
		for group := range 20 {
			writeRange(source, fmt.Sprintf("group:%d#member@group:0#member", group), 0, 100*group, false)
		}
		for range 2 { // The second merge carries the lists over.
			must.Do(source.merger.mergeBase(t.Context(), allSlots, func() {}))
		}
		var frames pipe
		must.Get(source.Export(t.Context(), allSlots, frames.send))
		s := emptyAt(t, source)
		s.listBytes = 0
		must.Get(s.Ingest(t.Context(), allSlots, frames.recv, atOnce))
		read := s.fs.(*countingFS).readBytes.Load()
		for group := 3; group < 20; group++ {
			if size := s.ObjectBytes(tuple.Object{Type: "group", ID: fmt.Sprint(group)}); size < 1600*group || size > 1600*group+64 {
				t.Errorf("at level %d, %d subgroups take %d bytes", level, 100*group, size)
			}
		}
		if s.fs.(*countingFS).readBytes.Load() != read {
			t.Error("it read a file")
		}
	}
}

const paddedListBytes = 1000 * 24_000

var paddedViewer = `doc:plan#viewer@group:0#member[padded:{"pad":"` + strings.Repeat("x", 24_000) + `"}]`

// paddedStore returns one with some memory for lists, and a short merged list that a thousand unmerged rows have made long.
func paddedStore(t *testing.T, listBytes int) *Store {
	s := groupsStore(t)
	s.listBytes = listBytes
	applyOne(s, change.Body{Kind: change.Schema, Text: "caveat padded(pad string) { pad != '' }\ndefinition user {}\n" +
		"definition group { relation member: user }\ndefinition doc { relation viewer: group#member with padded }"})
	writeRange(s, paddedViewer, 0, 1, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	must.Do(s.balance(t.Context(), overdue))
	writeRange(s, paddedViewer, 1, 1000, false)
	return s
}

// copiesMadeBy returns how many times the size of that list some work allocates.
func copiesMadeBy(work func()) float64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return float64(after.TotalAlloc-before.TotalAlloc) / paddedListBytes
}

// copiesOfALongList returns that for a read, after so many edits.
func copiesOfALongList(t *testing.T, edits int) float64 {
	s := paddedStore(t, 0)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	writeRange(s, paddedViewer, 1000, 1000+edits, false)
	return copiesMadeBy(func() {
		if l, _, _, err := s.Read(s.Layers(), refOf(s, "doc", "plan"), s.Applied(), new(segment.ListReader)); err != nil || l.Count() != 1000+edits {
			t.Fatalf("the list has %d entries: %v", l.Count(), err)
		}
	})
}

func TestALongListIsNotGrownBySteps(t *testing.T) {
	for edits, most := range []float64{4, 5} {
		if copies := copiesOfALongList(t, edits); copies > most {
			t.Errorf("with %d edits, a read took %.1f times the list's size", edits, copies)
		}
	}
}

func TestASmallNodeLeavesALongListOnDisk(t *testing.T) {
	s := paddedStore(t, 3*paddedListBytes)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	merged := s.Layers().Memory()
	must.Do(s.balance(t.Context(), overdue))
	if balanced := s.Layers().Memory(); max(merged.ResidentBytes, balanced.ResidentBytes) > paddedListBytes/2 {
		t.Errorf("the list is in memory: %+v, and then %+v", merged, balanced)
	}
	writeRange(s, paddedViewer, 1000, 1001, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	l, _, _, err := s.Read(s.Layers(), refOf(s, "doc", "plan"), s.Applied(), new(segment.ListReader))
	if size := s.ObjectBytes(tuple.Object{Type: "doc", ID: "plan"}); err != nil || l.Count() != 1001 || size < len(l) || size > len(l)+32 {
		t.Errorf("the list has %d entries in %d bytes, and its index says %d: %v", l.Count(), len(l), size, err)
	}
}

func TestAListIsBuiltFromRowsOnlyAsFarAsItIsAdmitted(t *testing.T) {
	s, noRoom, told := paddedStore(t, 0), errors.New("no room"), 0
	p := s.Layers().plan
	_, err := s.BuildList(p, &list.Name{Type: p.Type("doc"), ID: refOf(s, "doc", "plan").ID}, s.Applied(), func(sizeBytes int) error {
		if told = sizeBytes; told > 3<<20 {
			return noRoom
		}
		return nil
	})
	if !errors.Is(err, noRoom) || told > 5<<20 {
		t.Errorf("after %d bytes, it gave %v", told, err)
	}
}

func TestAReadDoesNotHoldAllOfALongList(t *testing.T) {
	knownbug.Expect(t, "large-object-takes-all-memory", "times the list's size", func(t *testing.T) {
		if copies := copiesOfALongList(t, 0); copies >= 1 {
			t.Errorf("a read took %.1f times the list's size", copies)
		}
	})
}
