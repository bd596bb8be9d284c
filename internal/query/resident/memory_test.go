package resident

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/store"
)

func TestCopiesUseTheMemoryThatOwnListsLeave(t *testing.T) {
	const maxBytes = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		f, next := follow(t), 0
		f.maxBytes = maxBytes
		f.Reset(new(f.head))
		// fill adopts twice as many lists as the whole cache could hold.
		fill := func() (copyBytes int) {
			now := f.tick()
			for end := next + maxBytes/16; next < end; next++ {
				now.Adopt(empty(f.id("group", strconv.Itoa(next)), now))
			}
			return f.Usage().Bytes
		}
		if copies := fill(); copies < maxBytes*3/4 {
			t.Errorf("beside no lists of its own, a cache of %d bytes holds %d of copies", maxBytes, copies)
		}
		f.store = storeWithLists(t, 15_000)
		if own, copies := f.store.ResidentBytes(), fill(); own < maxBytes/2 || own+copies > maxBytes+maxBytes/4 {
			t.Errorf("a full cache of %d bytes holds %d of its own and %d of copies", maxBytes, own, copies)
		}
	})
}

// storeWithLists returns a store that has merged so many documents' bans, and loaded them.
func storeWithLists(t *testing.T, docs int) *store.Store {
	s, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "data", MergeRows: 1, ColumnBlocks: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	bans := make([]tuple.Update, docs)
	for i := range bans {
		bans[i].Tuple = tuple.MustParse(fmt.Sprintf("doc:%d#banned@user:%d", i, i))
	}
	s.Hold(ident.AllSlots(), ident.SlotSet{})
	err = s.Apply([]change.Record{
		{Revision: 1, Body: change.Body{Kind: change.Genesis, Cluster: new(ident.Cluster)}},
		{Revision: 2, Body: change.Body{Kind: change.Schema, Text: groupsSchema}},
		{Revision: 3, Body: change.Body{Kind: change.Write, Updates: bans}},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if ended := s.Run(ctx); err != nil || !errors.Is(ended, context.DeadlineExceeded) {
		t.Fatal(err, ended)
	}
	return s
}

func TestTheContextsOfRecentEditsAreBoundedInBytes(t *testing.T) {
	const contextBytes = 64 << 10
	synctest.Test(t, func(t *testing.T) {
		f := follow(t)
		ban := tuple.Update{Tuple: tuple.MustParse("doc:plan#banned@user:ana")}
		ban.Caveat, ban.Context = "listed", strings.Repeat("x", contextBytes)
		var latest *View
		for range 1000 {
			latest = f.commit(change.Body{Kind: change.Write, Updates: []tuple.Update{ban}})
		}
		const writesPerSpan = leastContextBytes / contextBytes
		if !latest.Reaches(latest.Revision - writesPerSpan) {
			t.Error("the last span is forgotten")
		}
		if latest.Reaches(latest.Revision - 2*writesPerSpan - 1) {
			t.Error("over two spans of contexts are kept")
		}
	})
}

// longList writes so many subgroups of group:all, and returns its list.
func (f *follower) longList(subgroups int) Reading {
	before, rows := empty(f.id("group", "all"), f.tick()), make([]tuple.Update, subgroups)
	for i := range rows {
		rows[i].Tuple = tuple.MustParse(fmt.Sprintf("group:all#member@group:%d#member", i))
	}
	return must.Get(f.commit(change.Body{Kind: change.Write, Updates: rows}).Advance(before))
}

func TestANewVersionOfAListIsPaidForBeforeItIsMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, errFull := follow(t), errors.New("no room")
		long, paidBytes := f.longList(2000), 0
		refuse, pay := func(int) error { return errFull }, func(sizeBytes int) error { paidBytes += sizeBytes; return nil }
		if _, err := f.write("group:other#member@group:new#member", false).AdvancePaying(long, refuse); err != nil {
			t.Errorf("a list that has not changed: %v", err)
		}
		changed := f.write("group:all#member@group:new#member", false)
		if _, err := changed.AdvancePaying(long, refuse); !errors.Is(err, errFull) {
			t.Errorf("a refusal gave %v", err)
		}
		if l := must.Get(changed.AdvancePaying(long, pay)).List; l.Count() != 2001 || paidBytes < len(l) || paidBytes > len(l)+100 {
			t.Errorf("it paid %d bytes for %d entries in %d", paidBytes, l.Count(), len(l))
		}
	})
}
