package skeleton_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/saved"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

func newSavingWorld(t *testing.T) *world {
	return newLimitedWorld(t, skeleton.Config{MaxBytes: 1 << 24, File: saved.File{FS: vfs.NewMem(), Name: skeleton.FileName}})
}

func (w *world) restart() {
	w.stop()
	w.start()
}

func (w *world) isSaving() bool {
	_, err := w.config.File.FS.Stat(skeleton.FileName + ".new")
	return err == nil
}

func (w *world) editFile(edit func([]byte) []byte) { w.editFileAt(skeleton.FileName, edit) }

func (w *world) editFileAt(path string, edit func([]byte) []byte) {
	w.putFile(path, edit(must.Get(disk.ReadFile(w.config.File.FS, path))))
}

func (w *world) putFile(path string, content []byte) {
	file := must.Get(w.config.File.FS.Create(path, vfs.WriteCategoryUnspecified))
	must.Get(file.Write(content))
	must.Do(file.Close())
}

func TestRandomCasesMatchTheReferenceAcrossRestarts(t *testing.T) {
	paths := map[string]int{}
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			w, random := newSavingWorld(t), rand.New(rand.NewPCG(seed, 0))
			if seed%4 == 3 {
				w.linkBytes = 5 + int(seed%3)
			}
			w.restart()
			c := randomcase.Generate(seed, randomcase.Options{Now: tuple.TimeOf(time.Now()), ExpireWithin: 10 * time.Second})
			isReplanned := false // It is set while the file is of an earlier schema.
			for _, step := range c.Steps {
				what := "a write"
				switch {
				case step.Schema != nil:
					what, isReplanned = "a schema", true
					w.setSchema(step.Schema.Text)
				case random.IntN(3) == 0:
					what = "an import"
					w.importRows(step.Updates)
				default:
					w.write(step.Updates)
				}
				w.stop()
				fills := w.fills.Load()
				w.start()
				restored := w.State().Restored
				paths[fmt.Sprintf("after %s, restored: %v", what, restored)]++
				paths[fmt.Sprintf("wide: %v, restored: %v", w.IsWide(), restored)]++
				if restored && ((w.fills.Load() != fills && !isReplanned) || w.State().Reading) {
					t.Fatalf("seed %d: after %s and %d fills the skeleton is %+v", seed, what, w.fills.Load()-fills, w.State())
				}
				w.compareAll(c.Queries, paths)
				time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
				isReplanned = isReplanned && w.State().Saves == 0
			}
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "gates", "conditions")
	for _, path := range []string{"after a write, restored: true", "after an import, restored: true", "after a schema, restored: false", "after a schema, restored: true", "wide: true, restored: true"} {
		if paths[path] == 0 {
			t.Errorf("%q never came up in %v", path, paths)
		}
	}
}

// The save takes several times as long as an edit waits to be folded, while new groups come and labels are raised.
func TestAMeshThatChangesWhileItIsSavedIsRestoredExactly(t *testing.T) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			m := &mesh{world: newSavingWorld(t), random: rand.New(rand.NewPCG(seed, 1)), count: 3, levels: 9, width: 14, oddity: float64(seed%2) / 8}
			m.writeAll()
			m.write(testcluster.Touch(subgroups("group:spacer", 2100)...))
			m.width *= 2 // So that a hierarchy lies in the first block and the last.
			for range 60 {
				m.renest()
			}
			m.slow.Store(true)
			changes := 0
			for ; m.State().Saves == 0; time.Sleep(300 * time.Millisecond) {
				if m.isSaving() {
					m.renest()
					m.write(testcluster.Touch(fmt.Sprintf("%s#nested@%s#member", m.anyGroup(), m.anyGroup())))
					changes++
				}
			}
			m.slow.Store(false)
			m.restart()
			breaksRule := m.oddity == 0 && m.BrokenNestings() > 0 // A link that has expired may.
			if state := m.State(); !state.Restored || changes < 20 || breaksRule {
				t.Fatalf("after %d changes, %d nestings break the rule in %+v", changes, m.BrokenNestings(), state)
			}
			for range 60 {
				m.compare(m.head, query(m.check()))
			}
		})
	}
}

// inSavedOffice is inOffice once the skeleton has been saved, with a write during the save and Ana's removal after it.
func inSavedOffice(t *testing.T, test func(w *world, during tuple.Revision)) {
	synctest.Test(t, func(t *testing.T) {
		w := newSavingWorld(t)
		w.openOffice()
		w.busy.Store(true)
		settle()
		during := w.write(testcluster.Touch("folder:other#parent@folder:top"))
		w.busy.Store(false)
		settle()
		w.write(testcluster.Delete("group:staff#member@group:team#member"))
		w.stop()
		test(w, during.Revision)
	})
}

