package relay

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
)

// appendWrite appends a record whose bytes follow from its revision and its number of updates.
func appendWrite(b []byte, revision tuple.Revision, updates int) []byte {
	u := tuple.Update{Tuple: tuple.MustParse("document:plan#viewer@user:ana")}
	u.Resource.ID = strings.Repeat(string(rune('a'+revision%26)), 40)
	body := change.Body{Kind: change.Write, Author: "app", Updates: slices.Repeat([]tuple.Update{u}, updates)}
	return change.AppendRecord(b, &change.Record{Revision: revision, Body: body})
}

func TestRecordsStayIntactWhileTheyAreKeptOrBorrowed(t *testing.T) {
	random := rand.New(rand.NewPCG(71, 1))
	var w Window
	w.SetNear(true)
	var frame []byte
	var kept, borrowed []Batch
	log := [][]byte{nil} // by revision
	check := func(batches ...Batch) {
		for _, b := range batches {
			if !bytes.Equal(b.Records, slices.Concat(log[b.After+1:b.Last+1]...)) {
				t.Fatalf("revisions %d to %d have been overwritten", b.After+1, b.Last)
			}
		}
	}
	for revision := tuple.Revision(1); revision < 300; revision++ {
		updates := 1 + random.IntN(3000)
		if random.IntN(100) == 0 {
			updates = 20_000 // That is more than a page.
		}
		frame = appendWrite(frame[:0], revision, updates)
		log = append(log, bytes.Clone(frame))
		if random.IntN(50) == 0 {
			continue // The window starts again after the gap.
		}
		if copied := w.AddCopy(Batch{After: revision - 1, Last: revision, Records: frame}); copied {
			clear(frame)
		} else {
			frame = nil
		}
		after := revision - 1 - min(revision-1, tuple.Revision(random.IntN(8)))
		switch random.IntN(40) {
		case 0:
			kept = append(kept, must.Get(w.Await(t.Context(), after, message.BatchBytes)))
		case 1, 2, 3:
			borrowed = append(borrowed, must.Get(w.Borrow(t.Context(), after, message.BatchBytes)))
		case 4, 5, 6:
			if len(borrowed) > 0 {
				check(borrowed[0])
				w.Return(borrowed[0])
				borrowed = borrowed[1:]
			}
		}
		if mark := w.Mark(); !bytes.Equal(mark, message.MarkOf(revision, log[revision])) {
			t.Fatalf("the mark of revision %d is %x", revision, mark)
		}
	}
	check(slices.Concat(kept, borrowed)...)
}

func TestReceivingAndDecodingTheLogAllocatesNextToNothing(t *testing.T) {
	for _, updates := range []int{2, 100, 1000} {
		var w Window
		w.SetNear(true)
		var decoder change.RecordDecoder
		var frame []byte
		count := tuple.Revision(2000 / updates)
		for revision := range count {
			frame = appendWrite(frame, revision+1, updates)
		}
		// Only the window's positions advance, since making records would allocate.
		head, longest := tuple.Revision(0), 0
		deliver := func(records []change.Record) error {
			longest = max(longest, len(records)*updates)
			return nil
		}
		allocations := testing.AllocsPerRun(1, func() {
			for range 100 {
				w.AddCopy(Batch{After: head, Last: head + count, Records: frame})
				b := must.Get(w.Borrow(t.Context(), head, message.BatchBytes))
				head, b.After, b.Last = b.Last, 0, count
				must.Do(b.DeliverAfter(0, &decoder, deliver))
				w.Return(b)
			}
		})
		if allocations > 20 && !invariants.Enabled { // The list of batches moves now and then, and invariants allocate.
			t.Errorf("100 batches of writes of %d updates, which fill %d pages, took %v allocations", updates, 100*len(frame)/pageBytes, allocations)
		}
		if longest >= 256+updates {
			t.Errorf("writes of %d updates were delivered %d updates at a time", updates, longest)
		}
	}
}
