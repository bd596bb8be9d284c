package store

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// world drives a store and, beside it, a copy of every snapshot.
type world struct {
	*testing.T
	random    *rand.Rand
	fs        *vfs.MemFS
	store     *Store
	log       []change.Record
	snapshots []map[tuple.Key]tuple.Payload
	// homes is the state of the optional relations at the end of the log.
	homes homes
	// paths counts how often each rare thing has happened.
	paths *tally
}

func newWorld(t *testing.T, seed uint64, paths *tally) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewCrashableMem(), paths: paths}
	w.store, w.snapshots = openStore(t, w.fs), []map[tuple.Key]tuple.Payload{{}}
	w.record(change.Body{Kind: change.Genesis, Cluster: testCluster}, nil)
	w.setSchema("own", homes{listed})
	w.applyAll()
	must.Get(w.store.Sync())
	return w
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// Some names start with others, to catch a layout that confuses them.
func (w *world) object() tuple.Object {
	return tuple.Object{Type: pick(w.random, "doc", "docs"), ID: pick(w.random, "a", "ab", "b", "+", strings.Repeat("z", 200))}
}

func (w *world) tuple() tuple.Tuple {
	t := tuple.Tuple{Key: tuple.Key{
		Resource: w.object(), Relation: pick(w.random, "own", "owner", "parent"),
		Subject: tuple.Subject{Object: w.object(), Relation: pick(w.random, "", "", "own")},
	}}
	if t.Relation == "parent" {
		t.Subject.Relation = ""
		return t
	}
	if i := w.random.IntN(6); i < len(w.homes) && w.homes[i] != absent {
		t.Resource.Type, t.Relation, t.Subject.Type, t.Subject.Relation = "doc", optional[i], "docs", ""
		t.Expires = pick(w.random, 0, 0, w.time(w.head()+2))
		return t
	}
	switch w.random.IntN(8) {
	case 0:
		t.Relation, t.Subject.ID, t.Subject.Relation = "owner", tuple.Wildcard, ""
	case 1:
		t.Caveat, t.Context = "weekday", fmt.Sprint(w.random.Int(), "\x00")
	case 2:
		t.Expires = w.time(w.head()) + tuple.Time(w.random.IntN(300))
	case 3, 4:
		t.Key = tuple.MustParse("doc:a#own@doc:b").Key // Many versions of one relationship.
		t.Expires = pick(w.random, 0, w.time(w.head()+2), 1<<40+tuple.Time(w.random.IntN(999)))
	case 5:
		long := pick(w.random, "doc:a#own@doc:%d", "doc:a#owner@doc:%d", "doc:%d#own@docs:a")
		t.Key = tuple.MustParse(fmt.Sprintf(long, w.random.IntN(40))).Key
	}
	return t
}

func (w *world) slots() (slots ident.SlotSet) {
	for slot := range ident.AllSlots().All() {
		if w.random.IntN(2) == 0 {
			slots.Add(slot)
		}
	}
	return slots
}

func (w *world) head() tuple.Revision              { return tuple.Revision(len(w.log)) }
func (w *world) time(at tuple.Revision) tuple.Time { return tuple.Time(1000 + at*10) }

func (w *world) record(body change.Body, updates []tuple.Update) {
	next := maps.Clone(w.snapshots[w.head()])
	for _, u := range updates {
		if next[u.Key] = u.Payload; u.Delete {
			delete(next, u.Key)
		}
	}
	w.snapshots = append(w.snapshots, next)
	w.log = append(w.log, change.Record{Revision: w.head() + 1, Time: w.time(w.head() + 1), Body: body})
}

func (w *world) write() {
	updates := make([]tuple.Update, w.random.IntN(12))
	for i := range updates {
		updates[i] = tuple.Update{Tuple: w.tuple(), Delete: w.random.IntN(3) == 0}
	}
	w.update(updates...)
}

func (w *world) update(updates ...tuple.Update) {
	w.record(change.Body{Kind: change.Write, Updates: updates}, updates)
}

