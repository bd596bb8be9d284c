package halo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const folders = 200

// world is a Source with a log of its own. Its reads take time, and some fail.
type world struct {
	*Halo
	plan    *plan.Plan
	cluster ident.Cluster
	slots   ident.SlotSet

	mu     sync.Mutex // Guards the rest.
	random *rand.Rand
	// history holds the lists at each revision, and parents the present ones.
	history []map[ident.ID]list.List
	parents map[int]int
	failing bool
}

func (w *world) folder(n int) ident.ID { return ident.Of(&w.cluster, "folder", fmt.Sprint(n)) }

func (w *world) Head() *replica.Snapshot {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &replica.Snapshot{Revision: tuple.Revision(len(w.history) - 1), Plan: w.plan}
}

func (w *world) Scope(*replica.Snapshot) (Scope, bool) {
	return Scope{Plan: w.plan, Types: w.plan.Types, Slots: w.slots, MaxBytes: 1 << 20}, true
}

func (w *world) EachOwn(_ context.Context, at *replica.Snapshot, _ *plan.Type, slots ident.SlotSet, visit func(ident.ID)) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id := range w.history[at.Revision] {
		if slots.Has(id.Slot()) {
			visit(id)
		}
	}
	return nil
}

func (w *world) Read(_ context.Context, at *replica.Snapshot, names []list.Name) (readings []Reading) {
	time.Sleep(25 * time.Millisecond)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range names {
		r := Reading{List: w.history[at.Revision][name.ID], From: at.Revision}
		if w.failing && w.random.IntN(8) == 0 {
			r = Reading{Err: errors.New("its owner is down")}
		}
		readings = append(readings, r)
	}
	return readings
}

func (*world) Reserve(int) {}

// move gives a random folder another parent.
func (w *world) move() {
	w.mu.Lock()
	defer w.mu.Unlock()
	child, parent := w.random.IntN(folders), w.random.IntN(folders)
	update := func(parent int) tuple.Update {
		return tuple.Update{Tuple: tuple.MustParse(fmt.Sprintf("folder:%d#parent@folder:%d", child, parent))}
	}
	record := &change.Record{Revision: tuple.Revision(len(w.history)), Body: change.Body{Updates: []tuple.Update{update(w.parents[child]), update(parent)}}}
	record.Updates[0].Delete, w.parents[child] = true, parent
	resolved, lists := list.Resolve(record, w.plan, &w.cluster, nil), maps.Clone(w.history[len(w.history)-1])
	for _, c := range resolved.Changes {
		key, edit := c.Edit(list.Resource, list.DefaultLimits)
		lists[key] = list.Apply(nil, lists[key], []list.Edit{edit})
	}
	w.Apply([]list.Resolved{resolved}, &replica.Snapshot{Revision: record.Revision, Plan: w.plan})
	w.history = append(w.history, lists)
}

func newWorld() *world {
	w := &world{
		plan:   plan.Compile(must.Get(schema.Compile("definition folder {\nrelation parent: folder\npermission view = parent->view\n}"))),
		random: rand.New(rand.NewPCG(1, 1)), history: []map[ident.ID]list.List{{}}, parents: map[int]int{}, failing: true,
	}
	for slot := range ident.Slot(ident.Slots / 16) {
		w.slots.Add(slot)
	}
	w.Halo = New(w, 0, slog.New(slog.DiscardHandler))
	w.Reset(w.Head())
	return w
}

func TestAHaloIsExactWhileItChangesAndCompleteOnceItRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		go w.Run(t.Context())
		for range 2000 {
			w.move()
			time.Sleep(time.Millisecond)
			w.mu.Lock()
			for range 20 {
				id, at := w.folder(w.random.IntN(folders)), max(0, len(w.history)-1-w.random.IntN(200))
				if l, from, ok := w.Get(id, tuple.Revision(at)); ok && (!bytes.Equal(l, w.history[at][id]) || !bytes.Equal(l, w.history[from][id])) {
					t.Errorf("a list that is said to hold from %d to %d does not", from, at)
				}
			}
			w.mu.Unlock()
		}
		// What nothing leads to stays until a survey is due, so one is called for.
		w.mu.Lock()
		w.failing = false
		w.mu.Unlock()
		w.Halo.mu.Lock()
		w.incomplete = true
		w.Halo.mu.Unlock()
		time.Sleep(time.Minute)

		needed := map[int]bool{}
		for n := range folders {
			_, hasParent := w.parents[n]
			for above, ok := n, hasParent && w.slots.Has(w.folder(n).Slot()); ok && !needed[above]; above, ok = w.parents[above] {
				needed[above] = true
			}
		}
		for n := range folders {
			if _, _, kept := w.Get(w.folder(n), w.Head().Revision); kept != needed[n] {
				t.Errorf("folder %d is kept: %v", n, kept)
			}
		}
		if len(needed) < folders/10 || len(needed) > folders*9/10 {
			t.Errorf("%d folders are needed, which shows little", len(needed))
		}
	})
}

func TestAListHoldsNoEarlierThanItsSourceSays(t *testing.T) {
	w := newWorld()
	for range 10 {
		w.move()
	}
	head, object := w.Head(), list.Name{ID: ident.ID{Hi: 1}}
	scope, _ := w.Scope(head)
	w.rescope(scope, head)
	w.begin(new(survey)).adopt(object, Reading{From: 7}, head)
	for at, want := range map[tuple.Revision]bool{6: false, 7: true} {
		if _, _, ok := w.Get(object.ID, at); ok != want {
			t.Errorf("at %d the list is given: %v", at, ok)
		}
	}
}
