package store

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

func relationship(text string, expires tuple.Time) tuple.Tuple {
	t := tuple.MustParse(text)
	t.Expires = expires
	return t
}

// filler returns relationships that make a layer as large as a test needs.
func filler(n int) (tuples []tuple.Tuple) {
	for i := range n {
		tuples = append(tuples, tuple.MustParse(fmt.Sprint("docs:a#own@docs:", i)))
	}
	return tuples
}

func (w *world) mergeAll() {
	must.Do(w.store.merger.mergeBase(w.Context(), mergeable(w.store), func() {}))
}

func (w *world) restart() {
	must.Do(w.store.Close())
	w.store = openStore(w, w.fs)
}

// eachFault fails an operation at each of its writes, by a crash and by a full disk, and verifies the disk that is
// left. The operation gets a copy of the disk.
func eachFault(t *testing.T, sound *vfs.MemFS, operate func(d *faultyDisk, writes int) error, verify func(*testing.T, *vfs.MemFS)) {
	// With t.Parallel every disk would wait in memory until the last had been made.
	var verifying errgroup.Group
	verifying.SetLimit(runtime.GOMAXPROCS(0))
	defer func() { must.Do(verifying.Wait()) }()
	for writes := 0; ; writes++ {
		full := afterCrash(sound, 100)
		d := newFaultyDisk(full)
		err := operate(d, writes)
		crashed := d.crashed.Load()
		if crashed == nil {
			if t.Logf("it took %d writes", writes); err != nil || writes < 10 {
				t.Fatalf("with no fault, after %d writes: %v", writes, err)
			}
			return
		}
		if err != nil && (!errors.Is(err, syscall.ENOSPC) || IsCorrupt(err)) {
			t.Errorf("full at write %d: %v", writes, err)
		}
		for name, fs := range map[string]*vfs.MemFS{"unsynced dropped": crashed[0], "unsynced kept": crashed[1], "full": full} {
			verifying.Go(func() error {
				t.Run(fmt.Sprintf("write %d, %s", writes, name), func(t *testing.T) { verify(t, fs) })
				return fs.RemoveAll("data") // The test keeps every store that it has opened.
			})
		}
	}
}

func TestAFaultAtAnyWriteOfAMergeLosesNothing(t *testing.T) {
	t.Parallel()
	for name, merge := range map[string]func(w *world, s *Store, pace func()) error{
		"bases": func(w *world, s *Store, pace func()) error {
			return s.merger.mergeBase(w.Context(), ident.AllSlots(), pace)
		},
		"imports": func(w *world, s *Store, pace func()) error {
			return s.merger.mergeImports(w.Context(), s.Layers().all[1:], pace)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, nil)
			for round := range 3 {
				w.write()
				w.load(w.randomParts(), w.store)
				w.write()
				if w.applyAll(); round == 0 {
					w.mergeAll()
				}
			}
			// The merge drops this row as expired. The write that it replaced must not come back.
			w.update(tuple.Update{Tuple: relationship("doc:b#own@doc:gone", 0)})
			w.load([][]tuple.Tuple{{relationship("doc:b#own@doc:gone", w.time(w.head()+2))}}, w.store)
			for range 6 {
				w.write()
			}
			w.applyAll()
			must.Do(w.store.CollectGarbage(t.Context(), w.head()-3))
			durable := must.Get(w.store.Sync())
			must.Do(w.store.Close())
			w.write()
			eachFault(t, w.fs, func(d *faultyDisk, writes int) error {
				s := openStore(t, d)
				d.arm(writes)
				var applyErr error
				err := merge(w, s, sync.OnceFunc(func() { applyErr = s.Apply(w.log) }))
				return errors.Join(err, applyErr, s.Close())
			}, func(t *testing.T, fs *vfs.MemFS) {
				after := w.on(t, openStore(t, fs))
				if noStrayFiles(t, after.store); after.store.Applied() < durable {
					t.Fatalf("revision %d was durable, but the store came back at %d", durable, after.store.Applied())
				}
				after.compareAll()
				after.applyAll()
				after.mergeAll()
				after.compareAll()
				must.Do(after.store.Close())
			})
		})
	}
}