// setSchema first deletes what the schema would not allow, but for what has expired.
func (w *world) setSchema(permission string, next homes) {
	var deletions []tuple.Update
	for key, payload := range w.snapshots[w.head()] {
		if i := slices.Index(optional[:], key.Relation); i >= 0 && next[i] == absent && !payload.ExpiredAt(w.time(w.head())) {
			deletions = append(deletions, tuple.Update{Tuple: tuple.Tuple{Key: key}, Delete: true})
		}
	}
	if len(deletions) > 0 {
		w.update(deletions...)
		w.paths.note("a kind with relationships is dropped", true)
	}
	w.record(change.Body{Kind: change.Schema, Text: schemaWith(permission, next)}, nil)
	w.homes = next
	w.paths.note("two tags clash", next[0] != absent && next[1] != absent)
}

// reshape drops or adds an optional relation a few times over. Each returns with any home.
func (w *world) reshape() {
	permission, i := pick(w.random, "own", "own", "own", "own + owner", "parent->own"), pick(w.random, 0, 0, 1)
	for range 1 + w.random.IntN(3) {
		next := w.homes
		if next[i] = absent; w.homes[i] == absent || w.random.IntN(8) == 0 {
			next[i] = pick(w.random, listed, held, walked)
		}
		w.setSchema(permission, next)
	}
}

// randomParts returns those of a load. They overwrite what exists, and each other.
func (w *world) randomParts() [][]tuple.Tuple {
	parts := make([][]tuple.Tuple, 1+w.random.IntN(4))
	for i := range parts {
		for range pick(w.random, 2, 8, 40) {
			if t := w.tuple(); !slices.ContainsFunc(parts[i], func(other tuple.Tuple) bool { return other.Key == t.Key }) {
				parts[i] = append(parts[i], t)
			}
		}
	}
	return parts
}

// load stages the parts on the stores, and puts their commit in the log.
func (w *world) load(parts [][]tuple.Tuple, stores ...*Store) {
	var load Load
	var updates []tuple.Update
	for i, part := range parts {
		load.Parts = append(load.Parts, ImportID{0: byte(i), 14: byte(w.head() >> 8), 15: byte(w.head())})
		for _, t := range part {
			updates = append(updates, tuple.Update{Tuple: t})
		}
	}
	for _, s := range stores {
		w.stageParts(s, load, parts)
	}
	w.record(change.Body{Kind: change.Import, Data: load.RecordData()}, updates)
}

func (w *world) stageParts(s *Store, load Load, parts [][]tuple.Tuple) {
	for _, i := range w.random.Perm(len(parts)) {
		must.Do(stage(w, s, Partition{ID: load.Parts[i], Slots: ident.AllSlots(), Expires: 1 << 40}, parts[i]))
	}
}

func (w *world) applyAll() { must.Do(w.store.Apply(w.log)) }

func (w *world) bulkImport() {
	w.applyAll()
	id, now := ImportID{byte(w.random.Uint32()), byte(w.head()), byte(w.head() >> 8)}, w.time(w.head())
	var tuples []tuple.Tuple
	var updates []tuple.Update
	clashes, allowClash := map[tuple.Key]bool{}, w.random.IntN(3) == 0
	for range 30 {
		t := w.tuple()
		old, exists := w.snapshots[w.head()][t.Key]
		clash := exists && !old.ExpiredAt(now)
		if _, repeated := clashes[t.Key]; !repeated && (allowClash || !clash) {
			clashes[t.Key], tuples, updates = clash, append(tuples, t), append(updates, tuple.Update{Tuple: t})
		}
	}
	must.Do(stage(w, w.store, Partition{ID: id, Slots: ident.AllSlots(), Expires: 1 << 40}, tuples))
	existing := must.Get(w.store.FindExisting(w.Context(), []ImportID{id}, ident.AllSlots(), w.head(), now))
	switch {
	case existing == nil && slices.Contains(slices.Collect(maps.Values(clashes)), true):
		w.Fatal("an existing relationship was not found")
	case existing == nil:
		w.record(change.Body{Kind: change.Import, Data: id.RecordData()}, updates)
	case !clashes[*existing]:
		w.Fatalf("%v does not exist", existing)
	case w.random.IntN(2) == 0:
		must.Do(w.store.Unstage(id))
	}
}

