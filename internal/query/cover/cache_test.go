package cover

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

func recordOf(revision tuple.Revision, kind change.Kind, updates ...tuple.Update) []list.Resolved {
	return []list.Resolved{{Record: &change.Record{Revision: revision, Body: change.Body{Kind: kind, Updates: updates}}}}
}

// The cache hears of most writes. Others come as an import, or in a gap. Covers are of recent snapshots, in any order.
func TestACachedCoverEqualsOneThatSeeks(t *testing.T) {
	const text = `use expiration
		caveat open(door bool) { door }
		definition user {}
		definition folder {
			relation parent: folder | folder with open | folder with expiration | folder#viewer
			relation viewer: user
			permission view = viewer + parent->view
		}
		definition doc {
			relation parent: folder
			permission view = parent->view
		}`
	const second = tuple.Time(time.Second / time.Microsecond)
	edited := 0
	for seed := range *seeds / 2 {
		random, cache := rand.New(rand.NewPCG(seed, 3)), NewCache(nil)
		c := caseOf(text, []string{"folder:0#viewer@user:ana"})
		worlds := []*world{worldOf(c)}
		cache.Reset(worlds[0].snapshot)
		for at := now; at < now+60*second; at += second {
			soon := time.UnixMicro(int64(at + 4*second)).UTC().Format(time.RFC3339)
			row := fmt.Sprintf("folder:%d#parent@folder:%d", random.IntN(5), random.IntN(4))
			u := tuple.Update{Tuple: tuple.MustParse(row + pick(random, "", "#viewer", "[open]", `[open:{"door":false}]`, "[expiration:"+soon+"]"))}
			if random.IntN(2) == 0 {
				u = tuple.Update{Tuple: tuple.MustParse(row + pick(random, "", "#viewer")), Delete: true}
			}
			c.Steps = append(c.Steps, randomcase.Step{Updates: []tuple.Update{u}})
			worlds = append(worlds, worldAt(c, at))
			switch head := worlds[len(worlds)-1].snapshot; random.IntN(20) {
			case 0:
				cache.Reset(head)
			case 1:
				cache.Apply(recordOf(head.Revision, change.Import), head)
			default:
				cache.Apply(recordOf(head.Revision, change.Write, u), head)
			}
			w := worlds[max(0, len(worlds)-1-random.IntN(4))]
			want, cached := describe(must.Get(w.engine().Cover(t.Context(), w.snapshot, anaViews("parent")))), w.engine()
			cached.cache, cached.sizes.fewSeeks, cached.sizes.rowsPerSeek = cache, 0, 1<<20
			if got := describe(must.Get(cached.Cover(t.Context(), w.snapshot, anaViews("parent")))); got != want {
				t.Fatalf("seed %d: got %s, want %s\n%s", seed, got, want, c.Describe(int(w.snapshot.Revision)))
			}
			if seed%4 != 0 { // Other seeds keep the pages of each sweep.
				cached.warm(t.Context(), w.snapshot, folderParents)
			}
			if _, edits := cache.get(folderParents, w.snapshot.Revision); len(edits) > 0 {
				edited++
			}
		}
	}
	if edited < 500 {
		t.Errorf("only %d covers were of a table with edits", edited)
	}
}

var folderParents = tuple.Filter{ResourceType: "folder", Relation: "parent", SubjectType: "folder", HasSubjectRelation: true}

func TestCoversShareOneSweepUntilThereAreTooManyEdits(t *testing.T) {
	const folders = 2000
	w := treeOf(folders)
	e := w.engine()
	e.cache.Reset(w.snapshot)
	var covers sync.WaitGroup
	for range 8 {
		covers.Go(func() { must.Get(e.Cover(t.Context(), w.snapshot, anaViews("parent"))) })
	}
	if covers.Wait(); w.read["folder#parent"] > 2*folders+8*e.sizes.fewSeeks {
		t.Errorf("eight covers read %v", w.read)
	}
	move := tuple.Update{Tuple: tuple.MustParse("folder:9#parent@folder:1")}
	for head := (replica.Snapshot{Revision: w.snapshot.Revision}); e.cache.sizeBytes > 0; {
		if head.Revision++; head.Revision > w.snapshot.Revision+maxEditBytes/editBytes {
			t.Fatalf("the cache still holds %d bytes", e.cache.sizeBytes)
		}
		e.cache.Apply(recordOf(head.Revision, change.Write, move), &head)
	}
}

