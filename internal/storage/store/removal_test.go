package store

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// hastyDisk makes each removal of the store's own files durable at once, as a kill does, and nothing else until it is synced.
type hastyDisk struct {
	vfs.FS
	memory *vfs.MemFS
	// before is called ahead of each change, and its error is the change's.
	before atomic.Pointer[func(errorfs.Op) error]

	mu      sync.Mutex // guards removed
	removed []string
}

func newHastyDisk(memory *vfs.MemFS) *hastyDisk {
	d := &hastyDisk{memory: memory}
	d.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if before := d.before.Load(); before != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			if err := (*before)(op); err != nil {
				return err
			}
		}
		if (op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpRemoveAll) && !strings.Contains(op.Path, "tuples") {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.removed = append(d.removed, op.Path)
		}
		return nil
	}))
	return d
}

func (d *hastyDisk) afterCrash() *vfs.MemFS {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := afterCrash(d.memory, 0)
	for _, path := range d.removed {
		must.Do(left.RemoveAll(path))
	}
	return left
}

// takeover is an import that is committed while a node takes over slots. The node has been sent its partition of them all.
type takeover struct {
	*testing.T
	// The node has the own slots, finishes copying the copied ones, gives up on the dropped ones, and has not begun the rest.
	own, copied, dropped ident.SlotSet
	order, abandoned     Sorting
	log                  []change.Record
	copy                 pipe
	// staged is the node's disk before the commit, and ownRows what the own slots have at the end of the log.
	staged  *vfs.MemFS
	ownRows int
}

func newTakeover(t *testing.T) *takeover {
	const quarter = ident.Slots / 4
	o := &takeover{T: t, own: slotRange(0, quarter), copied: slotRange(quarter, quarter), dropped: slotRange(2*quarter, quarter), staged: vfs.NewCrashableMem()}
	node, source := newStore(t, o.staged), newStore(t, vfs.NewMem())
	for _, s := range []*Store{node, source} {
		o.order, o.abandoned = spillParts(t, s, ImportID{1}, viewers(12)), spillParts(t, s, ImportID{2}, viewers(2))
		for first := 0; first < ident.Slots; first += quarter {
			must.Do(s.Sort(t.Context(), o.order, slotRange(first, quarter), 0))
			must.Do(s.Sort(t.Context(), o.abandoned, slotRange(first, quarter), 0))
		}
	}
	deletion := change.Body{Kind: change.Write}
	for _, deleted := range viewers(4) {
		deletion.Updates = append(deletion.Updates, tuple.Update{Tuple: deleted, Delete: true})
	}
	o.log = []change.Record{{Revision: 2, Time: 1, Body: commitOf(o.order)}, {Revision: 3, Time: 1, Body: deletion}}
	must.Do(source.Apply(o.log))
	must.Get(source.Export(t.Context(), o.copied, o.copy.send))
	if o.ownRows = len(must.Get(scanAll(t, source, o.own, 3))); o.ownRows == 0 {
		t.Fatal("the import has no row in the node's own slots")
	}
	must.Do(node.Close())
	return o
}

// run takes every step at which a running store removes a file, until one fails. It returns what a crash would then leave.
func (o *takeover) run(before func(*hastyDisk, errorfs.Op) error) (_ *vfs.MemFS, err error) {
	disk := newHastyDisk(afterCrash(o.staged, 100))
	s, frames, whole := openStore(o, disk), new(pipe), o.own.Union(o.copied)
	for _, frame := range o.copy { // A file may change what it is given to write.
		must.Do(frames.send(frame))
	}
	s.Hold(o.own, o.copied.Union(o.dropped))
	disk.before.Store(new(func(op errorfs.Op) error { return before(disk, op) }))
	for _, step := range []func() error{
		func() error { return s.Advance(o.log[:1]) },
		func() error { s.Hold(o.own, o.copied); return s.Drop(o.dropped) },
		func() error { _, err := s.Ingest(o.Context(), o.copied, frames.recv, atOnce); return err },
		func() error { s.Hold(whole, ident.SlotSet{}); return s.Apply(o.log) },
		func() error { return s.Abandon(o.abandoned.Spill, 0) },
		func() error { return s.Abandon(o.order.Spill, 0) },
		s.merger.promote,
		func() error { return s.merger.mergeBase(o.Context(), whole, func() {}) },
		func() error { return s.merger.joinAll(o.Context(), func() {}) },
		func() error { return s.CollectGarbage(o.Context(), 3) },
		func() error { _, err := s.Sync(); return err },
	} {
		if err = step(); err != nil {
			break
		}
	}
	if disk.before.Store(nil); err == nil {
		noStrayFiles(o, s)
	} else if s.Err() == nil {
		o.Errorf("the store goes on after %v", err)
	}
	left := disk.afterCrash()
	_ = s.Close() // It repeats any failure.
	return left, err
}