func (w *world) crash() {
	durable, before := w.store.Durable(), w.fs
	w.fs = w.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: pick(w.random, 0, 50), RNG: rand.New(rand.NewPCG(w.random.Uint64(), 0))})
	must.Do(w.store.Close())
	must.Do(before.RemoveAll("data")) // The test keeps every store that it has opened.
	w.store = openStoreWith(w, w.fs, pick(w.random, 0, 0, 1))
	if w.store.Applied() < durable {
		w.Fatalf("revision %d was durable, but the store came back at %d", durable, w.store.Applied())
	}
	w.compare()
	w.compareLists(w.store.Applied())
}

// move takes some slots to a new store and back, while records arrive. The copy may be ahead of the disk that takes it, or behind.
func (w *world) move() {
	w.applyAll()
	slots, other := w.slots(), openStore(w, vfs.NewMem())
	must.Do(other.Reset(w.store.Checkpoint()))
	var frames pipe
	transfer := func(from, to *Store) {
		w.write()
		must.Do(from.Apply(w.log))
		must.Do(to.Apply(w.log))
		to.Hold(ident.AllSlots().Minus(slots), slots)
		for range w.random.IntN(4) {
			pick(w.random, w.write, w.reshape, func() { w.load(w.randomParts(), from, to) })()
		}
		must.Do(from.Apply(w.log[:to.Advanced()+w.upTo(w.head()-to.Advanced())]))
		span := must.Get(from.Export(w.Context(), slots, frames.send))
		w.write()
		w.catchUp(to)
		w.paths.note("a copy is ahead of the disk", span.Applied > to.Applied())
		w.paths.note("a copy is behind the disk", span.Applied < to.Applied())
		must.Get(to.Ingest(w.Context(), slots, frames.recv, atOnce))
		to.Hold(ident.AllSlots(), ident.SlotSet{})
		must.Get(from.ExportTimeline(w.Context(), frames.send))
		must.Get(to.IngestTimeline(w.Context(), frames.recv, atOnce))
	}
	transfer(w.store, other)
	must.Do(other.Apply(w.log))
	w.applyAll()
	if at := w.anyRevision(); must.Get(other.TimeAt(at)) != w.time(at) {
		w.Fatalf("the time of revision %d did not move", at)
	}
	w.store.Hold(ident.AllSlots().Minus(slots), ident.SlotSet{})
	must.Do(w.store.Drop(slots))
	must.Do(w.store.Scan(w.Context(), tuple.Filter{}, slots, w.store.Applied(), nil, func(_ row.Position, t tuple.Tuple) bool {
		w.Fatalf("%v was not dropped", t)
		return false
	}))
	transfer(other, w.store)
	must.Get(w.store.Sync())
	must.Do(other.Close())
}

func (w *world) upTo(n tuple.Revision) tuple.Revision {
	return tuple.Revision(w.random.Uint64N(uint64(n) + 1))
}

// catchUp gives a store's head some of the records that it lacks, and its disk no more than those.
func (w *world) catchUp(s *Store) {
	must.Do(s.Advance(w.log[:s.Advanced()+w.upTo(w.head()-s.Advanced())]))
	must.Do(s.Apply(w.log[:s.Applied()+w.upTo(s.Advanced()-s.Applied())]))
}

func (w *world) anyRevision() tuple.Revision {
	oldest := max(w.store.Oldest(), 1)
	return oldest + tuple.Revision(w.random.Uint64N(uint64(w.store.Applied()-oldest+1)))
}

// mergeable returns the slots that the schedule could merge.
func mergeable(s *Store) (slots ident.SlotSet) {
	for _, b := range s.merger.backlogs(s.Layers(), s.Applied(), 0) {
		slots = slots.Union(b.slots)
	}
	return slots
}

