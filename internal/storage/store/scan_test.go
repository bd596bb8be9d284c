package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

const sharingSchema = `definition user {}
definition team { relation member: user }
definition doc {
	relation viewer: user | team#member
	relation banned: user
}`

func sharingStore(t testing.TB) *Store {
	s := openStore(t, vfs.NewMem())
	must.Do(s.Reset(change.Checkpoint{Revision: 2, Time: 1, Cluster: *testCluster, SchemaRevision: 2, SchemaText: sharingSchema}))
	s.Hold(ident.AllSlots(), ident.SlotSet{})
	return s
}

func touchAll(s *Store, tuples []tuple.Tuple) {
	updates := make([]tuple.Update, len(tuples))
	for i := range tuples {
		updates[i].Tuple = tuples[i]
	}
	applyOne(s, change.Body{Kind: change.Write, Updates: updates})
}

func TestAFilterReadsLittleMoreThanItReturns(t *testing.T) {
	s := sharingStore(t)
	touchAll(s, slices.Concat(
		numbered("doc:d%d#viewer@user:ana", 0, 30_000), numbered("team:all#member@user:u%d", 0, 60_000),
		numbered("doc:d%d#banned@user:bo", 7, 9), numbered("doc:d%d#viewer@team:all#member", 9, 10)))
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	read := func(f tuple.Filter) (rows int, sizeBytes int64) {
		before := s.fs.(*countingFS).readBytes.Load()
		must.Do(s.Scan(t.Context(), f, allSlots, s.Applied(), nil, func(row.Position, tuple.Tuple) bool { rows++; return true }))
		return rows, s.fs.(*countingFS).readBytes.Load() - before
	}
	for range 2 {
		read(tuple.Filter{ResourceIDPrefix: "none"})
	}
	must.Do(s.indexNames(t.Context(), (*segment.Table).WantsNameIndex))
	for f, want := range map[tuple.Filter]int{
		{ResourceType: "doc", Relation: "banned"}:                                  2,
		{Relation: "banned"}:                                                       2,
		{ResourceType: "doc", SubjectType: "team"}:                                 1,
		{SubjectType: "team", SubjectRelation: "member", HasSubjectRelation: true}: 1,
		{ResourceType: "doc", ResourceIDPrefix: "d12345"}:                          1,
		{ResourceIDPrefix: "e"}:                                                    0,
		{ResourceID: "d29999"}:                                                     1,
		{ResourceType: "team", ResourceID: "all", Relation: "member", SubjectType: "user", SubjectID: "u5"}: 1,
		{ResourceType: "team", ResourceID: "all", SubjectType: "user", SubjectID: "u5"}:                     1,
		{ResourceType: "team", ResourceID: "all", SubjectType: "team"}:                                      0,
		{SubjectType: "user", SubjectID: "ana", ResourceType: "team"}:                                       0,
		{SubjectType: "user", SubjectID: "ana", ResourceIDPrefix: "d2345"}:                                  11,
	} {
		read(f) // A search within one long anchor remembers where its blocks start.
		if rows, sizeBytes := read(f); rows != want || sizeBytes > 32<<10 {
			t.Errorf("%v read %d bytes for %d rows, want a few blocks for %d", f, sizeBytes, rows, want)
		}
	}
}

// siftedWorld has tables of many blocks, most of which a filter passes over, unlike those of TestEveryReadEqualsTheModel.
type siftedWorld struct {
	*rand.Rand
	store     *Store
	live      map[tuple.Key]bool
	snapshots map[tuple.Revision]map[tuple.Key]bool
	written   []tuple.Tuple
}

func (w *siftedWorld) tuple() tuple.Tuple {
	id := fmt.Sprintf(pick(w.Rand, "%x", "d%d", "tenant-with-a-long-name/%d"), pick(w.Rand, 1, w.IntN(3000), w.IntN(3000)))
	form := "doc:%s#viewer@user:u%d"
	if w.IntN(400) == 0 {
		form = pick(w.Rand, "doc:%s#banned@user:u%d", "doc:%s#viewer@team:t%d#member", "team:%s#member@user:u%d")
	}
	w.written = append(w.written, tuple.MustParse(fmt.Sprintf(form, id, w.IntN(5000))))
	return w.written[len(w.written)-1]
}