// verify requires each partition to be whole or gone, and the import to survive.
func (o *takeover) verify(when string, disk *vfs.MemFS) {
	s, err := tryOpen(disk)
	if err != nil {
		o.Fatalf("%s: %v", when, err)
	}
	defer s.Close()
	if left := s.slotsOfPartition(o.abandoned.Partition()); !left.Empty() && left != allSlots {
		o.Fatalf("%s: a share that was being removed is left with %d slots", when, left.Len())
	}
	if left := s.slotsOfPartition(o.order.Partition()); s.Applied() < 2 && left != allSlots {
		o.Fatalf("%s: the import's share is left with %d slots", when, left.Len())
	}
	o.replay(when, s)
}

func (o *takeover) replay(when string, s *Store) {
	s.Hold(o.own, ident.SlotSet{})
	if err := s.Apply(o.log); err != nil {
		o.Fatalf("%s: %v", when, err)
	}
	if rows := must.Get(scanAll(o, s, o.own, 3)); len(rows) != o.ownRows {
		o.Fatalf("%s: the node's own slots have %d rows of %d", when, len(rows), o.ownRows)
	}
}

func TestNoFileGoesWhileACrashWouldLeaveItNamed(t *testing.T) {
	o := newTakeover(t)
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	last := must.Get(o.run(func(d *hastyDisk, _ errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		crashes = append(crashes, d.afterCrash())
		return nil
	}))
	for i, disk := range append(crashes, last) {
		o.verify(fmt.Sprint("after a crash at write ", i), disk)
	}
}

func TestASyncThatFailsOnceStopsTheStoreAndCostsNoPartition(t *testing.T) {
	o := newTakeover(t)
	for failing := int64(1); ; failing++ {
		var syncs atomic.Int64
		left, err := o.run(func(_ *hastyDisk, op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && syncs.Add(1) == failing {
				return syscall.EIO
			}
			return nil
		})
		if syncs.Load() < failing {
			return
		}
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("the failure of sync %d gave %v", failing, err)
		}
		o.verify(fmt.Sprint("after the failure of sync ", failing), left)
	}
}

func TestAPartitionThatHasLostAFileKeepsItsOtherSlots(t *testing.T) {
	o := newTakeover(t)
	s := openStore(t, o.staged)
	layers := s.partitions.byID[o.order.Partition()].layers()
	lost := layers[len(layers)-1]
	must.Do(s.Close())
	must.Do(o.staged.Remove(s.pathOf(lost)))
	must.Do(openStore(t, o.staged).Close())
	s = openStore(t, o.staged)
	if missing, ok := errors.AsType[*MissingPartitionError](s.Apply(o.log)); !ok || missing.Slots != lost.Slots {
		t.Fatalf("without the file of %d slots: %v", lost.Slots.Len(), missing)
	}
	o.replay("without another file", s)
}

func TestAStrayFileAmongTheSpillsIsLeftAlone(t *testing.T) {
	o := newTakeover(t)
	must.Do(must.Get(o.staged.Create("data/piles/notes", vfs.WriteCategoryUnspecified)).Close())
	o.verify("with a stray file", o.staged)
	must.Get(o.staged.Stat("data/piles/notes"))
}
