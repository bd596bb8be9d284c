package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

var testCluster = &ident.Cluster{Name: [8]byte{1}, HashKey: [16]byte{2}, TokenKey: [16]byte{3}}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func openStore(t testing.TB, fs vfs.FS) *Store {
	s := must(Open(Config{FS: fs, Dir: "data", CacheBytes: 1 << 20, Limits: testLimits, MergeRows: 1}))
	t.Cleanup(func() { _ = s.Close() })
	s.Hold(ident.AllSlots(), ident.SlotSet{})
	return s
}

var testLimits = list.Limits{Resource: 12, Subject: 6}

func applyOne(s *Store, body change.Body) {
	check(s.Apply([]change.Record{{Revision: s.Applied() + 1, Time: 1, Body: body}}))
}

// schemaWith allows all the model's relationships. A permission may move them to other lists.
func schemaWith(permission string) string {
	const subjects = "doc | docs | doc#own | docs#own"
	body := fmt.Sprintf("{\n relation own: %s\n relation owner: %s | doc:* | docs:*\n relation parent: doc | docs\n permission view = %s\n }", subjects, subjects, permission)
	return "definition doc " + body + "\ndefinition docs " + body
}

// pipe keeps frames between a sender and a receiver.
type pipe [][]byte

func (p *pipe) send(frame []byte) error {
	*p = append(*p, bytes.Clone(frame))
	return nil
}

func (p *pipe) recv() (frame []byte, _ error) {
	if len(*p) == 0 {
		return nil, io.EOF
	}
	frame, *p = (*p)[0], (*p)[1:]
	return frame, nil
}

func stage(t testing.TB, s *Store, share Share, tuples []tuple.Tuple) error {
	spool := s.NewSpool(testCluster)
	defer spool.Close()
	spool.limit = max(len(tuples)*20, 512)
	for i := range tuples {
		if err := spool.Add(&tuples[i]); err != nil {
			return err
		}
	}
	var frames pipe
	err := spool.Send(t.Context(), func(frame []byte) error { return frames.send(must(IndexFrame(frame)).Select(nil, &share.Slots)) })
	if err != nil {
		return err
	}
	return s.Stage(t.Context(), share, frames.recv)
}

// world drives a store and, beside it, a copy of every snapshot.
type world struct {
	*testing.T
	random    *rand.Rand
	fs        *vfs.MemFS
	store     *Store
	log       []change.Record
	snapshots []map[tuple.Key]tuple.Payload
	// inPlace counts the lists that were read without rows.
	inPlace int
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
	switch w.random.IntN(8) {
	case 0:
		t.Relation, t.Subject.ID, t.Subject.Relation = "owner", tuple.Wildcard, ""
	case 1:
		t.Caveat, t.Context = "weekday", fmt.Sprint(w.random.Int(), "\x00")
	case 2:
		t.Expires = w.time(w.head()) + tuple.Time(w.random.IntN(300))
	case 3, 4:
		t.Key = tuple.MustParse("doc:a#own@doc:b").Key // Many versions of one relationship.
	case 5:
		t.Key = tuple.MustParse(fmt.Sprint("doc:a#own@doc:", w.random.IntN(99))).Key // A long run.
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
	w.record(change.Body{Kind: change.Write, Updates: updates}, updates)
}

func (w *world) applyAll() { check(w.store.Apply(w.log)) }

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
	check(stage(w, w.store, Share{ID: id, Slots: ident.AllSlots(), Expires: 1 << 40}, tuples))
	existing := must(w.store.FindExisting(w.Context(), []ImportID{id}, ident.AllSlots(), w.head(), now))
	switch {
	case existing == nil && slices.Contains(slices.Collect(maps.Values(clashes)), true):
		w.Fatal("an existing relationship was not found")
	case existing == nil:
		w.record(change.Body{Kind: change.Import, Data: id.RecordData()}, updates)
	case !clashes[*existing]:
		w.Fatalf("%v does not exist", existing)
	case w.random.IntN(2) == 0:
		check(w.store.Unstage(id))
	}
}

func (w *world) crash() {
	durable := w.store.Durable()
	w.fs = w.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: pick(w.random, 0, 50), RNG: rand.New(rand.NewPCG(w.random.Uint64(), 0))})
	check(w.store.Close())
	if w.store = openStore(w, w.fs); w.store.Applied() < durable {
		w.Fatalf("revision %d was durable, but the store came back at %d", durable, w.store.Applied())
	}
	w.compare()
}