func TestANarrowCoverSparesTheFirstWideOneItsSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := treeOf(2000)
		want, e := describe(must.Get(w.engine().Cover(t.Context(), w.snapshot, anaViews("parent")))), w.engine()
		e.cache.Reset(w.snapshot)
		go e.KeepWarm(t.Context(), w, saved.File{FS: vfs.NewMem(), Name: FileName})
		narrow := anaViews("parent")
		narrow.Subject = must.Get(tuple.ParseSubject("folder:1000#view"))
		must.Get(e.Cover(t.Context(), w.snapshot, narrow))
		synctest.Wait()
		if _, isOrdered := e.cache.entries[folderParents].table.bySubject.(*table); !isOrdered {
			t.Error("the cache still has the sweep's pages")
		}
		clear(w.read)
		got := describe(must.Get(e.Cover(t.Context(), w.snapshot, anaViews("parent"))))
		synctest.Wait() // What it reads in the background counts too.
		if got != want || w.read["folder#parent"] > 2*e.sizes.fewSeeks {
			t.Errorf("after reading %v, the wide cover is %.200s", w.read, got)
		}
	})
}

func (w *world) Ready() bool { return true }

func (w *world) Head() *replica.Snapshot { return w.snapshot }

func TestALostTableIsSweptAgainBeforeACoverNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, file := treeOf(2000), saved.File{FS: vfs.NewMem(), Name: FileName}
		var e *Engine
		stop := func() {}
		restart := func() {
			stop()
			ctx, cancel := context.WithCancel(t.Context())
			e, stop = w.engine(), cancel
			e.cache.Reset(w.snapshot)
			go e.KeepWarm(ctx, w, file)
		}
		readIn := func(d time.Duration) int {
			synctest.Wait()
			w.mu.Lock()
			clear(w.read)
			w.mu.Unlock()
			time.Sleep(d)
			synctest.Wait()
			return w.read["folder#parent"]
		}
		if restart(); readIn(time.Minute) > 0 {
			t.Error("a node that had made no cover swept")
		}
		want := describe(must.Get(e.Cover(t.Context(), w.snapshot, anaViews("parent"))))
		for name, lose := range map[string]func(){
			"a restart": restart, "a gap in the log": func() { e.cache.Reset(w.snapshot) },
			"an import": func() { e.cache.Apply(recordOf(w.snapshot.Revision, change.Import), w.snapshot) },
		} {
			synctest.Wait()
			lose()
			time.Sleep(time.Minute)
			readIn(0)
			got := describe(must.Get(e.Cover(t.Context(), w.snapshot, anaViews("parent"))))
			if got != want || w.read["folder#parent"] > 2*e.sizes.fewSeeks {
				t.Errorf("after %s, a cover read %v, and is %.200s", name, w.read, got)
			}
		}
		e.cache.mu.Lock()
		e.cache.wantedAt[folderParents] = time.Now().Add(-cacheIdleTime)
		e.cache.mu.Unlock()
		readIn(time.Minute)
		if restart(); readIn(time.Minute) > 0 {
			t.Error("a relation that covers had stopped using was swept")
		}
	})
}

func TestAnAssumedParentNeverEntersTheCache(t *testing.T) {
	w := treeOf(2000)
	e := w.engine()
	e.cache.Reset(w.snapshot)
	assuming := e.Assuming([]tuple.Key{tuple.MustParse("folder:new#parent@folder:1500").Key}, w)
	for i, engine := range []*Engine{assuming, e, assuming} {
		folders := must.Get(engine.Cover(t.Context(), w.snapshot, anaViews("parent"))).Through[0].IDs
		if slices.Contains(folders, "new") != (engine == assuming) || e.cache.sizeBytes == 0 {
			t.Errorf("cover %d has %d folders, and the cache %d bytes", i, len(folders), e.cache.sizeBytes)
		}
	}
}

func TestTheCacheGivesWayToALoneCallThatNeedsItsRoom(t *testing.T) {
	for name, need := range map[string]func(*budget.Grant, int) error{
		"a call that can wait": func(g *budget.Grant, sizeBytes int) error { return g.Await(context.Background(), sizeBytes) },
		"one that cannot":      (*budget.Grant).Take,
	} {
		synctest.Test(t, func(t *testing.T) {
			w, b := treeOf(2000), budget.New(0, budget.LeastRoomFor(0))
			e, call := New(w, w, NewCache(b.Open("all covers", budget.Lookups))), b.Open("app", budget.Writes)
			e.cache.Reset(w.snapshot)
			e.cache.entryOf(folderParents)
			e.cache.offer(folderParents, &swept{w.snapshot.Revision, 50 << 20, new(table)})
			e.cache.want(folderParents)
			go e.KeepWarm(t.Context(), w, saved.File{FS: vfs.NewMem(), Name: FileName})
			must.Do(need(call, 100<<20))
			if need(b.Open("app", budget.Reads), 100<<20) == nil || !e.cache.hasOrdered(folderParents) {
				t.Errorf("%s: the cache was emptied for a call that it does not keep out", name)
			}
			if err := need(call, 50<<20); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if time.Sleep(10 * time.Second); b.Usage().HeldBytes[budget.Lookups] > 0 {
				t.Errorf("%s: the cache has room that the call may yet need", name)
			}
			call.Close()
			if time.Sleep(time.Minute); !e.cache.hasOrdered(folderParents) {
				t.Errorf("%s: the cache stayed empty", name)
			}
		})
	}
}
