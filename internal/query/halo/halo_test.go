package halo

import (
	"bytes"
	"context"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/saved"
)

func TestAHaloIsExactWhileItChangesAndCompleteOnceItRests(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set(func() { w.failing = true })
		given := 0
		for i := range 2000 {
			switch {
			case i%100 == 99:
				w.load(w.moves(20), i%200 == 199)
			case i%700 == 650:
				w.stop()
				w.write(w.moves(20))
				w.start()
			default:
				w.write(w.moves(1))
			}
			given += w.probe(10)
			time.Sleep(20 * time.Millisecond)
			given += w.probe(10)
		}
		w.set(func() { w.failing = false })
		w.write(w.moves(folders))
		time.Sleep(time.Minute)
		if needed, s := w.expectComplete(), w.State(); s.Lists != needed || needed < folders/10 || s.Sweeps == 0 || s.Restored == 0 || given < 2000 {
			t.Errorf("a halo of %+v needs %d lists, and gave %d", s, needed, given)
		}
	})
}

// extendAll offers the halo every folder.
func (w *world) extendAll() {
	for n := range folders {
		w.Extend(w.plan.Type("folder"), w.folder(n))
	}
}

func TestWhatAHaloIsExtendedByIsExactUntilASweepTakesIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		w.extendAll()
		if time.Sleep(time.Second); w.State().Extended == 0 || w.State().Read < folders {
			t.Errorf("after being offered all folders, the halo is %+v", w.State())
		}
		for range 1000 {
			w.extendAll()
			w.write(w.moves(1))
			time.Sleep(20 * time.Millisecond)
			w.probe(20)
		}
		if time.Sleep(time.Minute); w.expectComplete() != w.State().Lists {
			t.Errorf("a halo of %+v has more than it needs", w.State())
		}
	})
}

func TestAHaloIsNotFilledUntilItsOwnersHaveAnswered(t *testing.T) {
	inWorld(t, func(w *world) {
		w.stop()
		w.write(w.moves(3 * folders))
		w.set(func() { w.silent = ident.AllSlots() })
		w.start()
		for _, phase := range []struct {
			silent          ident.SlotSet
			lasts           time.Duration
			filled, stalled bool
		}{
			{ident.AllSlots(), hopefulTime - tick, false, false},
			{ident.AllSlots(), time.Minute, false, true},
			{slotRange(ident.Slots/2, ident.Slots), hopefulTime - tick, false, false},
			{slotRange(ident.Slots/2, ident.Slots), time.Minute, false, true},
			{ident.SlotSet{}, hopefulTime, true, false},
		} {
			w.set(func() { w.silent = phase.silent })
			time.Sleep(phase.lasts)
			if s := w.State(); s.Filled != phase.filled || s.Stalled != phase.stalled {
				t.Errorf("%v with %d silent slots left %+v", phase.lasts, phase.silent.Len(), s)
			}
		}
	})
}

func TestAHaloThatLacksRoomIsNotExtended(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		w.set(func() { w.maxBytes = int(w.table.Load().sizeBytes.Load()) * 16 / 15 })
		time.Sleep(2 * tick)
		if w.extendAll(); w.State().Extended > 0 || w.State().Cut {
			t.Errorf("the halo is %+v", w.State())
		}
	})
}

func TestACheckThatBeganBeforeAnEditStillGetsItsList(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		before, needed := w.newest().Revision, w.needed()
		w.write(w.moves(folders / 10))
		for id := range needed {
			if !w.expectExact(id, before) {
				t.Fatal("a list has gone")
			}
		}
	})
}

func TestAnImportANewSchemaOrAMovedSlotExtendsTheHalo(t *testing.T) {
	for name, step := range map[string]func(*world){
		"small import": func(w *world) { w.load(w.moves(20), false) },
		"large import": func(w *world) { w.load(w.moves(20), true) },
		"moved slot":   func(w *world) { w.set(func() { w.slots = slotRange(ident.Slots/64, ident.Slots/8) }) },
		"new schema": func(w *world) {
			w.setSchema(strings.Replace(folderSchema, "permission", "relation unused: folder\npermission", 1))
			w.setSchema(folderSchema)
			w.write(w.moves(20))
			w.load(w.moves(20), false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if needed, read := w.grow(), w.reads(func() { step(w) }); read == 0 || read > needed/3 {
					t.Errorf("a halo of %d lists read %d more", needed, read)
				}
			})
		})
	}
}

