package skeleton_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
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

const changesDir = skeleton.FileName + "-changes"

func (w *world) changeFiles() (paths []string) {
	names, _ := w.config.File.FS.List(changesDir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, path.Join(changesDir, name))
	}
	return paths
}

// outliveTheLog waits until the changes have been written, and then has the log and the history forget all but the head.
func (w *world) outliveTheLog() {
	time.Sleep(saved.IdlePause)
	settle()
	w.log.Clear()
	w.oldest = w.head.Revision
}

func TestASavedSkeletonOutlivesTheLogAndTheHistory(t *testing.T) {
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		for round := range 4 {
			w.start()
			if !w.State().Restored {
				w.Fatalf("in round %d the skeleton is %+v", round, w.State())
			}
			w.expectWithSubjects(w.head, anaViews, []string{"no", "yes"}[round%2])
			for earlier := range round {
				w.expectWithSubjects(w.head, fmt.Sprintf("folder:%d#view@user:bob", earlier), "yes")
			}
			nesting := []func(...string) []tuple.Update{testcluster.Touch, testcluster.Delete}[round%2]
			w.write(nesting("group:staff#member@group:team#member"))
			if w.outliveTheLog(); w.State().Saves > 0 {
				w.Errorf("it was saved again, for one change: %+v", w.State())
			}
			w.write(testcluster.Touch(fmt.Sprintf("folder:%d#viewer@user:bob", round))) // Only the log has this.
			w.stop()
		}
	})
}

// The file stays as it first was, while schemas, imports and restarts come. Only some of the changes get into files.
func TestRandomCasesMatchTheReferenceAfterAnOldSaveAndItsChanges(t *testing.T) {
	paths := map[string]int{}
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			w, random := newSavingWorld(t), rand.New(rand.NewPCG(seed, 0))
			c := randomcase.Generate(seed, randomcase.Options{Now: tuple.TimeOf(time.Now()), ExpireWithin: 10 * time.Second})
			for _, step := range c.Steps {
				isDown := w.config.File.Exists() && random.IntN(4) == 0
				if isDown {
					w.stop()
				}
				switch {
				case step.Schema != nil:
					w.setSchema(step.Schema.Text)
				case random.IntN(5) == 0:
					w.importRows(step.Updates)
				default:
					w.write(step.Updates)
				}
				if !isDown {
					if !w.config.File.Exists() {
						settle()
						continue
					}
					if random.IntN(2) == 0 {
						continue
					}
					w.WriteChanges()
					w.stop()
				}
				w.start()
				paths[fmt.Sprintf("restored: %v, files: %d", w.State().Restored, min(len(w.changeFiles()), 3))]++
				w.compareAll(c.Queries, paths)
			}
		})
	}
	if requirePaths(t, paths, "answer yes", "answer no"); paths["restored: true, files: 3"] < 50 {
		t.Errorf("too few restarts read a chain of files: %v", paths)
	}
}

func TestAKindThatSomeRecordedChangesLeftOutIsReadAgain(t *testing.T) {
	for name, between := range map[string]string{
		"dropped":    strings.Replace(documents, "member: user | group#member", "member: user", 1),
		"not walked": strings.Replace(documents, "viewer + parent->view", "viewer", 1),
	} {
		t.Run(name, func(t *testing.T) {
			inSavedOffice(t, func(w *world, _ tuple.Revision) {
				w.setSchema(between)
				w.start()
				if name == "not walked" {
					w.write(append(testcluster.Delete("folder:low#parent@folder:top"), testcluster.Touch("group:staff#member@group:team#member")...))
				}
				w.setSchema(documents)
				w.WriteChanges()
				w.restart()
				if w.expect(w.head, anaViews, "no", true); !w.State().Restored || between == documents {
					w.Errorf("the skeleton is %+v", w.State())
				}
			})
		})
	}
}

func TestChangesOfAnotherHistoryAreNotReplayed(t *testing.T) {
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		w.start()
		w.write(testcluster.Touch("folder:other#viewer@user:bob"))
		w.WriteChanges()
		w.stop()
		// In the history that the log has, that write was another, and the files' last ends with it.
		file := w.changeFiles()[len(w.changeFiles())-1]
		w.forkedAt = w.head.Revision
		w.start()
		if settle(); !w.State().Restored || slices.Contains(w.changeFiles(), file) {
			w.Errorf("the skeleton is %+v, and has %v", w.State(), w.changeFiles())
		}
	})
}

func TestManyChangesAreReplacedByASave(t *testing.T) {
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		w.start()
		rows, most := testcluster.Touch(folders("same", 200)...), 0
		w.write(rows)
		time.Sleep(2 * time.Minute)
		before := w.State().Saves
		for range saved.ManyRevisions / len(rows) {
			w.commit(change.Body{Kind: change.Write, Updates: rows}, nil, nil)
			time.Sleep(time.Second)
			most = max(most, len(w.changeFiles()))
		}
		if now := len(w.changeFiles()); w.State().Saves != before+1 || most < 10 || now >= most {
			w.Errorf("there were %d files of changes, and are %d, beside %+v", most, now, w.State())
		}
	})
}

