package store

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/segment"
)

const longListBytes = 8 << 20

// storeWithALongList returns one in which a subject has such a list, and the table of that, which is not in memory.
func storeWithALongList(t *testing.T) (*Store, *segment.Table) {
	const grants = 512
	s := groupsStore(t)
	var tuples []tuple.Tuple
	for i := range grants {
		member := tuple.MustParse("group:" + strconv.Itoa(i) + "#member@user:bot")
		member.Caveat, member.Context = "note", strings.Repeat("x", longListBytes/grants)
		tuples = append(tuples, member)
	}
	writeTuples(s, tuples)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	table := slices.MaxFunc(s.Layers().all[0].segment.Tables, func(a, b *segment.Table) int { return a.ListBytes - b.ListBytes })
	s.unload([]candidate{{Table: table}})
	return s, table
}

func TestALongListIsLoadedOnlyOnceThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, table := storeWithALongList(t)
		others, end := context.WithCancel(t.Context())
		go func() { _ = s.loadingLong.do(t.Context(), 1, func() error { <-others.Done(); return nil }) }()
		synctest.Wait()
		go func() { must.Do(s.balance(t.Context(), needed)) }()
		if synctest.Wait(); table.Resident() != nil {
			t.Error("it was loaded beside another")
		}
		end()
		if synctest.Wait(); table.Resident() == nil {
			t.Error("it was not loaded")
		}
	})
}

func TestACensusCountsSubjectsPayloads(t *testing.T) {
	s, _ := storeWithALongList(t)
	if c := s.Layers().Census(1); c.PayloadBytes < longListBytes*9/10 || c.PayloadBytes > longListBytes*11/10 || c.MostPayloadBytes != c.PayloadBytes {
		t.Errorf("one subject has %d bytes of them, and the census is %+v", longListBytes, c)
	}
}
