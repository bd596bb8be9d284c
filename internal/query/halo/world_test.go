package halo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	folders      = 300
	folderSchema = "use expiration\ndefinition folder {\nrelation parent: folder | folder with expiration\npermission view = parent->view\n}"
)

// world is a node's halo, and a Source with a log of its own. Its reads take time, and may fail.
type world struct {
	*testing.T
	*Halo
	stop    func()
	files   vfs.FS
	cluster ident.Cluster
	// stepTime is what each step of background work takes.
	stepTime time.Duration

	mu     sync.Mutex // Guards the rest.
	random *rand.Rand
	plan   *plan.Plan
	slots  ident.SlotSet
	// records and lists are indexed by revision, and imported holds the rows of each import.
	records        []*change.Record
	lists          []map[ident.ID]list.List
	imported       map[tuple.Revision][]list.Edge
	schemaRevision tuple.Revision
	history        string
	maxBytes       int
	failing        bool
	// silent holds the slots whose owners never answer.
	silent ident.SlotSet
	// The log has no records before trimmed, and the node no history before forgotten.
	trimmed, forgotten tuple.Revision
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{
			T: t, files: vfs.NewMem(), random: rand.New(rand.NewPCG(1, 1)), plan: plan.Compile(must.Get(schema.Compile(folderSchema))),
			records: make([]*change.Record, 2), lists: []map[ident.ID]list.List{{}, {}}, imported: map[tuple.Revision][]list.Edge{},
			schemaRevision: 1, slots: slotRange(0, ident.Slots/16), maxBytes: 16 << 20,
		}
		w.start()
		defer func() { w.stop() }()
		test(w)
	})
}

func slotRange(first, end ident.Slot) (slots ident.SlotSet) {
	for ; first < end; first++ {
		slots.Add(first)
	}
	return slots
}

func (w *world) start() {
	step := func() { time.Sleep(w.stepTime) }
	h := New(Config{Source: w, MemoryBytes: 16 << 20, FS: w.files, Pacer: func() func() { return step }, Logger: slog.New(slog.DiscardHandler)})
	h.yield = func() { time.Sleep(sliceEdges * w.stepTime) }
	h.Reset(w.newest())
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	w.Halo, w.stop = h, func() { cancel(); running.Wait() }
	running.Go(func() { h.Run(ctx) })
}

func (w *world) set(step func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	step()
}

func (w *world) folder(n int) ident.ID { return ident.Of(&w.cluster, "folder", fmt.Sprint(n)) }

func (w *world) newest() *replica.Snapshot {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &replica.Snapshot{Revision: tuple.Revision(len(w.lists) - 1), SchemaRevision: w.schemaRevision, Plan: w.plan}
}

func (w *world) Scope() (Scope, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return Scope{Types: []string{"folder"}, Slots: w.slots, MaxBytes: w.maxBytes}, true
}

func (w *world) edgesOf(id ident.ID, l list.List) (edges []list.Edge) {
	for len(l) > 0 {
		var run list.Run
		run, l = l.Next()
		for i := range run.Len() {
			edges = append(edges, list.Edge{Kind: w.plan.Tagged(run.Tag()), Resource: id, Subject: run.ID(i)})
		}
	}
	return edges
}

func (w *world) EachOwnEdge(_ context.Context, q replica.EdgeQuery, slots ident.SlotSet, visit func([]list.Edge) error) error {
	time.Sleep(25 * time.Millisecond)
	var edges []list.Edge
	w.set(func() {
		if edges = slices.Clone(w.imported[q.Revision]); !q.Imported {
			for id, l := range w.lists[q.Revision] {
				edges = append(edges, w.edgesOf(id, l)...)
			}
		}
	})
	return visit(slices.DeleteFunc(edges, func(e list.Edge) bool { return !slots.Has(e.Resource.Slot()) || e.Kind == nil }))
}

func (w *world) EachEdge(ctx context.Context, q replica.EdgeQuery, visit func([]list.Edge) error) error {
	return w.EachOwnEdge(ctx, q, ident.AllSlots(), visit)
}

func (w *world) Read(_ context.Context, at *replica.Snapshot, readings []Reading, _ int) {
	time.Sleep(25 * time.Millisecond)
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range readings {
		if r := &readings[i]; !w.silent.Has(r.ID.Slot()) && (!w.failing || w.random.IntN(8) > 0) {
			r.Outcome, r.List, r.From = Given, w.lists[at.Revision][r.ID], at.Revision
		}
	}
}

func (w *world) Replay(_ context.Context, after tuple.Revision, through *replica.Snapshot, visit func(*list.Resolved) error) (err error) {
	time.Sleep(25 * time.Millisecond)
	var records []*change.Record
	w.set(func() {
		if records = w.records[after+1 : through.Revision+1]; after < w.trimmed {
			records, err = nil, change.ErrTrimmed
		}
	})
	for _, record := range records {
		err = errors.Join(err, visit(new(list.Resolve(record, through.Plan, &w.cluster, nil))))
	}
	return err
}

func (w *world) Identify(_ context.Context, revision tuple.Revision) (string, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if int(revision) >= len(w.lists) || revision < w.forgotten {
		return "", errors.New("the log has no such record")
	}
	return fmt.Sprint(w.history, revision), nil
}

