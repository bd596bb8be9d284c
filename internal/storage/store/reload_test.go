package store

import (
	"fmt"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
)

func TestAStoreOpensWithinItsBudgetWhateverItsDelta(t *testing.T) {
	t.Parallel()
	const docs, viewers, budget = 500, 100, 256 << 10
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
	if loaded := s.Layers().DeltaBytes(); written < 10*budget || loaded > 2*budget {
		t.Errorf("of a delta of %d bytes it loaded %d, with a budget of %d", written, loaded, budget)
	}
	writeRange(s, "doc:0#viewer@user:0", 0, 1, true)
	inMemory := func() (lists int) {
		must.Do(s.balance(t.Context(), overdue))
		for doc := range docs {
			l, _, ok := s.Layers().Get(refOf(s, "doc", fmt.Sprint(doc)), s.Applied(), new(Scratch))
			if want := viewers - 1 + min(doc, 1); ok && l.Count() != want {
				t.Fatalf("document %d has %d viewers, want %d", doc, l.Count(), want)
			} else if ok {
				lists++
			}
		}
		return lists
	}
	if n := must.Get(count(t, s)); n != docs*viewers-1 || inMemory() == docs {
		t.Errorf("it has %d relationships, or every list", n)
	}
	settle(t, s)
	if n := must.Get(count(t, s)); n != docs*viewers-1 || inMemory() < docs*3/4 {
		t.Errorf("after merges it has %d relationships, and %d lists in memory", n, inMemory())
	}
}

func TestALargeShardIsMergedInParts(t *testing.T) {
	w := newWorld(t, 1, nil)
	for range 10 {
		w.write()
	}
	w.applyAll()
	must.Do(w.store.mergeInParts(t.Context(), allSlots, 4, func() {}))
	if v := w.store.Layers(); len(v.all) != 4 || v.Memory().Depth != 1 {
		t.Errorf("it has %d bases", len(v.all))
	}
	w.compareAll()
}
