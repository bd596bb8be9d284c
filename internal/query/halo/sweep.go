package halo

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// A sweep is due once a link has gone for each listsPerLoss of the halo's lists, or for each listsPerLossIfCut if it lacks room.
	listsPerLoss, listsPerLossIfCut = 32, 256
	// Sweeps take at most one part in sweepShare of the time, and are at least sweepPause apart.
	sweepShare = 20
	sweepPause = 10 * time.Second
)

// marks holds the objects that a sweep has come to. Those that it has yet to go on from are unvisited too.
type marks struct{ reached, unvisited bitset }

func (m *marks) add(n number) {
	if !m.reached.has(int(n)) {
		m.reached.add(int(n))
		m.unvisited.add(int(n))
	}
}

func (m *marks) sizeBytes() int {
	if m == nil {
		return 0
	}
	return m.reached.sizeBytes() + m.unvisited.sizeBytes()
}

// sweep removes from a table what no root leads to any more. The log and the survey go on meanwhile, and whatever
// they name is marked.
//
// First it marks what the roots lead to, and makes the rest dormant. A mistake there would only cost rounds.
// Then it marks every number that is still in a list, and frees only dormant objects that have no mark. That is exact.
type sweep struct {
	*Halo
	table *table
	marks *marks
	pace  func()
	list  list.List
}

func (h *Halo) sweepIfDue(ctx context.Context, t *table, background *sync.WaitGroup) {
	h.mu.Lock()
	defer h.mu.Unlock()
	perLoss := listsPerLoss
	if t.cut {
		perLoss = listsPerLossIfCut
	}
	hasGainedRoom := t.cut && t.hasSpareRoom()
	hasTooManyGuests := t.cut && t.guests.next(0) >= 0
	isDue := h.loosened*perLoss > t.lists() || hasGainedRoom || hasTooManyGuests
	if !isDue || (!h.filled && !h.isStalled()) || t.marks != nil || time.Now().Before(h.sweepAfter) {
		return
	}
	numbers := len(t.buckets) * maxEntries
	t.marks = &marks{newBitset(numbers), newBitset(numbers)}
	if t.cut { // Those that are still asked about will be invited again.
		clear(t.guests)
	}
	copy(t.marks.reached, t.guests)
	copy(t.marks.unvisited, t.guests)
	s, scope, head, loosened := &sweep{Halo: h, table: t, marks: t.marks}, h.scope, h.head, h.loosened
	background.Go(func() {
		stopwatch := pace.StartStopwatch()
		s.pace = stopwatch.Around(h.config.Pacer())
		err := s.run(ctx, scope, head)
		h.locked(func() {
			t.marks, h.sweepAfter = nil, time.Now().Add(max(sweepPause, (sweepShare-1)*stopwatch.Worked()))
			if err != nil {
				return
			}
			h.loosened = max(0, h.loosened-loosened)
			h.counts.Sweeps++
			if t.cut && !t.isFull() {
				t.cut = false
				h.counts.EndedCuts++
				h.forgetRoots() // Some may have been left out.
			}
		})
		pause.Wake(h.wakeSurvey)
	})
}

func (s *sweep) run(ctx context.Context, scope Scope, head *replica.Snapshot) error {
	t := s.table
	if err := s.nameRoots(ctx, t, scope, head, replica.EdgeQuery{Revision: head.Revision}, scope.Slots); err != nil {
		return err
	}
	var err error
	for next := 0; next >= 0 && err == nil && ctx.Err() == nil; s.pace() {
		s.locked(func() { next, err = s.visitSome(next) })
	}
	if err != nil {
		return err
	}
	if err := errors.Join(s.eachBucket(ctx, t, s.pace, s.forgetUnreached), s.eachBucket(ctx, t, s.pace, s.markNumbers)); err != nil {
		return err
	}
	return s.eachBucket(ctx, t, s.pace, s.free)
}

// visitSome goes on from some unvisited objects, from a number on and round again. It returns where to go on, or -1 at the end.
func (s *sweep) visitSome(next int) (int, error) {
	if slices.ContainsFunc(s.gaps, func(g gap) bool { return g.cause == newLayout || g.cause == lostRecords }) {
		return 0, errors.New("some lists may be laid out for another plan")
	}
	for range sliceEdges / 2 {
		if next = s.marks.unvisited.next(next); next < 0 {
			return s.marks.unvisited.next(0), nil
		}
		s.marks.unvisited.remove(next)
		b, _ := s.table.holder(number(next))
		s.list, _ = s.table.appendList(s.list[:0], b.id(number(next)), math.MaxInt)
		s.packed = s.table.pack(s.packed[:0], s.list, s.head.Plan) // That names all that it leads to.
	}
	return next, nil
}

func (s *sweep) isReached(n number) bool { return s.marks.reached.has(int(n)) }

func (s *sweep) forgetUnreached(index int) {
	s.table.unsetSome(index, dormant, func(n number, _ form) bool { return !s.isReached(n) })
}

func (s *sweep) markNumbers(index int) {
	b := s.table.bucket(index)
	for position := range b.count {
		l, _ := s.table.stored(&b, numberOf(index, position))
		for run, rest, ok := l.packed.next(); ok; run, rest, ok = rest.next() {
			for i := range run.links.Len() {
				s.marks.reached.add(int(run.links.At(i)))
			}
		}
	}
}

// free also wants the dormant objects that are marked, since those may have been forgotten by mistake, or have become shorter.
func (s *sweep) free(index int) {
	r := s.table.rewrite(index)
	for position := range r.old.count {
		switch n := numberOf(index, position); {
		case r.old.form(position).state() != dormant:
		case s.isReached(n):
			r.unset(n, wanted)
		default:
			r.put(n, 0, nil)
		}
	}
	r.commit()
}
