package fetch

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/query/list"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// Warming waits until the cache has been left alone for quietTime, since every import empties it.
	quietTime = 500 * time.Millisecond
	// A node that has just started waits only for its head to be published, and is spared traffic
	// for at most maxStart.
	headTime = 10 * time.Millisecond
	maxStart = 20 * time.Second
	// Slots are read a few at a time, so that the log cannot move far during a read.
	warmSlots = 4
	// A reader looks at the clock after warmEdges, and between turns lets checks and the log have the processor.
	warmEdges                 = 128
	warmRest                  = 50 * time.Microsecond
	shortestTurn, longestTurn = 500 * time.Microsecond, 20 * time.Millisecond
	// Lists above the node's own are fetched in waves, and at most maxAbove of them.
	aboveWave = 512
	maxAbove  = 1 << 22
)

var errFull = errors.New("memory is full")

// Started is closed once the node has read the lists that it started with, or has tried for long enough.
// It can answer before that, but at about a tenth of its usual rate.
func (f *Fetcher) Started() <-chan struct{} { return f.started }

// keepWarm reads the node's lists into memory, as far as they fit, whenever the cache starts afresh.
// Checks do not depend on it: they only find more.
func (f *Fetcher) keepWarm() {
	defer time.AfterFunc(maxStart, f.markStarted).Stop()
	var quiet <-chan time.Time
	for {
		select {
		case <-f.cache.Emptied():
			quiet = f.pause()
		case <-quiet:
			w := &warmer{fetcher: f, first: f.cache.View(f.replica.Head()), seen: map[ident.ID]bool{}}
			// The cache hears of a head before it is published, and has no nesting for the one before.
			if w.first.Nests == nil {
				quiet = time.After(headTime)
				continue
			}
			if w.first.Revision == 0 {
				continue // The replica has yet to say what it holds, and will reset the cache when it does.
			}
			if f.replica.Store().Loading() {
				f.markStarted()
				quiet = time.After(quietTime)
				continue
			}
			if err := w.run(); err != nil {
				quiet = f.pause()
			}
		case <-f.ctx.Done():
			return
		}
	}
}

// pause is the wait before an attempt to warm.
func (f *Fetcher) pause() <-chan time.Time {
	select {
	case <-f.Started():
		return time.After(quietTime)
	default:
		return time.After(headTime)
	}
}

// warmer is one attempt to fill the cache.
type warmer struct {
	fetcher *Fetcher
	first   resident.View
	// mine holds the slots that the node has, or is copying.
	mine ident.SlotSet

	mu sync.Mutex // Guards seen and above.
	// above holds the lists of other nodes that this node's own lead to.
	above []list.Name
	seen  map[ident.ID]bool
}

// view returns the cache at the head, unless it has started afresh since the attempt began. Its plan may be a later one.
func (w *warmer) view() (*resident.View, error) {
	v := w.fetcher.cache.View(w.fetcher.replica.Head())
	if !v.Follows(&w.first) {
		return nil, resident.ErrBehind
	}
	return &v, w.fetcher.ctx.Err()
}

// run reads first the lists that most checks share, in case not all fit.
func (w *warmer) run() error {
	routes, warm := w.fetcher.replica.Routes(), w.first.Warmth().Warm
	slots := w.first.Owned().Intersect(routes.Served()).Minus(warm)
	w.mine = routes.Served().Union(routes.Placement.Slots(routes.Self.Name))
	// Slots that are still another node's can wait, and the checks of those that are this one's cannot.
	readers := runtime.GOMAXPROCS(0)
	if routed := routes.Placement.CurrentSlots(routes.Self.Name); !routed.Empty() && routed.Minus(warm).Empty() {
		readers = 1
	}
	var shared, subjects, leaves []list.Name
	for _, t := range w.first.Plan.Types {
		if t.Holds {
			subjects = append(subjects, list.Name{Side: list.Subject, Type: t})
		}
		if t.Listed && t.Inner {
			shared = append(shared, list.Name{Type: t})
		} else if t.Listed {
			leaves = append(leaves, list.Name{Type: t})
		}
	}
	if err := w.fetcher.replica.AwaitDisk(w.fetcher.ctx, w.first.OwnedSince()); err != nil {
		return err
	}
	if err := w.readAll(slices.Concat(shared, subjects, leaves), slots, readers); err == nil {
		w.first.Complete(slots)
	} else if !errors.Is(err, errFull) {
		return err
	}
	read := warm.Union(slots)
	w.first.SetWarmth(resident.Warmth{Read: read, Warm: warm})
	w.fetcher.markStarted()
	if err := w.keepAbove(); err != nil {
		return err
	}
	w.first.SetWarmth(resident.Warmth{Read: read, Warm: read})
	return nil
}