func TestAFileThatIsInAnyDoubtIsThrownAway(t *testing.T) {
	for name, spoil := range map[string]func(*world, tuple.Revision){
		"sound":     func(*world, tuple.Revision) {},
		"cut short": func(w *world, _ tuple.Revision) { w.editFile(func(b []byte) []byte { return b[:len(b)-1] }) },
		"with a bit flipped": func(w *world, _ tuple.Revision) {
			w.editFile(func(b []byte) []byte { b[len(b)-150] ^= 1; return b })
		},
		"of another history":           func(w *world, _ tuple.Revision) { w.forkedAt = 1 },
		"with a write that was undone": func(w *world, during tuple.Revision) { w.forkedAt = during },
		"older than the log":           func(w *world, _ tuple.Revision) { w.log.Delete(w.head.Revision) },
		"behind by more than its size": func(w *world, _ tuple.Revision) {
			for range saved.ManyRevisions + 100 {
				w.head.Revision++
				w.log.Store(w.head.Revision, &change.Record{Revision: w.head.Revision})
			}
		},
		"of another layout": func(w *world, _ tuple.Revision) { w.head.Plan.Fingerprint++ },
		"of another format": func(w *world, _ tuple.Revision) {
			w.editFile(func(b []byte) []byte {
				b[bytes.IndexByte(b, '\n')-1]++
				b = b[:len(b)-crc32.Size]
				return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
			})
		},
		"with damaged changes": func(w *world, _ tuple.Revision) {
			w.editFileAt(w.changeFiles()[0], func(b []byte) []byte { b[len(b)-10] ^= 1; return b })
		},
		"for less memory": func(w *world, _ tuple.Revision) { w.config.MaxBytes *= 2 },
	} {
		t.Run(name, func(t *testing.T) {
			inSavedOffice(t, func(w *world, during tuple.Revision) {
				spoil(w, during)
				w.start()
				if w.expect(w.head, anaViews, "no", true); w.State().Restored != (name == "sound") {
					w.Errorf("the skeleton is %+v", w.State())
				}
				settle()
				w.restart()
				if w.expect(w.head, anaViews, "no", true); !w.State().Restored {
					w.Error("no sound file took its place")
				}
			})
		})
	}
}

func TestARestoredSkeletonServesNothingUntilItHasReplayedTheLog(t *testing.T) {
	inSavedOffice(t, func(w *world, during tuple.Revision) {
		w.busy.Store(true)
		w.start()
		atStart := w.head
		granted := w.write(testcluster.Touch("folder:low#viewer@group:team#member"))
		if w.expect(atStart, anaViews, "no", false); !w.State().Filling {
			w.Errorf("the skeleton is %+v", w.State())
		}
		w.busy.Store(false)
		settle()
		w.expect(atStart, anaViews, "no", true)
		w.expect(granted, anaViews, "yes", true)
		before := *atStart.Snapshot
		if before.Revision = during; w.View(&before) != (skeleton.View{}) || !w.State().Restored {
			w.Errorf("a snapshot before the start has a view, or nothing was restored: %+v", w.State())
		}
	})
}

func TestASaveThatLosesItsSubjectsMidwayLeavesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newSavingWorld(t)
		w.openOffice()
		w.busy.Store(true)
		settle()
		w.subjectRoom.Store(0)
		settle()
		w.busy.Store(false)
		settle()
		w.restart()
		if w.expect(w.head, anaViews, "yes", true); w.State().Restored {
			t.Errorf("the skeleton is %+v", w.State())
		}
	})
}

func TestARestoredSkeletonIsNotWarmUntilItHasTheSubjectsOfAnImportThatItMissed(t *testing.T) {
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		w.importOnly(testcluster.Touch("group:staff#member@user:ana"))
		w.stallImports.Store(true)
		w.start()
		if settle(); !w.State().Restored || !w.State().AwaitsSubjects {
			w.Errorf("while it reads the import, the skeleton is %+v", w.State())
		}
		w.stallImports.Store(false)
		if settle(); !w.State().Subjects || w.State().AwaitsSubjects {
			w.Errorf("afterwards the skeleton is %+v", w.State())
		}
	})
}

// lattice returns levels of groups, each of which holds three of the next level.
func lattice(name string, depth, width int) (rows []string) {
	for level := range depth - 1 {
		for i := range 3 * width {
			rows = append(rows, fmt.Sprintf("group:%s-%d-%d#member@group:%s-%d-%d#member", name, level, i/3, name, level+1, i%width))
		}
	}
	return rows
}

