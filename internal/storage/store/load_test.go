package store

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// stageViewers stages the same relationships as each of the parts, with the part's number for a caveat.
func stageViewers(t *testing.T, s *Store, n int, parts ...byte) (ids []ImportID) {
	for _, part := range parts {
		tuples := viewers(n)
		for i := range tuples {
			tuples[i].Caveat = fmt.Sprint("part", part)
		}
		ids = append(ids, ImportID{part})
		must.Do(stage(t, s, Partition{ID: ImportID{part}, Slots: ident.AllSlots(), Expires: 1 << 40}, tuples))
	}
	return ids
}

func TestTheLastPartCountsInWhateverOrderTheyWereStaged(t *testing.T) {
	for _, arrival := range [][]byte{{1, 2, 3}, {3, 2, 1}, {1, 3, 2}} {
		disk, all := vfs.NewMem(), ident.AllSlots()
		s, load := newStore(t, disk), Load{ID: ImportID{9}, Parts: []ImportID{{1}, {2}, {3}}}
		stageViewers(t, s, 50, arrival...)
		applyOne(s, change.Body{Kind: change.Import, Data: load.RecordData()})
		verify := func(s *Store, when string) {
			last := 0
			must.Do(s.Scan(t.Context(), tuple.Filter{}, all, 2, nil, func(_ row.Position, found tuple.Tuple) bool {
				last++
				return found.Caveat == "part3"
			}))
			if at := must.Get(s.CommittedAt(load.ID)); last != 50 || at != 2 || must.Get(s.CommittedAt(ImportID{1})) != 0 {
				t.Errorf("staged as %v, %s: row %d is the last of part 3, committed at %d", arrival, when, last, at)
			}
		}
		verify(s, "at first")
		must.Do(s.Close())
		s = openStore(t, disk)
		verify(s, "after a restart")

		var rows, timeline pipe
		must.Get(s.Export(t.Context(), all, rows.send))
		must.Get(s.ExportTimeline(t.Context(), timeline.send))
		copied := openStore(t, vfs.NewMem())
		must.Do(copied.Reset(s.Checkpoint()))
		must.Get(copied.Ingest(t.Context(), all, rows.recv, atOnce))
		must.Get(copied.IngestTimeline(t.Context(), timeline.recv, atOnce))
		verify(copied, "in a copy")

		must.Do(s.CollectGarbage(t.Context(), 2))
		verify(s, "after a sweep")
	}
}

func TestASmallLoadIsKnownByItsMetadata(t *testing.T) {
	s, load := newStore(t, vfs.NewMem()), ImportID{0xab}
	applyOne(s, change.Body{Kind: change.Write, Metadata: load.Metadata()})
	var seen structpb.Struct
	must.Do(proto.Unmarshal(load.Metadata(), &seen))
	if at := must.Get(s.CommittedAt(load)); at != 2 || seen.AsMap()["pemba_import"] != fmt.Sprintf("%x", load) {
		t.Fatalf("committed at %d; a watcher sees %v", at, &seen)
	}
}

func TestALoadNeedsEveryPart(t *testing.T) {
	s := newStore(t, vfs.NewMem())
	load := Load{ID: ImportID{9}, Parts: append(stageViewers(t, s, 50, 1), ImportID{2})}
	s.Hold(slotsBelow(7), ident.SlotSet{})
	err := s.Apply([]change.Record{{Revision: 2, Body: change.Body{Kind: change.Import, Data: load.RecordData()}}})
	if missing, ok := errors.AsType[*MissingPartitionError](err); !ok || missing.Slots != slotsBelow(7) || must.Get(count(t, s)) != 0 {
		t.Fatal(err)
	}
}

func TestStagedRowsAreReadInOrder(t *testing.T) {
	const rows = 20_000 // So that a partition is many blocks.
	s, slots := newStore(t, vfs.NewMem()), slotsBelow(3000)
	want, got := 0, 0
	for _, t := range viewers(rows) {
		if slots.Has(testCluster.Of(t.Resource).Slot()) {
			want += 2
		}
	}
	var previous row.Position
	must.Do(s.EachStaged(t.Context(), stageViewers(t, s, rows, 1, 2), slots, func(position row.Position, found *tuple.Tuple) error {
		if bytes.Compare(previous, position) != got%2-1 || !bytes.Equal(position, ScanPosition(testCluster, tuple.Filter{}, found.Key)) {
			t.Fatalf("row %d, %v, is out of place", got, found)
		}
		previous, got = bytes.Clone(position), got+1
		return nil
	}))
	if got != want {
		t.Fatalf("got %d rows, want %d", got, want)
	}
}

func TestAKeptPartitionOutlastsItsFirstExpiryAndACrash(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s, id := newStore(t, disk), ImportID{1}
	must.Get(s.Sync())
	must.Do(stage(t, s, Partition{ID: id, Slots: slotsBelow(7), Expires: 9}, viewers(200)))
	must.Get(s.Keep(id, func(tuple.Time) tuple.Time { return 20 }))
	s = openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	for now, want := range []ident.SlotSet{slotsBelow(7), {}} {
		must.Do(s.Apply([]change.Record{{Revision: s.Applied() + 1, Time: tuple.Time(20 + now), Body: change.Body{Kind: change.Tick}}}))
		must.Get(s.Sync())
		if got := must.Get(s.Keep(id, func(same tuple.Time) tuple.Time { return same })); got != want {
			t.Errorf("at time %d the share has %d slots", 20+now, got.Len())
		}
	}
}

func TestLoadsAreUnknownFromAResetUntilAWholeTimelineHasCome(t *testing.T) {
	source, s, load := newStore(t, vfs.NewMem()), openStore(t, vfs.NewMem()), ImportID{0xab}
	applyOne(source, change.Body{Kind: change.Write, Metadata: load.Metadata()})
	requireUnknown := func(when string) {
		_, exportErr := s.ExportTimeline(t.Context(), new(pipe).send)
		if _, err := s.CommittedAt(load); !errors.Is(err, ErrLoadsUnknown) || exportErr == nil || s.HasTimeline() {
			t.Fatalf("%s, a search gave %v and an export %v", when, err, exportErr)
		}
	}
	must.Do(s.Reset(source.Checkpoint()))
	must.Do(s.db.Delete(unknownLoadsKey, nil)) // As an earlier release left it.
	must.Do(s.Close())
	s = openStore(t, s.fs)
	applyOne(s, change.Body{Kind: change.Tick})
	applyOne(source, change.Body{Kind: change.Tick})
	must.Do(s.CollectGarbage(t.Context(), s.Applied()))
	requireUnknown("after a sweep")

	var frames pipe
	must.Get(source.ExportTimeline(t.Context(), frames.send))
	again := frames
	_, _ = s.IngestTimeline(t.Context(), func() ([]byte, error) { // What it leaves is tested.
		must.Do(s.Reset(source.Checkpoint()))
		return frames.recv()
	}, atOnce)
	requireUnknown("after a reset during the copy")
	must.Get(s.IngestTimeline(t.Context(), again.recv, atOnce))
	if at := must.Get(s.CommittedAt(load)); at != 2 || !s.HasTimeline() {
		t.Errorf("after a whole copy, the load is at revision %d", at)
	}
}
