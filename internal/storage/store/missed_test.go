package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestMendedSlotsStayUnreadIfTheHeadHasMetAnotherMissedImport(t *testing.T) {
	source, s := newStore(t, vfs.NewMem()), newStore(t, vfs.NewMem())
	first := importTuples(t, source, viewers(40))
	records := []change.Record{
		{Revision: first, Body: change.Body{Kind: change.Import, Data: ImportID{1}.RecordData()}},
		{Revision: first + 1, Body: change.Body{Kind: change.Import, Data: ImportID{2}.RecordData()}},
	}
	missing, _ := errors.AsType[*MissingPartitionError](s.Apply(records[:1]))
	s.Hold(ident.SlotSet{}, allSlots)
	s.Postpone(missing)
	must.Do(s.Apply(records[:1]))
	must.Do(s.Advance(records[1:]))

	var frames pipe
	gap := s.Lacking(allSlots, []tuple.Revision{first})
	must.Do(source.ExportGap(t.Context(), gap, frames.send))
	must.Do(s.IngestGap(t.Context(), gap, frames.recv))
	s.Mended(allSlots)
	s.Hold(allSlots, ident.SlotSet{})
	if n := must.Get(count(t, s)); n != 40 || s.Layers().stacks[0].readable {
		t.Errorf("the store has %d of 40 rows, or gives lists without the second import", n)
	}
	if again := s.Lacking(allSlots, []tuple.Revision{first}); !again.Slots.Empty() {
		t.Error("after a crash it would fetch the import again")
	}
}

func TestAMissedPartReplacesAHeldOnesRowThoughItCameExpiredAndThePeerHasMerged(t *testing.T) {
	w, s := newWorld(t, 1, nil), openStore(t, vfs.NewMem())
	w.write()
	w.applyAll()
	must.Do(s.Apply(w.log))
	must.Do(w.store.CollectGarbage(t.Context(), w.head()))
	parts := [][]tuple.Tuple{{relationship("doc:a#own@doc:granted", 0)}, {relationship("doc:a#own@doc:granted", 1)}}
	w.load(parts, w.store)
	w.applyAll()
	w.mergeAll()

	w.stageParts(s, must.Get(LoadOf(&w.log[w.head()-1])), parts[:1])
	missing, _ := errors.AsType[*MissingPartitionError](s.Apply(w.log))
	s.Hold(ident.SlotSet{}, allSlots)
	s.Postpone(missing)
	must.Do(s.Apply(w.log))
	var frames pipe
	gap := s.Lacking(allSlots, []tuple.Revision{w.head()})
	must.Do(w.store.ExportGap(t.Context(), gap, frames.send))
	must.Do(s.IngestGap(t.Context(), gap, frames.recv))
	s.Mended(allSlots)
	s.Hold(allSlots, ident.SlotSet{})
	w.same("Scan", w.head(), must.Get(scanAll(t, s, allSlots, w.head())), func(tuple.Key) bool { return true })
}