// A busy node takes hours to send a large file, and the log is minutes long.
func TestACopyHasAllItsChangesThoughTheSenderSavesMeanwhile(t *testing.T) {
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		w.start()
		copied := saved.File{FS: vfs.NewMem(), Name: skeleton.FileName}
		must.Do(w.CopyFile(copied, func() {
			for _, batch := range []string{"some", "more"} {
				w.write(testcluster.Touch(folders(batch, 3000)...))
				settle()
			}
			w.write(testcluster.Touch("folder:top#viewer@user:bob"))
			if w.outliveTheLog(); w.State().Saves < 2 {
				w.Fatalf("the sender has not saved twice: %+v", w.State())
			}
		}))
		w.stop()
		w.config.File = copied
		if w.start(); !w.State().Restored {
			w.Errorf("the copy was thrown away: %+v", w.State())
		}
		w.expectWithSubjects(w.head, "folder:top#view@user:bob", "yes")
	})
}

var rewriteSaved = flag.Bool("rewrite-saved", false, "replace testdata/saved, once the number of a format has risen")

// newPinnedMesh returns the stopped world that the files in testdata/saved are of.
func newPinnedMesh(t *testing.T, linkBytes int) *mesh {
	w := newSavingWorld(t)
	w.linkBytes = linkBytes
	w.restart()
	m := &mesh{world: w, random: rand.New(rand.NewPCG(1, 1)), count: 2, levels: 5, width: 5, oddity: 0.2}
	m.writeAll()
	settle()
	for range 20 {
		m.renest()
	}
	w.outliveTheLog()
	w.stop()
	return m
}

// replaceFiles gives the world the saved skeleton and the changes in a folder.
func (w *world) replaceFiles(dir string) {
	for _, name := range append(w.changeFiles(), skeleton.FileName) {
		must.Do(w.config.File.FS.Remove(name))
	}
	for _, file := range append(must.Get(filepath.Glob(filepath.Join(dir, changesDir, "*"))), filepath.Join(dir, skeleton.FileName)) {
		w.putFile(must.Get(filepath.Rel(dir, file)), must.Get(os.ReadFile(file)))
	}
}

// Versions 6 and 7 could save memberships that had been revoked.
func TestTheFilesOfVersion7AreThrownAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newPinnedMesh(t, 0)
		m.replaceFiles(filepath.Join("testdata", "saved", "version-7"))
		old := m.changeFiles()
		m.start()
		settle()
		isOld := func(name string) bool { return slices.Contains(old, name) }
		if state := m.State(); state.Restored || !state.Subjects || len(old) == 0 || slices.ContainsFunc(m.changeFiles(), isOld) {
			t.Errorf("of %v, the changes %v are left, and the skeleton is %+v", old, m.changeFiles(), state)
		}
	})
}

// An upgrade must not cost a large node the hours of a first reading. So a file that an earlier version wrote must
// mean the same to this one, or have another format.
func TestTheFilesOfEarlierVersionsAreRestored(t *testing.T) {
	for _, linkBytes := range []int{0, 5} {
		synctest.Test(t, func(t *testing.T) {
			m, dir := newPinnedMesh(t, linkBytes), filepath.Join("testdata", "saved", fmt.Sprint(max(linkBytes, 4), "-byte-links"))
			w := m.world
			if *rewriteSaved {
				must.Do(os.RemoveAll(dir))
				must.Do(os.MkdirAll(filepath.Join(dir, changesDir), 0o750))
				for _, name := range append(w.changeFiles(), skeleton.FileName) {
					must.Do(os.WriteFile(filepath.Join(dir, name), must.Get(disk.ReadFile(w.config.File.FS, name)), 0o600))
				}
			}
			w.replaceFiles(dir)
			fills, answers := w.fills.Load(), map[string]int{}
			w.start()
			for range 200 {
				answers[m.compare(m.head, query(m.check()))]++
			}
			if state := w.State(); !state.Restored || !state.Subjects || w.fills.Load() != fills || m.gets > 0 || len(answers) < 3 {
				t.Errorf("%s gave %v, after %d fills and %d lists: %+v", dir, answers, w.fills.Load()-fills, m.gets, state)
			}
		})
	}
}

func TestReplayingManyChangesOfFewObjectsStaysWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newLimitedWorld(t, skeleton.Config{MaxBytes: 1 << 20, File: saved.File{FS: vfs.NewMem(), Name: skeleton.FileName}})
		w.openOffice()
		rows := testcluster.Touch(folders("same", 200)...)
		w.write(rows)
		settle()
		for range 150 {
			w.commit(change.Body{Kind: change.Write, Updates: rows}, nil, nil)
			time.Sleep(time.Second)
		}
		if w.restart(); !w.State().Restored || !w.State().Subjects {
			t.Errorf("the skeleton is %+v", w.State())
		}
	})
}

func TestChangesThatWereNotWrittenAreRecoveredInFilesOfTheUsualSize(t *testing.T) {
	const fileBytes = 64 << 10
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		rows := testcluster.Touch(folders("same", 200)...)
		for range 100 {
			w.commit(change.Body{Kind: change.Write, Updates: rows}, nil, nil)
		}
		w.write(testcluster.Touch("group:staff#member@group:team#member"))
		for range 2 {
			w.start()
			if w.expectWithSubjects(w.head, anaViews, "yes"); !w.State().Restored {
				t.Errorf("the skeleton is %+v", w.State())
			}
			w.stop()
			w.log.Clear()
		}
		for _, name := range w.changeFiles() {
			if sizeBytes := must.Get(w.config.File.FS.Stat(name)).Size(); sizeBytes > 2*fileBytes {
				t.Errorf("%s has %d bytes", name, sizeBytes)
			}
		}
	})
}