func TestAnImportThatIsLargerThanTheHaloHasItReadAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		needed, rows := w.grow(), w.moves(20)
		for i := range freeEdges + edgesPerList*needed {
			rows = append(rows, tuple.Update{Tuple: link(folders+i, folders-1)})
		}
		if read := w.reads(func() { w.load(rows, true) }); read < needed {
			t.Errorf("a halo of %d lists read only %d again", needed, read)
		}
	})
}

func TestListsThatTheLogHasNotEditedForAWhileAreReadAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		w.reads(func() {
			w.setSchema(strings.Replace(folderSchema, "parent->view", "parent", 1))
			w.write(w.moves(folders))
			w.setSchema(folderSchema)
		})
	})
}

func TestALongListIsKeptAndEdited(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		const hub, parents = folders - 1, 1500
		for i := range parents {
			w.write([]tuple.Update{{Tuple: link(hub, folders+i)}, {Tuple: link(hub, folders+i/8), Delete: true}})
			if !w.expectExact(w.folder(hub), w.newest().Revision) {
				t.Fatalf("the list has gone at %d entries", i)
			}
		}
		w.expectComplete()
		time.Sleep(saved.IdlePause)
		w.stop()
		w.start()
		w.expectComplete()
	})
}

func TestAHaloThatDoesNotFitStaysWithinItsBudgetAndGrowsWithIt(t *testing.T) {
	inWorld(t, func(w *world) {
		const maxBytes = 36 << 10
		w.set(func() { w.maxBytes = maxBytes })
		w.write(w.moves(3 * folders))
		time.Sleep(time.Minute)
		if s, size := w.State(), w.table.Load().sizeBytes.Load(); !s.Cut || !s.Filled || w.probe(10*folders) == 0 || size > maxBytes*5/4 {
			t.Errorf("the halo is %+v, with a table of %d bytes", s, size)
		}
		w.set(func() { w.maxBytes = 1 << 20 })
		time.Sleep(time.Minute)
		if w.expectComplete(); w.State().Cut {
			t.Error("it still says that it lacks room")
		}
	})
}

func TestASavedHaloIsUsedOnlyIfItIsBeyondDoubt(t *testing.T) {
	rewrite := func(w *world, edit func([]byte) []byte) {
		saved := edit(must.Get(disk.ReadFile(w.files, FileName)))
		file := must.Get(w.files.Create(FileName, vfs.WriteCategoryUnspecified))
		defer file.Close()
		must.Get(file.Write(saved))
	}
	for name, c := range map[string]struct {
		meanwhile          func(*world)
		restored, readsAll bool
	}{
		"stale":           {func(w *world) { w.write(w.moves(10)); w.load(w.moves(10), false); w.load(w.moves(10), true) }, true, false},
		"past the log":    {func(w *world) { w.write(w.moves(30)); w.trimmed = w.newest().Revision }, true, true},
		"another history": {func(w *world) { w.write(w.moves(30)); w.records[len(w.records)-1].Updates, w.history = nil, "other" }, false, true},
		"a later schema": {func(w *world) {
			w.load(w.moves(10), false)
			w.setSchema(strings.Replace(folderSchema, "permission", "relation unused: folder\npermission", 1))
			w.write(w.moves(10))
		}, true, false},
		"a later layout": {func(w *world) {
			w.setSchema(strings.Replace(folderSchema, "parent->view", "parent", 1))
			w.write(w.moves(10))
			w.setSchema(folderSchema)
		}, true, false},
		"cut short": {func(w *world) { rewrite(w, func(b []byte) []byte { return b[:len(b)-5] }) }, false, true},
		"damaged": {func(w *world) {
			id := le.AppendUint64(nil, w.folder(folders-1).Hi)
			rewrite(w, func(b []byte) []byte { return bytes.ReplaceAll(b, id, make([]byte, len(id))) })
		}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.grow()
				w.stop()
				c.meanwhile(w)
				w.start()
				for range 20 {
					w.probe(folders)
					time.Sleep(10 * time.Millisecond)
				}
				if needed, s := w.expectComplete(), w.State(); s.Restored > 0 != c.restored || int(s.Read) > needed/3 != c.readsAll {
					t.Errorf("a halo that needs %d lists is %+v", needed, s)
				}
			})
		})
	}
}