func TestMergingPartOfALoadKeepsTheLastPartsRowInThePast(t *testing.T) {
	w := newWorld(t, 1, nil)
	version := func(n tuple.Time) tuple.Tuple { return relationship("doc:a#own@doc:b", 1<<40+n) }
	w.load([][]tuple.Tuple{append(filler(50), version(1)), {version(2)}}, w.store)
	w.load([][]tuple.Tuple{{version(3)}}, w.store)
	w.load([][]tuple.Tuple{{version(4)}}, w.store)
	w.applyAll()
	if w.mergeImports(); len(w.store.Layers().all) == 4 {
		t.Fatal("nothing was merged")
	}
	w.compareAll()
	w.mergeAll()
	w.compareAll()
}

func TestARemovalHoldsWhenItsKindReturnsToAnotherList(t *testing.T) {
	begin := func(t *testing.T) *world {
		w := newWorld(t, 1, nil)
		w.update(tuple.Update{Tuple: relationship("doc:a#aux@docs:b", 0)})
		w.applyAll()
		w.setSchema("own", homes{absent})
		w.setSchema("own", homes{held})
		return w
	}
	t.Run("with a merge behind the head", func(t *testing.T) {
		w := begin(t)
		must.Do(w.store.Advance(w.log))
		w.mergeAll()
		w.applyAll()
		w.compareAll()
	})
	t.Run("and back, with a restart between", func(t *testing.T) {
		w := begin(t)
		w.mergeAll()
		w.applyAll()
		w.restart()
		w.setSchema("own", homes{absent})
		w.setSchema("own", homes{listed})
		w.applyAll()
		w.compareAll()
	})
}

func TestGetLeavesAListOfManyEditsToOthersHoweverManyItsImports(t *testing.T) {
	w := newWorld(t, 1, nil)
	for imports := range quickParts + 2 {
		for range 2 * quickParts {
			w.update(tuple.Update{Tuple: relationship("doc:a#aux@docs:written", 0)})
		}
		w.load([][]tuple.Tuple{{relationship(fmt.Sprint("doc:a#aux@docs:", imports), 0)}}, w.store)
		w.applyAll()
		must.Do(w.store.balance(t.Context(), overdue))
		v := w.store.Layers()
		ref := list.RefOf(list.Resource, v.plan.Type("doc"), testCluster.Of(tuple.Object{Type: "doc", ID: "a"}))
		if _, _, ok := v.Get(ref, w.head(), new(Scratch)); ok {
			t.Fatalf("with %d imports, Get went through %d edits", imports+1, 2*quickParts*(imports+1))
		}
	}
}

// Ingest and Drop end with such a change, and Close does not wait for them to begin it.
func TestAChangeOfLayersThatCloseCutsShortRemovesNoFile(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.load([][]tuple.Tuple{filler(5)}, w.store)
	w.applyAll()
	s := w.store
	must.Do(s.enter())
	var closing sync.WaitGroup
	closing.Go(func() { must.Do(s.Close()) })
	for s.enter() == nil {
		s.gate.leave()
	}
	err := s.install(func(v *Layers) []*layer { return withdraw(&v.all, allSlots, anyLayer) })
	s.gate.leave()
	if closing.Wait(); !errors.Is(err, ErrClosed) {
		t.Fatal(err)
	}
	w.store = openStore(t, w.fs)
	w.compareAll()
}