func (*world) Reserve(int) {}

// moves returns the updates that give some random folders each one other parent, with a higher number.
func (w *world) moves(count int) (updates []tuple.Update) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range count {
		child := w.random.IntN(folders - 1)
		for parent, edges := child+1, w.edgesOf(ident.ID{}, w.lists[len(w.lists)-1][w.folder(child)]); parent < folders && parent <= child+40; parent++ {
			if slices.ContainsFunc(edges, func(e list.Edge) bool { return e.Subject == w.folder(parent) }) {
				updates = append(updates, tuple.Update{Tuple: link(child, parent), Delete: true})
			}
		}
		updates = append(updates, tuple.Update{Tuple: link(child, min(child+1+w.random.IntN(40), folders-1))})
		if w.random.IntN(8) == 0 {
			updates[len(updates)-1].Expires = 1 << 60
		}
	}
	return updates
}

func link(child, parent int) tuple.Tuple {
	return tuple.MustParse(fmt.Sprintf("folder:%d#parent@folder:%d", child, parent))
}

// commit adds a record that has the effect of some updates.
func (w *world) commit(body change.Body, effects []tuple.Update) {
	var resolved list.Resolved
	w.set(func() {
		record, lists := &change.Record{Revision: tuple.Revision(len(w.lists)), Body: body}, maps.Clone(w.lists[len(w.lists)-1])
		for i := range effects {
			c, _ := list.ChangeOf(&effects[i], w.plan, &w.cluster)
			key, edit := c.Edit(list.Resource, list.DefaultLimits)
			if lists[key] = list.Apply(nil, lists[key], []list.Edit{edit}); body.Kind == change.Import {
				w.imported[record.Revision] = append(w.imported[record.Revision], list.Edge{Kind: c.Kind, Resource: c.ResourceID, Subject: c.SubjectID})
			}
		}
		w.records, w.lists, resolved = append(w.records, record), append(w.lists, lists), list.Resolve(record, w.plan, &w.cluster, nil)
	})
	w.Apply([]list.Resolved{resolved}, w.newest())
}

func (w *world) write(updates []tuple.Update) {
	w.commit(change.Body{Kind: change.Write, Updates: updates}, updates)
}

// load imports the additions among some updates. A large import does not name its lists.
func (w *world) load(updates []tuple.Update, large bool) {
	updates = slices.DeleteFunc(updates, func(u tuple.Update) bool { return u.Delete })
	load, touched := store.Load{Parts: make([]store.ImportID, 1)}, list.NewTouched(w.plan, &w.cluster)
	for _, u := range updates {
		touched.Add(u.Key)
	}
	if !large {
		load.Touched = touched.Encode()
	}
	w.commit(change.Body{Kind: change.Import, Data: load.RecordData()}, updates)
}

func (w *world) setSchema(text string) {
	w.set(func() {
		w.plan, w.schemaRevision = plan.Compile(must.Get(schema.Compile(text))), tuple.Revision(len(w.lists))
	})
	w.commit(change.Body{Kind: change.Schema}, nil)
}

// expectExact reports whether the halo gives a list, which must then be right over all the range that it claims.
func (w *world) expectExact(id ident.ID, at tuple.Revision) bool {
	l, from, ok := w.AppendList(nil, id, at, math.MaxInt)
	for _, revision := range []tuple.Revision{from, (from + at) / 2, at} {
		if ok && !bytes.Equal(l, w.lists[revision][id]) {
			w.Fatalf("a list that is said to hold from %d to %d does not at %d", from, at, revision)
		}
	}
	return ok
}

// probe compares some lists at recent revisions, and returns how many the halo gave.
func (w *world) probe(count int) (given int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for range count {
		if w.expectExact(w.folder(w.random.IntN(folders)), tuple.Revision(max(1, len(w.lists)-1-w.random.IntN(2)*w.random.IntN(100)))) {
			given++
		}
	}
	return given
}

// needed returns what the own folders lead to.
func (w *world) needed() map[ident.ID]bool {
	lists, needed, pending := w.lists[len(w.lists)-1], map[ident.ID]bool{}, []list.Edge(nil)
	for id, l := range lists {
		if w.slots.Has(id.Slot()) {
			pending = append(pending, w.edgesOf(id, l)...)
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		if id := pending[0].Subject; !needed[id] {
			needed[id], pending = true, append(pending, w.edgesOf(id, lists[id])...)
		}
	}
	return needed
}

// expectComplete lets the halo rest, and returns how many lists it needs.
func (w *world) expectComplete() int {
	w.Helper()
	time.Sleep(5 * time.Second)
	needed := w.needed()
	for id := range needed {
		if !w.expectExact(id, w.newest().Revision) {
			w.Fatalf("a halo of %+v lacks one of the %d lists that it needs", w.State(), len(needed))
		}
	}
	return len(needed)
}

// grow makes a forest, and returns how many lists the halo needs of it.
func (w *world) grow() int {
	w.write(w.moves(3 * folders))
	return w.expectComplete()
}

// reads returns how many lists some steps make the halo read before it is complete again.
func (w *world) reads(steps func()) int {
	w.Helper()
	before := w.State().Read
	steps()
	w.probe(10 * folders)
	w.expectComplete()
	return int(w.State().Read - before)
}