func TestARestoredSkeletonTellsApartTheHierarchiesOfAnImportThatItMissed(t *testing.T) {
	const depth, width, pairs = 8, 60, 80_000
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		// Beside so many other groups, the lattices' labels are too few to count as worn.
		var others []string
		for i := range pairs {
			others = append(others, fmt.Sprintf("group:outer%d#member@group:inner%d#member", i, i))
		}
		w.start()
		settle()
		w.importOnly(testcluster.Touch(others...))
		time.Sleep(time.Minute)
		w.stop()
		w.importOnly(testcluster.Touch(append(lattice("east", depth, width), lattice("west", depth, width)...)...))
		w.start()
		if settle(); !w.State().Restored || w.State().Reading {
			w.Fatalf("the skeleton is %+v", w.State())
		}
		view := w.View(w.Newest())
		group := func(name string, level, i int) skeleton.Vertex {
			return view.Find(w.cluster.Of(tuple.Object{Type: "group", ID: fmt.Sprintf("%s-%d-%d", name, level, i)}))
		}
		for i := range width {
			top := group("east", 0, i)
			if !view.MayHold(top, group("east", depth-1, i)) {
				w.Fatalf("the labels hide the way down from group %d", i)
			}
			if view.MayHold(top, group("west", depth-1, i)) {
				w.Fatalf("a denial from group %d would search a whole lattice", i)
			}
		}
	})
}

func TestASavedSkeletonIsExtendedToANewSchema(t *testing.T) {
	const withGuests = "relation guest: user | group#member\npermission view = guest + viewer"
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		w.setSchema(strings.Replace(documents, "permission view = viewer", withGuests, 1))
		w.write(testcluster.Touch("folder:low#guest@group:team#member", "folder:top#guest@user:bob"))
		fills := w.fills.Load()
		if w.start(); !w.State().Restored || w.fills.Load() != fills {
			w.Fatalf("after %d fills the skeleton is %+v", w.fills.Load()-fills, w.State())
		}
		w.expectWithSubjects(w.head, anaViews, "yes")
		w.expectWithSubjects(w.head, bobViews, "yes")
	})
}

func TestASavedSkeletonReadsAnImportThatCameBeforeANewSchema(t *testing.T) {
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		w.importOnly(testcluster.Touch("group:staff#member@group:new#member", "group:new#member@user:bob", "group:new#member@user:ana"))
		w.setSchema("definition bill { relation payer: user | group#member }\n" + documents)
		w.write(testcluster.Delete("group:new#member@user:ana"))
		w.start()
		if settle(); !w.State().Restored {
			w.Fatalf("the skeleton is %+v", w.State())
		}
		w.expectWithSubjects(w.head, bobViews, "yes")
		w.expectWithSubjects(w.head, anaViews, "no")
	})
}

func TestASkeletonIsNotSavedInTheMidstOfAnImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newSavingWorld(t)
		w.openOffice()
		w.stallImports.Store(true)
		w.importOnly(newcomers(10))
		settle()
		during := w.State().Saves
		w.stallImports.Store(false)
		if settle(); during != 0 || w.State().Saves != 1 {
			t.Errorf("it was saved %d times during the import, and is %+v", during, w.State())
		}
	})
}

// The replay cannot make the deletion, since the plan at the start lacks its kind.
func TestAKindThatWasDroppedSinceTheSaveComesBackEmpty(t *testing.T) {
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		w.setSchema(strings.Replace(documents, "member: user | group#member", "member: user", 1))
		w.start()
		w.setSchema(documents)
		settle()
		if w.expect(w.head, anaViews, "no", true); !w.State().Restored {
			w.Errorf("the skeleton is %+v", w.State())
		}
	})
}

func TestASaveThatGaveWayToChecksDoesNotPutOffTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newSavingWorld(t)
		w.openOffice()
		w.busy.Store(true)
		time.Sleep(time.Minute)
		w.busy.Store(false)
		settle()
		w.setSchema(documents + "\ndefinition other {}")
		if time.Sleep(5 * time.Second); w.State().Saves != 2 {
			t.Errorf("the skeleton is %+v", w.State())
		}
	})
}

func TestLabelsThatWereSavedWornAreSavedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &mesh{world: newSavingWorld(t), random: rand.New(rand.NewPCG(1, 1)), count: 1, levels: 9, width: 14}
		m.busy.Store(true)
		m.writeAll()
		m.AssumeWorn()
		time.Sleep(5 * time.Second)
		m.busy.Store(false)
		time.Sleep(2 * time.Minute)
		m.restart()
		restored := m.State()
		if time.Sleep(5 * time.Second); !restored.Restored || m.State().Relabellings != restored.Relabellings {
			t.Errorf("a skeleton of %+v became %+v", restored, m.State())
		}
	})
}
