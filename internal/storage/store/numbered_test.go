package store

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"weak"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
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
		must.Do(s.mergeBase(t.Context(), slotsOfShard(shard), func() {}))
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
