package store

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

func viewers(n int) (tuples []tuple.Tuple) {
	for i := range n {
		tuples = append(tuples, tuple.MustParse(fmt.Sprintf("doc:%d#viewer@user:%d", i, i)))
	}
	return tuples
}

func slotsBelow(end ident.Slot) (slots ident.SlotSet) {
	for slot := range end {
		slots.Add(slot)
	}
	return slots
}

func TestARepeatIsFoundNearOrFar(t *testing.T) {
	s := newStore(t, vfs.NewMem())
	for _, repeated := range []int{0, 199} {
		tuples := viewers(200)
		again := tuples[repeated]
		again.Expires = 5
		err := stage(t, s, Partition{Slots: ident.AllSlots()}, append(tuples, again))
		if repeat, ok := errors.AsType[*RepeatError](err); !ok || repeat.Key != again.Key {
			t.Errorf("repeating %v: %v", again, err)
		}
	}
}

func TestAnImportIsAppliedOnlyToSlotsThatWereStaged(t *testing.T) {
	s, tuples := newStore(t, vfs.NewMem()), viewers(200)
	partition := Partition{ID: ImportID{1}, Slots: slotsBelow(2000), Expires: 9}
	must.Do(stage(t, s, partition, tuples))
	records := []change.Record{
		{Revision: 2, Time: 1, Body: change.Body{Kind: change.Tick}},
		{Revision: 3, Time: 1, Body: change.Body{Kind: change.Import, Data: partition.ID.RecordData()}},
	}
	s.Hold(slotsBelow(3000), ident.SlotSet{})
	missing, ok := errors.AsType[*MissingPartitionError](s.Apply(records))
	if !ok || missing.Revision != 3 || missing.Slots != slotsBelow(3000).Minus(partition.Slots) || s.Applied() != 2 {
		t.Fatalf("got %v at revision %d", missing, s.Applied())
	}
	s.Hold(slotsBelow(2000), ident.SlotSet{})
	must.Do(s.Apply(records))
	wantBelow(t, s, tuples, 2000)
}

func TestAnImportIsAppliedOnlyToSlotsThatAreHeld(t *testing.T) {
	s, tuples := newStore(t, vfs.NewMem()), viewers(200)
	partition := Partition{ID: ImportID{1}, Slots: slotsBelow(2000), Expires: 9}
	must.Do(stage(t, s, partition, tuples))
	s.Hold(slotsBelow(1000), ident.SlotSet{})
	must.Do(s.Apply([]change.Record{{Revision: 2, Time: 1, Body: change.Body{Kind: change.Import, Data: partition.ID.RecordData()}}}))
	wantBelow(t, s, tuples, 1000)
}

// wantBelow requires the store to have as many relationships as have their resources in the slots below end.
func wantBelow(t *testing.T, s *Store, tuples []tuple.Tuple, end ident.Slot) {
	t.Helper()
	want := 0
	for _, t := range tuples {
		if testCluster.Of(t.Resource).Slot() < end {
			want++
		}
	}
	if got := must.Get(count(t, s)); got != want {
		t.Fatalf("got %d relationships, want %d", got, want)
	}
}

func TestAnAbandonedPartitionIsUnseenAndExpires(t *testing.T) {
	disk := vfs.NewMem()
	s := newStore(t, disk)
	must.Do(stage(t, s, Partition{ID: ImportID{1}, Slots: ident.AllSlots(), Expires: 9}, viewers(200)))
	for _, step := range []struct {
		time       tuple.Time
		partitions int
	}{{9, 1}, {10, 0}} {
		must.Do(s.Apply([]change.Record{{Revision: s.Applied() + 1, Time: step.time, Body: change.Body{Kind: change.Tick}}}))
		must.Do(s.Close())
		s = openStore(t, disk)
		if partitions, n := must.Get(disk.List("data/segments")), must.Get(count(t, s)); len(partitions) != step.partitions || n != 0 {
			t.Fatalf("at time %d: shares %v, %d relationships", step.time, partitions, n)
		}
	}
}

// Frames come from other nodes. No frame may stop the store, or leave rows that cannot be read.
func FuzzIngest(f *testing.F) {
	source := openStore(f, vfs.NewMem())
	applyOne(source, change.Body{Kind: change.Genesis, Cluster: testCluster})
	applyOne(source, change.Body{Kind: change.Write, Updates: []tuple.Update{{Tuple: viewers(1)[0]}}})
	var rows, timeline pipe
	must.Get(source.Export(f.Context(), ident.AllSlots(), rows.send))
	must.Get(source.ExportTimeline(f.Context(), timeline.send))
	f.Add(rows[0])
	f.Add(timeline[0])
	f.Add([]byte{frameFormat, frameRows, 1, 'r', 0})
	f.Fuzz(func(t *testing.T, frame []byte) {
		s, all := newStore(t, vfs.NewMem()), ident.AllSlots()
		frames := func() func() ([]byte, error) { return (&pipe{frame, rows[1]}).recv }
		if index, err := IndexFrame(frame); err == nil && !bytes.Equal(index.Select(nil, &all), frame) {
			t.Fatal("cutting a frame to every slot changed it")
		}
		_, _ = s.Ingest(t.Context(), all, frames(), atOnce)
		_, _ = s.IngestTimeline(t.Context(), frames(), atOnce)
		_ = s.Stage(t.Context(), Partition{Slots: all}, frames())
		applyOne(s, change.Body{Kind: change.Tick})
		if _, err := count(t, s); err != nil && !errors.Is(err, ErrCompacted) {
			t.Fatal(err)
		}
	})
}

func TestAPartitionThatArrivesAfterItsUnstagingIsNotKept(t *testing.T) {
	s, partition := newStore(t, vfs.NewMem()), Partition{ID: ImportID{1}, Slots: allSlots, Expires: 1 << 40}
	must.Do(s.Unstage(partition.ID))
	if err := stage(t, s, partition, viewers(3)); err == nil || s.Staged() != 0 {
		t.Errorf("staging gave %v, and left %d shares", err, s.Staged())
	}
	noStrayFiles(t, s)
}