// move takes some slots to a new store and back, while records arrive.
func (w *world) move() {
	w.applyAll()
	slots, other := w.slots(), openStore(w, vfs.NewMem())
	check(other.Reset(w.store.Checkpoint()))
	var frames pipe
	transfer := func(from, to *Store) {
		w.write()
		check(from.Apply(w.log))
		check(to.Apply(w.log))
		to.Hold(ident.AllSlots().Minus(slots), slots)
		must(from.Export(w.Context(), slots, frames.send))
		w.write()
		check(to.Apply(w.log))
		must(to.Ingest(w.Context(), slots, frames.recv))
		to.Hold(ident.AllSlots(), ident.SlotSet{})
		must(from.ExportTimeline(w.Context(), frames.send))
		must(to.IngestTimeline(w.Context(), frames.recv))
	}
	transfer(w.store, other)
	if at := w.anyRevision(); must(other.TimeAt(at)) != w.time(at) {
		w.Fatalf("the time of revision %d did not move", at)
	}
	w.store.Hold(ident.AllSlots().Minus(slots), ident.SlotSet{})
	check(w.store.Drop(slots))
	check(w.store.Scan(w.Context(), tuple.Filter{}, slots, w.store.Applied(), nil, func(_ row.Position, t tuple.Tuple) bool {
		w.Fatalf("%v was not dropped", t)
		return false
	}))
	transfer(other, w.store)
	must(w.store.Sync())
	check(other.Close())
}

func (w *world) anyRevision() tuple.Revision {
	oldest := max(w.store.Oldest(), 1)
	return oldest + tuple.Revision(w.random.Uint64N(uint64(w.store.Applied()-oldest+1)))
}

// same compares what was read with the model, apart from expired relationships, which may have been collected.
func (w *world) same(what string, at tuple.Revision, got []tuple.Tuple, selected func(tuple.Key) bool) {
	w.Helper()
	want := maps.Clone(w.snapshots[at])
	for _, t := range got {
		if payload, ok := want[t.Key]; !ok || payload != t.Payload || !selected(t.Key) {
			w.Fatalf("%s at %d: found %v, which is wrong or repeated", what, at, t)
		}
		delete(want, t.Key)
	}
	for key, payload := range want {
		if selected(key) && !payload.ExpiredAt(w.time(w.store.Oldest())) {
			w.Fatalf("%s at %d: missed %v", what, at, key)
		}
	}
}

func (w *world) compare() {
	at, slots := w.anyRevision(), w.slots()
	w.compareScan(at, tuple.Filter{}, ident.AllSlots())
	for range 4 {
		key := w.tuple().Key
		f := key.Filter()
		for _, field := range []*string{&f.ResourceType, &f.ResourceID, &f.Relation, &f.SubjectType, &f.SubjectID} {
			*field = pick(w.random, *field, *field, "")
		}
		f.HasSubjectRelation, f.ResourceIDPrefix = w.random.IntN(2) == 0, pick(w.random, "", "", "a")
		w.compareScan(at, f, slots)
		w.compareList(at, pick(w.random, list.Resource, list.Subject), pick(w.random, key.Resource, w.object()))
		var got []tuple.Tuple
		payload, found, err := w.store.Lookup(key.Resource.Type, testCluster.Of(key.Resource), key.Relation, key.Subject, at)
		if check(err); found {
			got = append(got, tuple.Tuple{Key: key, Payload: payload})
		}
		w.same("Lookup", at, got, func(k tuple.Key) bool { return k == key })
	}
	var want change.Record
	for _, r := range w.log[:at] {
		if r.Kind == change.Schema {
			want = r
		}
	}
	if revision, text, err := w.store.SchemaAt(at); revision != want.Revision || text != want.Text || err != nil {
		w.Fatalf("schema at %d: got %d %q %v, want %v", at, revision, text, err, want)
	}
	if got := must(w.store.TimeAt(at)); got != w.time(at) || must(w.store.RevisionAt(got+1)) != at {
		w.Fatalf("time at %d: got %d, which leads back to %d", at, got, must(w.store.RevisionAt(got+1)))
	}
}

func (w *world) compareScan(at tuple.Revision, f tuple.Filter, slots ident.SlotSet) {
	var got []tuple.Tuple
	var after row.Position
	for more := true; more; {
		more = false
		check(w.store.Scan(w.Context(), f, slots, at, after, func(p row.Position, t tuple.Tuple) bool {
			if bytes.Compare(p, after) <= 0 || !bytes.Equal(p, ScanPosition(testCluster, f, t.Key)) {
				w.Fatalf("%v is out of place", t)
			}
			got, after, more = append(got, t), bytes.Clone(p), w.random.IntN(5) == 0
			return !more
		}))
	}
	side, _ := scanSide(f)
	w.same(fmt.Sprintf("Scan %+v", f), at, got, func(k tuple.Key) bool {
		anchor, _ := side.Ends(&k)
		return f.Matches(k) && slots.Has(testCluster.Of(*anchor).Slot())
	})
}