// readAll reads each kind of list in turn, on n processors.
func (w *warmer) readAll(kinds []list.Name, slots ident.SlotSet, n int) error {
	parts := slices.Collect(slices.Chunk(slices.Collect(slots.All()), warmSlots))
	var taken atomic.Int64
	readers, failed := errgroup.WithContext(w.fetcher.ctx)
	for range n {
		readers.Go(func() error {
			var rests rests
			for i := int(taken.Add(1) - 1); i < len(kinds)*len(parts) && failed.Err() == nil; i = int(taken.Add(1) - 1) {
				if err := w.read(kinds[i/len(parts)], parts[i%len(parts)], &rests); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cmp.Or(readers.Wait(), w.fetcher.ctx.Err())
}

// read adopts the lists of one side and type in some slots.
func (w *warmer) read(name list.Name, slots []ident.Slot, rests *rests) error {
	view, err := w.view()
	if err != nil {
		return err
	}
	name, ok := name.Under(view.Plan)
	if !ok {
		return nil
	}
	d := diskReader{fetcher: w.fetcher}
	at, err := d.diskRevision(view)
	if err != nil {
		return err
	}
	if view.Usage().Full {
		return errFull
	}
	var set ident.SlotSet
	for _, slot := range slots {
		set.Add(slot)
	}
	var readings []resident.Reading
	var lists []byte
	edges := 0
	finish := func() {
		start := len(lists)
		if lists = append(lists, d.builder.Finish()...); len(lists) > start {
			readings = append(readings, resident.Reading{Key: name.Key(), List: lists[start:], From: at, Through: at})
		}
	}
	err = w.fetcher.replica.Anchors(d.begin(view.Plan, name.Side, name.Type), name.Type.Name, set, at, func(id ident.ID, e *store.Edge) store.Step {
		if edges > 0 && id != name.ID {
			finish()
		}
		name.ID = id
		if edges++; edges%warmEdges == 0 {
			rests.offer()
		}
		return d.add(e)
	})
	if err != nil || edges == 0 {
		return err
	}
	finish()
	adoptAll(view, readings, rests)
	if name.Side == list.Resource && name.Type.Inner {
		w.note(view.Plan, readings...)
	}
	return nil
}

// adoptAll adopts lists in batches, whose waits for memory overlap.
func adoptAll(view *resident.View, readings []resident.Reading, rests *rests) {
	var prefetcher arena.Prefetcher
	var keys []list.Key
	for batch := range slices.Chunk(readings, resident.ScoutBatch) {
		keys = keys[:0]
		for i := range batch {
			keys = append(keys, batch[i].Key)
		}
		view.Prefetch(&prefetcher, keys)
		view.Adopt(false, batch...)
		rests.offer()
	}
}

// rests shares a processor between warming and everything else.
//
// A reader that rested for a moment after each short turn would starve under a flood of checks, which is
// when it is needed most: a list costs a check ten times what it costs warming. So after a rest that
// lasted long, because others had work to do, the reader takes a turn as long.
type rests struct{ next time.Time }

func (r *rests) offer() {
	start := time.Now()
	if start.Before(r.next) {
		return
	}
	time.Sleep(warmRest)
	r.next = time.Now().Add(min(max(time.Since(start), shortestTurn), longestTurn))
}
