package skeleton_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// grid is a cell in which each of some subjects is in each of some groups, on the same terms.
type grid struct {
	*world
	subjects, groups int
	payload          tuple.Payload
	// nests makes the subjects groups too.
	nests bool
	// isUnweighed spares the time of weighing the heap.
	isUnweighed bool

	mu sync.Mutex // Guards the rest.
	// The heap had baseBytes before any keeper ran. At most it has had excessBytes beyond that, and what was reserved.
	baseBytes, reservedBytes, excessBytes int
	steps                                 int
}

func (g *grid) subjectID(n int) ident.ID {
	if n == 0 && !g.nests {
		return g.cluster.Of(tuple.Object{Type: "user", ID: "first"})
	}
	random := rand.NewPCG(uint64(n), 1)
	return ident.ID{Hi: random.Uint64(), Lo: random.Uint64()}
}

func (g *grid) EachEdge(_ context.Context, q replica.EdgeQuery, visit func([]list.Edge) error) error {
	pageEdges := 1 + 128<<10/(32+len(g.payload.Context))
	var page []list.Edge
	for i, links := 0, g.subjects*g.groups; q.Kinds[0].Walked == g.nests && i < links; i++ {
		page = append(page, list.Edge{Kind: q.Kinds[0], Resource: g.subjectID(g.subjects + i/g.subjects), Subject: g.subjectID(i % g.subjects), Payload: g.payload})
		if len(page) < pageEdges && i < links-1 {
			continue
		}
		if err := visit(page); err != nil {
			return err
		}
		page = page[:0]
	}
	return nil
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// reserve also weighs the heap, at some of the writer's steps.
func (g *grid) reserve(sizeBytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reservedBytes = max(g.reservedBytes, sizeBytes) // The node's lists do not come back at once.
	if g.steps++; g.steps%7 == 0 && !g.isUnweighed {
		g.excessBytes = max(g.excessBytes, liveBytes()-g.baseBytes-g.reservedBytes)
	}
}

func (g *grid) run(maxBytes int, file saved.File) (_ *skeleton.Keeper, stop func()) {
	k := skeleton.NewKeeper(skeleton.Config{
		Source: g, MaxBytes: maxBytes, SubjectRoom: func() (int, int) { return 1, maxBytes }, File: file,
		Reserve: g.reserve, Pacer: func() func() { return g.pace }, Logger: slog.New(slog.DiscardHandler),
	})
	k.ChargeAsIfLarge()
	k.Reset(g.head.Snapshot)
	ctx, cancel := context.WithCancel(g.Context())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx) })
	synctest.Wait()
	return k, func() { cancel(); running.Wait() }
}

// revoke has a keeper fold one edit into the first subject's record.
func (g *grid) revoke(k *skeleton.Keeper) {
	const row = "group:other#member@user:first"
	for _, updates := range [][]tuple.Update{testcluster.Touch(row), testcluster.Delete(row)} {
		g.head.Snapshot = new(*g.head.Snapshot)
		g.head.Revision++
		record := &change.Record{Revision: g.head.Revision, Body: change.Body{Kind: change.Write, Updates: updates}}
		g.log.Store(record.Revision, record)
		k.Apply([]list.Resolved{list.Resolve(record, g.head.Plan, &g.cluster, nil)}, g.head.Snapshot)
	}
	time.Sleep(7 * time.Second)
}

