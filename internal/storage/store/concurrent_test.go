package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/segment"
)

// on returns a world with the same history, for another goroutine or store.
func (w *world) on(t *testing.T, s *Store) *world {
	other := *w
	other.T, other.store, other.random = t, s, rand.New(rand.NewPCG(uint64(len(t.Name())), uint64(w.head())))
	return &other
}

// node uses a store as a replica does: the head, the disk, the copying of slots and reads each have a goroutine.
type node struct {
	*world
	source *Store
	parts  map[tuple.Revision][][]tuple.Tuple
	// turn orders changes to the held slots with Apply.
	turn sync.Mutex
	// The moving slots are dropped and copied again and again. Moves is odd meanwhile.
	moving ident.SlotSet
	moves  atomic.Int64
}

func (n *node) follow(w *world, queue chan<- tuple.Revision) {
	defer close(queue)
	for at := n.store.Advanced() + 1; at <= n.head(); at++ {
		if record := &n.log[at-1]; record.Kind == change.Import {
			w.stageParts(n.source, must.Get(LoadOf(record)), n.parts[at])
			w.stageParts(n.store, must.Get(LoadOf(record)), n.parts[at])
		}
		must.Do(n.source.Apply(n.log[:at]))
		must.Do(n.store.Advance(n.log[:at]))
		queue <- at
	}
}

func (n *node) inTurn(do func()) {
	n.turn.Lock()
	defer n.turn.Unlock()
	do()
}

// refill copies the slots in two transfers at once.
func (n *node) refill(w *world, slots ident.SlotSet) {
	others := ident.AllSlots().Minus(slots)
	n.inTurn(func() { n.store.Hold(others, ident.SlotSet{}) })
	must.Do(n.store.Drop(slots))
	n.inTurn(func() { n.store.Hold(others, slots) })
	var transfers sync.WaitGroup
	half := w.slots()
	for _, some := range []ident.SlotSet{slots.Intersect(half), slots.Minus(half)} {
		transfers.Go(func() {
			var frames pipe
			must.Get(n.source.Export(w.Context(), some, frames.send))
			must.Get(n.store.Ingest(w.Context(), some, frames.recv, atOnce))
		})
	}
	transfers.Wait()
	n.inTurn(func() { n.store.Hold(ident.AllSlots(), ident.SlotSet{}) })
}

func (n *node) read(w *world) {
	s, moves := n.store, n.moves.Load()
	settled := func(slot ident.Slot) bool { return !n.moving.Has(slot) || moves%2 == 0 && n.moves.Load() == moves }
	head := s.Advanced()
	v, object := s.Layers(), w.object()
	name := list.Name{Side: pick(w.random, list.Resource, list.Subject), Type: v.plan.Type(object.Type), ID: testCluster.Of(object)}
	v.PrefetchParts(v.Prefetch([]list.Ref{name.Ref(), name.Ref()}, nil))
	l, _, ok := v.Get(name.Ref(), head, new(Scratch))
	if w.paths.note("a list is read in memory", ok); !ok {
		var err error
		l, _, ok, err = s.Read(v, name.Ref(), head, new(segment.ListReader))
		must.Do(err)
	}
	if ok && head >= v.SchemaRevision() && settled(name.ID.Slot()) {
		w.sameList("Get or Read", v.plan, head, &name, l)
	}
	at := s.Applied()
	at -= w.upTo(min(at-1, 30))
	got, err := scanAll(w, s, ident.AllSlots(), at)
	if errors.Is(err, ErrCompacted) {
		return
	}
	must.Do(err)
	slots := ident.AllSlots()
	if moves%2 != 0 || n.moves.Load() != moves {
		slots = slots.Minus(n.moving)
	}
	w.paths.note("slots that have been copied are read", slots == ident.AllSlots() && moves > 0)
	selected := func(k tuple.Key) bool { return slots.Has(testCluster.Of(k.Resource).Slot()) }
	w.same("Scan", at, slices.DeleteFunc(got, func(t tuple.Tuple) bool { return !selected(t.Key) }), selected)
}

func TestEveryReadEqualsTheModelWhileAllElseGoesOn(t *testing.T) {
	t.Parallel()
	paths := newTally(t)
	for seed := range max(*seeds/8, 1) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := newWorld(t, seed, nil)
			n := &node{world: w, source: openStore(t, vfs.NewMem()), parts: map[tuple.Revision][][]tuple.Tuple{}, moving: w.slots()}
			must.Do(n.source.Apply(w.log))
			for range 200 {
				switch kind := w.random.IntN(20); {
				case kind == 0:
					w.reshape()
				case kind < 4:
					n.parts[w.head()+1] = w.randomParts()
					w.load(n.parts[w.head()+1])
				default:
					w.write()
				}
			}
			w.paths = paths
			n.run()
		})
	}
}

func (n *node) run() {
	s, t := n.store, n.T
	running, stop := context.WithCancel(t.Context())
	var background, tasks sync.WaitGroup
	defer background.Wait()
	defer stop()
	s.deltaBytes = 1 << 10 // So that merges never rest.
	background.Go(func() {
		if err := s.Run(running); !errors.Is(err, context.Canceled) {
			t.Errorf("Run: %v", err)
		}
	})
	start := func(name string, task func(*world)) {
		tasks.Go(func() { t.Run(name, func(t *testing.T) { task(n.on(t, s)) }) })
	}
	// Each task keeps pace with the log, so that all overlap however few processors there are.
	var ticks []chan struct{}
	every := func(name string, task func(*world)) {
		tick := make(chan struct{}, 1)
		ticks = append(ticks, tick)
		start(name, func(w *world) {
			defer func() {
				for range tick {
				}
			}()
			for range tick {
				task(w)
			}
		})
	}
	every("read", n.read)
	every("read too", n.read)
	every("move", func(w *world) {
		if w.random.IntN(12) == 0 {
			n.moves.Add(1)
			n.refill(w, n.moving)
			n.moves.Add(1)
		}
	})
	every("keep house", func(w *world) {
		s.governor.SetBusy(w.random.IntN(2) == 0)
		must.Get(s.Usage())
		if durable := must.Get(s.Sync()); durable > 30 && w.random.IntN(10) == 0 {
			must.Do(s.CollectGarbage(w.Context(), durable-25))
		}
		w.paths.note("a base is merged", slices.ContainsFunc(s.Layers().all, func(l *layer) bool { return l.isBase() && !l.Slots.Minus(n.moving).Empty() }))
	})
	queue := make(chan tuple.Revision, 8)
	start("follow", func(w *world) { n.follow(w, queue) })
	for at := range queue {
		n.inTurn(func() { must.Do(s.Apply(n.log[:at])) })
		for _, tick := range ticks {
			tick <- struct{}{}
		}
	}
	for _, tick := range ticks {
		close(tick)
	}
	tasks.Wait()
	n.paths = nil
	n.compareAll()

	// Merges may still be running.
	must.Do(s.Reset(s.Checkpoint()))
	if left := must.Get(scanAll(t, s, ident.AllSlots(), s.Applied())); len(left) > 0 {
		t.Fatalf("Reset left %v", left)
	}
	var timeline pipe
	must.Get(n.source.ExportTimeline(t.Context(), timeline.send))
	must.Get(s.IngestTimeline(t.Context(), timeline.recv, atOnce))
	n.refill(n.world, ident.AllSlots())
	n.compareAll()
	stop()
	background.Wait()
	noStrayFiles(t, s)
}