// compareList reads a list in each way that can give it.
func (w *world) compareList(at tuple.Revision, side list.Side, object tuple.Object) {
	v := w.store.Layers()
	at = max(at, v.SchemaRevision())
	name := list.Name{Side: side, Type: v.plan.Type(object.Type), ID: testCluster.Of(object)}
	if at <= w.store.Applied() {
		w.sameList("BuildList", at, &name, must(w.store.BuildList(v.plan, &name, at)))
	}
	if l, from, ok := v.Get(name.Ref(), at, new(Scratch)); ok {
		w.sameList("Get", at, &name, l)
		w.sameList("Get, at the start of its range", max(from, w.store.Oldest()), &name, l)
	}
	l, _, ok, err := w.store.Read(v, name.Ref(), at, new(segment.ListReader))
	if check(err); ok {
		w.inPlace++
		w.sameList("Read", at, &name, l)
	}
}

func (w *world) sameList(what string, at tuple.Revision, name *list.Name, l list.List) {
	w.Helper()
	p, matched := w.store.Layers().plan, 0
	for key, payload := range w.snapshots[at] {
		c, _ := list.ChangeOf(&tuple.Update{Tuple: tuple.Tuple{Key: key, Payload: payload}}, p, testCluster)
		of, want := c.Edit(name.Side, testLimits)
		if of != name.Key() || !name.Side.Holds(c.Kind) {
			continue
		}
		run := l.Find(want.Tag)
		switch i, found := run.Search(want.ID); {
		case found && run.Payload(i) == payload:
			matched++
		case run.Overflowed() && want.Limit != math.MaxInt:
		case found || !payload.ExpiredAt(w.time(w.store.Oldest())):
			w.Fatalf("%s at %d: %v is missing or wrong", what, at, key)
		}
	}
	if !l.WellFormed() || l.Count() != matched {
		w.Fatalf("%s at %d: the list has %d entries, want %d", what, at, l.Count(), matched)
	}
}

// merge does what the schedule would, or merges some slots, with a write arriving meanwhile.
func (w *world) merge() {
	s := w.store
	s.listBytes = pick(w.random, 1, 2000, 1<<20)
	check(s.balance(w.Context(), overdue))
	if s.busy.Store(true); w.random.IntN(2) == 0 {
		defer s.busy.Store(false)
		must(s.mergeOnce(w.Context(), true))
		return
	}
	s.busy.Store(false)
	var slots ident.SlotSet
	for _, b := range s.backlogs(s.Layers(), s.Applied(), 0) {
		slots = slots.Union(b.slots)
	}
	check(s.mergeBase(w.Context(), slots.Intersect(pick(w.random, w.slots(), ident.AllSlots())), sync.OnceFunc(func() {
		w.write()
		w.applyAll()
	})))
}

func (w *world) step() {
	switch n := w.random.IntN(100); {
	case n < 43:
		w.write()
	case n < 46:
		check(w.store.Advance(w.log))
		w.compareList(w.head(), pick(w.random, list.Resource, list.Subject), w.object())
	case n < 55:
		w.merge()
	case n < 70:
		w.applyAll()
		w.compare()
	case n < 78:
		w.bulkImport()
	case n < 82:
		w.record(change.Body{Kind: change.Schema, Text: schemaWith(pick(w.random, "own", "owner", "own + owner", "parent->own"))}, nil)
	case n < 86:
		must(w.store.Sync())
	case n < 90:
		w.crash()
	case n < 92:
		w.move()
	case n < 95:
		check(w.store.CollectGarbage(w.Context(), w.anyRevision()))
		if _, err := w.store.TimeAt(w.store.Oldest() - 1); !errors.Is(err, ErrCompacted) {
			w.Fatalf("a read below the oldest revision gave %v", err)
		}
	case n < 98:
		check(w.store.db.Flush())
	default:
		check(w.store.db.Compact(w.Context(), []byte{0}, historyEnd, false))
	}
}

func TestEveryReadEqualsTheModel(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewCrashableMem()}
			w.store, w.snapshots = openStore(t, w.fs), []map[tuple.Key]tuple.Payload{{}}
			w.record(change.Body{Kind: change.Genesis, Cluster: testCluster}, nil)
			w.record(change.Body{Kind: change.Schema, Text: schemaWith("own")}, nil)
			w.applyAll()
			must(w.store.Sync())
			for range 300 {
				w.step()
			}
			w.applyAll()
			if w.compare(); w.inPlace < 10 {
				t.Errorf("only %d lists were read in place", w.inPlace)
			}
		})
	}
}