// A partition is staged again if a reply was lost, and the first attempt may still be in progress.
func TestStagingsOfOnePartitionLeaveOneDurableFile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := newStore(t, fs)
	for n := range 30 {
		var stagings sync.WaitGroup
		var first atomic.Pointer[vfs.MemFS]
		s.applyMu.Lock() // So that both get as far as they can.
		for range 2 {
			stagings.Go(func() {
				must.Do(stage(t, s, Partition{ID: ImportID{byte(n)}, Slots: ident.AllSlots(), Expires: 9}, viewers(3)))
				first.CompareAndSwap(nil, afterCrash(fs, 0))
			})
		}
		for len(must.Get(fs.List(s.segmentsDir()))) < n+2 {
		}
		s.applyMu.Unlock()
		stagings.Wait()
		noStrayFiles(t, s)
		if crashed := openStore(t, first.Load()); crashed.Staged() != n+1 {
			t.Fatalf("%d shares were acknowledged, and %d outlasted a crash", n+1, crashed.Staged())
		}
	}
}

func TestAnOverflowDoesNotPassToTheKindThatTakesItsTag(t *testing.T) {
	w := newWorld(t, 1, nil)
	for i := range testLimits.Resource + 1 {
		w.update(tuple.Update{Tuple: relationship(fmt.Sprint("doc:a#aux@docs:", i), 0)})
	}
	w.applyAll()
	w.mergeAll()
	w.setSchema("own", homes{absent, walked})
	w.update(tuple.Update{Tuple: relationship("doc:a#"+optional[1]+"@docs:b", 0)})
	w.applyAll()
	w.compareAll()
}

func TestACursorThatAMergeOvertakesWhileItOpensSeesEveryRow(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.update(tuple.Update{Tuple: relationship("doc:a#own@doc:b", 0)})
	w.applyAll()
	overtake := sync.OnceFunc(w.mergeAll)
	c := must.Get(w.store.open(selection{at: w.head(), slots: &allSlots, delta: true, layers: func(v *Layers) []*layer {
		overtake()
		return v.all
	}}))
	c.seek(rowsStart)
	if found := c.next(); c.close() != nil || !found {
		t.Fatal("the row was in neither the layers nor the delta")
	}
}

func TestAMergeHandsOverTheListsThatItHasEdited(t *testing.T) {
	s := withSubgroups(t, 1000)
	must.Do(s.balance(t.Context(), overdue))
	writeRange(s, subgroup, 0, 100, true)
	writeRange(s, subgroup, 1000, 1010, false)
	c := must.Get(s.open(selection{at: s.Applied(), slots: &allSlots, delta: true, layers: func(v *Layers) []*layer { return v.all }}))
	merged := must.Get(s.merger.mergeRows(t.Context(), c, allSlots, archiver{}, true, func() {}))
	defer func() { must.Do(s.discard(merged.files()...)) }()
	lists := merged.segment.Table(row.AppendTable(nil, row.ByResource, "group")).Resident()
	if lists == nil {
		t.Fatal("the lists would have to be made from the rows")
	}
	if got := lists.Get(testCluster.Of(tuple.MustParse(subgroup).Resource), new([]byte)).Count(); got != 910 {
		t.Errorf("the list has %d subgroups, want 910", got)
	}
}

func TestAMergeKeepsAListThatHasHadMoreRowsComeAndGoThanItCouldEdit(t *testing.T) {
	s := withSubgroups(t, 1000)
	must.Do(s.balance(t.Context(), overdue))
	writeRange(s, subgroup, 1000, 6000, false)
	writeRange(s, subgroup, 990, 6000, true)
	c := must.Get(s.open(selection{at: s.Applied(), slots: &allSlots, delta: true, layers: func(v *Layers) []*layer { return v.all }}))
	merged := must.Get(s.merger.mergeRows(t.Context(), c, allSlots, archiver{}, true, func() {}))
	defer func() { must.Do(s.discard(merged.files()...)) }()
	lists := merged.segment.Table(row.AppendTable(nil, row.ByResource, "group")).Resident()
	if lists == nil {
		t.Fatal("the lists would have to be made from the rows")
	}
	if got := lists.Get(testCluster.Of(tuple.MustParse(subgroup).Resource), new([]byte)).Count(); got != 990 {
		t.Errorf("the list has %d subgroups, want 990", got)
	}
}