func TestASavedHaloKeepsNoRowOfAKindThatWasDroppedMeanwhile(t *testing.T) {
	inWorld(t, func(w *world) {
		linked := strings.Replace(folderSchema, "permission view = parent->view", "relation link: folder\npermission view = parent->view + link->view", 1)
		var links []tuple.Update
		for i := range folders - 1 {
			links = append(links, tuple.Update{Tuple: link(i, folders-1)})
			links[i].Relation = "link"
		}
		w.setSchema(linked)
		w.write(links)
		w.grow()
		time.Sleep(saved.IdlePause)
		w.stop()
		for i := range links {
			links[i].Delete = true
		}
		w.write(links)
		w.setSchema(folderSchema)
		w.start()
		w.expectComplete()
		w.setSchema(linked)
		if w.expectComplete(); w.State().Restored == 0 {
			t.Error("the saved halo was thrown away")
		}
	})
}

func TestAStampSeldomRisesForAnotherObject(t *testing.T) {
	const changes, others = 900, 100_000 // What a peer lacks that is 300 ms behind a large cluster's log.
	s, random := stamps{cells: newStampCells(math.MaxInt)}, rand.New(rand.NewPCG(1, 2))
	anyKey := func() list.ShortKey { return list.Shorten(ident.ID{Lo: random.Uint64()}) }
	for i := range tuple.Revision(changes) {
		s.raise(anyKey(), 1+i)
	}
	raised := 0
	for range others {
		raised += int(min(s.get(anyKey()), 1))
	}
	if raised > 5 {
		t.Errorf("%d of %d stamps have risen without a change", raised, others)
	}
}

func TestAStampNeverFallsBelowAChange(t *testing.T) {
	s, random, changed := stamps{cells: make([]stampCell, 2)}, rand.New(rand.NewPCG(1, 3)), map[list.ShortKey]tuple.Revision{}
	for i := range 5000 {
		key, revision := random.Uint64N(2)|random.Uint64N(4)<<(list.ShortKeyBits-checkBits), tuple.Revision(i+random.IntN(20))
		s.raise(key, revision)
		changed[key] = max(changed[key], revision)
		for key, revision := range changed {
			if s.get(key) < revision {
				t.Fatalf("a stamp is %d after a change at %d", s.get(key), revision)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	p, small := plan.Compile(must.Get(schema.Compile(folderSchema))), newTable(leastIndexBits)
	small.maxBytes = math.MaxInt
	n, _ := small.name(p.Types[0], ident.ID{Hi: 1})
	l := small.pack(nil, list.List(nil).AppendPlainHeader(p.Kinds[0].Tag, 1).AppendID(ident.ID{Hi: 2}), p)
	r := small.rewrite(n.index())
	r.set(n, l)
	r.commit()
	buckets, saved := make([]*header, len(small.buckets)), new(bytes.Buffer)
	buckets[0] = small.buckets[0].Load()
	if err := encode(context.Background(), saved, description{Buckets: len(buckets), Types: small.types, Layouts: layouts{}}, buckets, func() {}); err != nil {
		f.Fatal(err)
	}
	f.Add(saved.Bytes()[:saved.Len()-crc32.Size])
	f.Fuzz(func(t *testing.T, b []byte) {
		b = le.AppendUint32(slices.Clip(b), crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
		got, err := decode(t.Context(), bytes.NewReader(b), 1<<20, func(d *description) error {
			if d.Buckets != len(buckets) {
				return errOverSized
			}
			return nil
		})
		if err != nil {
			return
		}
		if l, ok := got.table.appendList(nil, ident.ID{Hi: 1}, math.MaxInt); ok && !l.WellFormed() {
			t.Errorf("it gave the list %x", l)
		}
	})
}

func TestWritesDoNotGrowAHaloPastItsBudget(t *testing.T) {
	inWorld(t, func(w *world) {
		const maxBytes = 128 << 10
		w.set(func() { w.maxBytes = maxBytes })
		w.grow()
		for i := range 10 * (folders - 10) {
			u := tuple.Update{Tuple: link(i/10, folders-1-i%10)}
			u.Caveat, u.Context = "noted", strings.Repeat("x", 1000)
			w.write([]tuple.Update{u})
		}
		heldBytes := 0
		for n := range folders {
			l, _, _ := w.AppendList(nil, w.folder(n), w.newest().Revision, math.MaxInt)
			heldBytes += len(l)
		}
		if w.probe(10*folders) == 0 || heldBytes > maxBytes || !w.State().Cut {
			t.Errorf("a halo of %+v holds lists of %d bytes", w.State(), heldBytes)
		}
	})
}
