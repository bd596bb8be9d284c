package store

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The files are begun, filled, outgrown and removed, while Advance is ahead of Apply.
func TestAFaultAtAnyWriteOfTheDeltaLosesNothingDurable(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, nil)
	must.Do(w.store.Close())
	for n := range 24 {
		if w.write(); n == 9 {
			w.setSchema("own + owner", w.homes)
		}
	}
	// promised holds, for each disk that a fault leaves, the revision that a Sync had returned.
	var promised sync.Map
	eachFault(t, w.fs, func(d *faultyDisk, writes int) (err error) {
		s := openStore(t, d)
		d.arm(writes)
		for at := 8; at <= len(w.log) && err == nil; at += 6 {
			err = errors.Join(s.Advance(w.log[:min(at+2, len(w.log))]), s.Apply(w.log[:at]))
			if _, syncErr := s.Sync(); at == 14 {
				err = errors.Join(err, syncErr, s.merger.mergeBase(t.Context(), ident.AllSlots(), func() {}))
			}
		}
		if crashed := d.crashed.Load(); crashed != nil {
			promised.Store(crashed[0], s.Durable())
			promised.Store(crashed[1], s.Durable())
		}
		return errors.Join(err, s.Close())
	}, func(t *testing.T, fs *vfs.MemFS) {
		after := w.on(t, openStore(t, fs))
		if durable, ok := promised.Load(fs); ok && after.store.Applied() < durable.(tuple.Revision) {
			t.Fatalf("revision %d was durable, but the store came back at %d", durable, after.store.Applied())
		}
		after.compareAll()
		after.applyAll()
		after.fs = fs
		after.restart()
		after.compareAll()
		must.Do(after.store.Close())
	})
}

func TestAFaultAtAnyWriteOfMovingTheDeltaFromPebbleLosesNothing(t *testing.T) {
	t.Parallel()
	r := loadReleased("format2")
	eachFault(t, r.disk, func(d *faultyDisk, writes int) error {
		d.arm(writes)
		s, err := tryOpen(d)
		if err == nil {
			err = s.Close()
		}
		return err
	}, func(t *testing.T, mem *vfs.MemFS) {
		w := r.open(t, mem)
		if s := w.store; s.Applied() != r.Applied || s.Layers().rows.Size(allSlots).Rows == 0 || len(must.Get(s.rangesOf(allSlots, rowsStart, rowsEnd))) > 0 {
			t.Errorf("it opened at %d, and its delta has not moved", s.Applied())
		}
		w.compareAll()
		must.Do(w.store.Close())
	})
}

// A log that was forced to start may use a revision again.
func TestRecordsThatACrashUndidLeaveNothingBehind(t *testing.T) {
	w := newWorld(t, 1, nil)
	saved := w.head()
	w.write()
	w.update(tuple.Update{Tuple: relationship("doc:a#own@doc:lost", 0)})
	must.Do(w.store.Advance(w.log))
	must.Get(w.store.Sync())
	w.applyAll()
	must.Do(w.store.writeRows(w.head()))
	w.fs = afterCrash(w.fs, 100)
	w.log, w.snapshots = w.log[:saved], w.snapshots[:saved+1]
	w.restart()
	for range 3 {
		w.write()
		w.log[w.head()-1].Time++
	}
	w.record(change.Body{Kind: change.Tick}, nil)
	w.applyAll()
	w.restart()
	if w.compareAll(); must.Get(w.store.TimeAt(saved+1)) != w.log[saved].Time {
		t.Error("a revision has the time of the record that was lost")
	}
}

func TestOneRowThatIsNeverWorthAMergeDoesNotKeepEveryLaterFile(t *testing.T) {
	s := groupsStore(t)
	s.mergeRowsAtLeast = 4
	writeRange(s, "group:quiet#member@user:0", 0, 1, false)
	s.governor.SetBusy(true)
	const rounds = 40
	for range rounds {
		for range 200 {
			writeRange(s, viewer, 0, 1, false)
		}
		settle(t, s)
	}
	must.Get(s.Sync())
	if start, _, end := s.files.Span(); end < 3*int64(s.deltaFileBytes()) || end-start > 3*int64(s.deltaFileBytes()) {
		t.Errorf("of %d bytes that were written, %d are kept", end, end-start)
	}
}