// Each cell takes 10 to 20 MB of a skeleton.
func TestUpkeepHoldsLittleMoreMemoryThanItHasReserved(t *testing.T) {
	const maxBytes, spareBytes = 64 << 20, 14 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Nothing else then allocates while the heap is weighed.
	expiring, noted := tuple.Payload{Expires: 1 << 62}, tuple.Payload{Caveat: "noted", Context: strings.Repeat("x", 4000)}
	for name, g := range map[string]*grid{
		"a block of expiring links":   {subjects: 1000, groups: 500, payload: expiring},
		"one record of expiring ones": {subjects: 1, groups: 400_000, payload: expiring},
		"a block of contexts":         {subjects: 100, groups: 50, payload: noted},
		"one record of contexts":      {subjects: 1, groups: 5000, payload: noted},
		"one group of many":           {subjects: 300_000, groups: 1, payload: expiring, nests: true},
	} {
		t.Run(name, func(t *testing.T) {
			file := saved.File{FS: vfs.Default, Dir: t.TempDir(), Name: skeleton.FileName}
			synctest.Test(t, func(t *testing.T) {
				g.world = newWorld(t, roomy)
				g.setSchema("definition user {}\ndefinition group { relation member: user | group#member }")
				g.baseBytes = liveBytes()
				k, stop := g.run(maxBytes, file)
				state := k.State()
				if !state.Subjects || state.Memberships+state.Relationships != g.subjects*g.groups || g.excessBytes > spareBytes {
					t.Errorf("reading held %d bytes that were not reserved, for %+v", g.excessBytes, state)
				}
				if allocated := allocatedBy(settle); k.State().Saves != 1 || allocated > spareBytes/2 {
					t.Errorf("saving allocated %d bytes, for %+v", allocated, k.State())
				}
				if allocated := allocatedBy(func() { g.revoke(k) }); allocated > state.Bytes/2+1<<20 {
					t.Errorf("folding allocated %d bytes, for %+v", allocated, k.State())
				}
				stop()
				allocated := allocatedBy(func() { k, stop = g.run(maxBytes, file) })
				defer stop()
				if !k.State().Restored || allocated > state.Bytes*3/2+spareBytes { // That folds the edits again.
					t.Errorf("restoring allocated %d bytes, for %+v", allocated, k.State())
				}
			})
		})
	}
}

// Edits and their records would not fit together, and the subjects would be shed.
func TestAnImportOfLargeContextsIsNotAllMadeAsEdits(t *testing.T) {
	const maxBytes = 8 << 20
	for _, isAhead := range []bool{false, true} {
		inOffice(t, maxBytes, func(w *world) {
			w.setSchema("caveat noted(note string) { note != '' }\n" + strings.Replace(documents, "member: user", "member: user with noted | user", 1))
			var rows []string
			for i := range 1500 {
				rows = append(rows, fmt.Sprintf(`group:%d#member@user:%d[noted:{"note":"%04000d"}]`, i/100, i%100, i))
			}
			if updates := testcluster.Touch(rows...); isAhead {
				w.commitStaged(w.announce(updates), asSmall)
			} else {
				w.importOnly(updates)
			}
			time.Sleep(10 * time.Second)
			w.expectWithSubjects(w.head, "group:7#member@user:7", "yes")
		})
	}
}

func TestABacklogIsReservedAndBoundedByItsBytes(t *testing.T) {
	const maxBytes, contextBytes = 16 << 20, 20_000
	inOffice(t, maxBytes, func(w *world) {
		w.setSchema("caveat noted(note string) { note != '' }\n" + strings.ReplaceAll(documents, "parent: folder", "parent: folder | folder with noted"))
		row := fmt.Sprintf(`folder:wide#parent@folder:top[noted:{"note":"%s"}]`, strings.Repeat("x", contextBytes))
		updates := testcluster.Touch(row)
		w.stallImports.Store(true)
		before := w.head
		w.importOnly(testcluster.Touch("group:staff#member@group:new#member"))
		for waiting := 1; w.Newest() == before.Snapshot; waiting++ {
			if reserved := int(w.reservedBytes.Load()); reserved < (waiting-100)*contextBytes || reserved > 3*maxBytes {
				w.Fatalf("%d bytes are reserved while %d changes wait", reserved, waiting)
			}
			w.commit(change.Body{Kind: change.Write, Updates: updates}, nil, nil)
			synctest.Wait()
		}
		w.stallImports.Store(false)
		settle()
		w.expect(w.head, anaViews, "yes", true)
	})
}