// merge does what the schedule would, or merges some slots, with records arriving meanwhile.
func (w *world) merge() {
	s := w.store
	s.listBytes = pick(w.random, 1, 2000, 1<<20)
	must.Do(s.balance(w.Context(), overdue))
	if s.governor.SetBusy(true); w.random.IntN(2) == 0 {
		defer s.governor.SetBusy(false)
		must.Get(s.merger.mergeOnce(w.Context(), true))
		return
	}
	s.governor.SetBusy(false)
	w.paths.note("a merge has a later plan than the disk", s.Layers().SchemaRevision() > s.Applied())
	oldestTime := must.Get(s.oldestTime())
	w.paths.note("a merge removes expired rows", slices.ContainsFunc(s.Layers().all, func(l *layer) bool { return l.hasExpired(oldestTime) }))
	must.Do(s.merger.mergeBase(w.Context(), mergeable(s).Intersect(pick(w.random, w.slots(), ident.AllSlots())), sync.OnceFunc(func() {
		pick(w.random, w.write, w.write, func() { w.load(w.randomParts(), s) })()
		w.catchUp(s)
	})))
}

func (w *world) mergeImports() {
	layers := w.store.Layers().importsToMerge(w.store.Applied(), true, w.store.rewriting.mostBytes)
	if layers != nil {
		w.paths.note("the layers of several imports are merged", layers[0].First != layers[len(layers)-1].Last)
		must.Do(w.store.merger.mergeImports(w.Context(), layers, func() {}))
	}
}

func (w *world) joinAll() {
	before := w.store.Layers().history
	must.Do(w.store.merger.joinAll(w.Context(), func() {}))
	after := w.store.Layers().history
	w.paths.note("files of the history are joined", len(after) < len(before))
	w.paths.note("a join leaves a file some of its slots", slices.ContainsFunc(after, func(l *layer) bool { return l.Slots.Len() < l.SlotCount }))
}

func (w *world) step() {
	switch n := w.random.IntN(100); {
	case n < 30:
		w.write()
	case n < 36:
		w.catchUp(w.store)
		w.compareLists(w.store.Advanced())
	case n < 40:
		must.Do(w.store.Advance(w.log))
		w.compareLists(w.head())
	case n < 49:
		w.merge()
	case n < 55:
		w.mergeImports()
	case n < 68:
		w.applyAll()
		w.compare()
	case n < 72:
		w.bulkImport()
	case n < 79:
		w.load(w.randomParts(), w.store)
	case n < 84:
		w.reshape()
	case n < 87:
		must.Get(w.store.Sync())
	case n < 91:
		w.crash()
	case n < 93:
		w.move()
	case n < 96:
		must.Do(w.store.CollectGarbage(w.Context(), w.anyRevision()))
		if _, err := w.store.TimeAt(w.store.Oldest() - 1); !errors.Is(err, ErrCompacted) {
			w.Fatalf("a read below the oldest revision gave %v", err)
		}
	case n < 99:
		w.joinAll()
	default:
		must.Do(w.store.db.Flush())
	}
	noStrayFiles(w, w.store)
}

// compareAll compares every relationship of every snapshot that the disk has.
func (w *world) compareAll() {
	w.Helper()
	for at := max(w.store.Oldest(), 1); at <= w.store.Applied(); at++ {
		w.same("Scan", at, must.Get(scanAll(w, w.store, ident.AllSlots(), at)), func(tuple.Key) bool { return true })
	}
	w.compareLists(w.store.Applied())
}

func scanAll(t testing.TB, s *Store, slots ident.SlotSet, at tuple.Revision) (all []tuple.Tuple, _ error) {
	var last row.Position
	err := s.Scan(t.Context(), tuple.Filter{}, slots, at, nil, func(position row.Position, found tuple.Tuple) bool {
		if slices.Compare(position, last) <= 0 {
			t.Fatalf("at %d, %q follows %q", at, position, last)
		}
		all, last = append(all, found), append(last[:0], position...)
		return true
	})
	return all, err
}

var seeds = flag.Uint64("seeds", 24, "how many histories the model test tries")

func TestEveryReadEqualsTheModel(t *testing.T) {
	t.Parallel()
	paths := newTally(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, paths)
			for range 300 {
				w.step()
			}
			w.applyAll()
			w.compareAll()
		})
	}
}