func (w *siftedWorld) write(count int) {
	var updates []tuple.Update
	seen := map[tuple.Key]bool{}
	for range count {
		u := pick(w.Rand, tuple.Update{Tuple: w.tuple()}, tuple.Update{Tuple: w.tuple()}, tuple.Update{Tuple: pick(w.Rand, w.written...), Delete: true})
		if !seen[u.Key] {
			seen[u.Key], w.live[u.Key], updates = true, !u.Delete, append(updates, u)
		}
	}
	applyOne(w.store, change.Body{Kind: change.Write, Updates: updates})
	w.snapshots[w.store.Applied()] = maps.Clone(w.live)
}

func (w *siftedWorld) filter() tuple.Filter {
	f := pick(w.Rand, w.written...).Filter()
	f.ResourceIDPrefix = f.ResourceID[:max(0, len(f.ResourceID)-w.IntN(4))]
	f.Relation, f.SubjectType = pick(w.Rand, f.Relation, "banned"), pick(w.Rand, f.SubjectType, f.SubjectType, "team")
	for _, field := range []*string{&f.ResourceType, &f.ResourceID, &f.ResourceID, &f.ResourceIDPrefix, &f.Relation, &f.SubjectType, &f.SubjectID, &f.SubjectID} {
		*field = pick(w.Rand, *field, "")
	}
	f.HasSubjectRelation = w.IntN(4) == 0
	return f
}

func (w *siftedWorld) compare(t *testing.T) {
	f, at := w.filter(), pick(w.Rand, slices.Sorted(maps.Keys(w.snapshots))...)
	slots := pick(w.Rand, allSlots, slotRange(w.IntN(1000), 1000).Union(slotRange(3000, w.IntN(1000))))
	var got []tuple.Key
	var after row.Position
	for more := true; more; {
		more = false
		must.Do(w.store.Scan(t.Context(), f, slots, at, after, func(p row.Position, found tuple.Tuple) bool {
			got, after, more = append(got, found.Key), slices.Clone(p), w.IntN(2+len(got)) == 0
			return !more
		}))
	}
	side, _ := scanSide(f)
	selected := func(k tuple.Key) bool {
		anchor, _ := side.Ends(&k)
		return f.Matches(k) && w.snapshots[at][k] && slots.Has(testCluster.Of(*anchor).Slot())
	}
	want := 0
	for k := range w.snapshots[at] {
		if selected(k) {
			want++
		}
	}
	if len(got) != want || slices.ContainsFunc(got, func(k tuple.Key) bool { return !selected(k) }) {
		t.Fatalf("%+v at %d: got %d rows, want %d and no others", f, at, len(got), want)
	}
}

func (w *siftedWorld) compareRuns(t *testing.T) {
	f := tuple.Filter{ResourceType: "doc", Relation: "viewer", SubjectType: "user", HasSubjectRelation: true}
	for at, snapshot := range w.snapshots {
		want := maps.Clone(snapshot)
		maps.DeleteFunc(want, func(k tuple.Key, live bool) bool { return !live || !f.Matches(k) })
		visit := func(e *row.Edge) bool {
			k := tuple.MustParse(fmt.Sprintf("doc:%s#viewer@user:%s", e.AnchorID, e.PeerID)).Key
			if !want[k] {
				t.Fatalf("at %d, %v is wrong or repeated", at, k)
			}
			delete(want, k)
			return len(want)%1000 != 0
		}
		for after := (row.Position{}); after != nil; {
			next, _, err := w.store.ScanRuns(t.Context(), f, allSlots, at, after, 700, visit)
			after = must.Get(next, err)
		}
		if len(want) > 0 {
			t.Fatalf("at %d, %d rows were missed", at, len(want))
		}
	}
}

func TestAFilterThatPassesOverBlocksMissesNothing(t *testing.T) {
	for seed := range uint64(2) {
		w := &siftedWorld{
			Rand: rand.New(rand.NewPCG(seed, 0)), store: sharingStore(t), live: map[tuple.Key]bool{}, snapshots: map[tuple.Revision]map[tuple.Key]bool{},
		}
		for round, count := range []int{8000, 3000, 20, 500} {
			if w.write(count); round < 3 {
				must.Do(w.store.merger.mergeBase(t.Context(), allSlots, func() {}))
			}
			if round > 0 {
				must.Do(w.store.indexNames(t.Context(), func(*segment.Table) bool { return true }))
			}
			for range 100 {
				w.compare(t)
			}
			w.compareRuns(t)
		}
	}
}
