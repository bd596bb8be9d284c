package store

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

const smallRoomBytes = 256 << 10

func storeWithLittleRoom(t *testing.T) *Store {
	s := groupsStore(t)
	s.rewriting = rewriting{smallRoomBytes, semaphore.NewWeighted(smallRoomBytes)}
	return s
}

// withContexts returns a grant for each of a range of documents, with a context of 1 KiB.
func withContexts(from, to int) (tuples []tuple.Tuple) {
	for t := tuple.MustParse(viewer); from < to; from++ {
		t.Resource.ID, t.Caveat, t.Context = strconv.Itoa(from), "note", strings.Repeat("x", 1<<10)
		tuples = append(tuples, t)
	}
	return tuples
}

func writeTuples(s *Store, tuples []tuple.Tuple) {
	body := change.Body{Kind: change.Write}
	for _, t := range tuples {
		body.Updates = append(body.Updates, tuple.Update{Tuple: t})
	}
	applyOne(s, body)
}

func mergeAsNeeded(ctx context.Context, s *Store) error {
	backlogs := s.merger.backlogs(s.Layers(), s.Applied(), 0)
	for i := range backlogs {
		backlogs[i].urgency = needed
	}
	return s.merger.mergeBases(ctx, backlogs, needed)
}

func TestAMergeOfFewRowsHoldsNoMoreListsThanItHasRoomFor(t *testing.T) {
	s := storeWithLittleRoom(t)
	writeTuples(s, withContexts(0, 2000))
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	writeTuples(s, withContexts(2000, 2200))
	before := s.Layers().all

	must.Do(mergeAsNeeded(t.Context(), s))
	made := 0
	for _, l := range s.Layers().all {
		if size := l.listBytesIn(allSlots); !l.isAmong(before) {
			if made++; size > 2*smallRoomBytes {
				t.Errorf("one merge made %d bytes of lists, with room for %d", size, smallRoomBytes)
			}
		}
	}
	if made == 0 {
		t.Error("nothing was merged")
	}
}

func TestImportsAreMergedWithEachOtherOnlyAsFarAsTheirListsFit(t *testing.T) {
	const rowsEach = 100
	s := storeWithLittleRoom(t)
	for i := range 6 {
		importTuples(t, s, withContexts(i*rowsEach, (i+1)*rowsEach))
	}
	must.Do(s.balance(t.Context(), needed))
	if layers := s.Layers().importsToMerge(s.Applied(), true, s.rewriting.mostBytes); len(layers) != 2 {
		t.Errorf("%d imports of 100 KiB would be merged, with room for 256", len(layers))
	}
}
