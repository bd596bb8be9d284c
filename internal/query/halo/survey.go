package halo

import (
	"context"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// The scope is looked at every tick, since nothing announces that the skeleton has left out a type.
	tick = 250 * time.Millisecond
	// readLists is how many lists are asked for at once.
	readLists = 512
	// Surveys of one scope take at most one part in surveyShare of the time.
	surveyShare = 5
	// A survey sheds the lists that nothing leads to any more. One is due when the halo has grown by a part in
	// growthShare, and every fullSurveyEvery while it is full.
	growthShare     = 4
	fullSurveyEvery = time.Minute
)

var errOutdated = errors.New("the halo has been given up, or has another plan")

// Run fills the halo and keeps it complete, until the context ends.
func (h *Halo) Run(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var last survey
	for {
		head := h.source.Head()
		if scope, known := h.source.Scope(head); known && h.rescope(scope, head) {
			last = survey{}
		}
		if s := h.begin(&last); s != nil {
			s.run(ctx)
			if s.whole {
				last = *s
				last.seen, last.table = nil, nil
				h.tried.Store(true)
			}
		}
		h.source.Reserve(h.State().Bytes)
		select {
		case <-h.wake:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// rescope takes the scope at a snapshot, and reports whether it has other objects than the last.
func (h *Halo) rescope(scope Scope, at *replica.Snapshot) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if at.Plan != h.plan {
		return false
	}
	changed := scope.Slots != h.scope.Slots || !slices.Equal(scope.Types, h.scope.Types)
	h.scope = scope
	if len(scope.Types) == 0 {
		h.table.Store(nil)
		h.tried.Store(true)
		return false
	}
	if h.table.Load() == nil {
		h.table.Store(newTable(scope.MaxBytes))
	}
	h.incomplete = h.incomplete || changed
	return changed
}

// survey adds the lists that some objects lead to, in breadth, so that the farthest are left out if room is short.
type survey struct {
	*Halo
	scope Scope
	table *table
	// whole is set if it starts from all the node's own objects, and removes whatever it has not reached.
	whole bool
	// wasFull is set if the last whole survey left the halo full.
	wasFull bool
	queue   []list.Name
	// seen holds half of each ID. Two that are alike only cost one of them its place.
	seen map[uint64]struct{}
	// reachedBytes is the size of the lists that it has reached.
	reachedBytes int
	// failures counts the lists that could not be read. The rest of the halo is worth having without them.
	failures int

	// The rest is set at its end. No other may begin before rested.
	sizeBytes     int
	ended, rested time.Time
}

// begin returns the survey that is due after the last whole one, or nil.
func (h *Halo) begin(last *survey) *survey {
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.table.Load()
	if t == nil || h.scope.Plan != h.plan {
		return nil
	}
	size := int(t.sizeBytes.Load())
	due := h.incomplete || size > last.sizeBytes+last.sizeBytes/growthShare ||
		size >= h.scope.MaxBytes && time.Since(last.ended) > fullSurveyEvery
	whole := due && !time.Now().Before(last.rested)
	pending := h.pending
	if !whole && len(pending) == 0 {
		return nil
	}
	s := &survey{Halo: h, scope: h.scope, table: t, whole: whole, wasFull: last.sizeBytes >= h.scope.MaxBytes, seen: map[uint64]struct{}{}}
	h.pending, h.incomplete = nil, h.incomplete && !whole
	for i := 0; i < len(pending) && !whole; i++ {
		s.reach(pending[i])
	}
	return s
}

func (s *survey) run(ctx context.Context) {
	began := time.Now()
	var err error
	for i := 0; s.whole && i < len(s.scope.Types) && err == nil; i++ {
		t := s.scope.Types[i]
		err = s.source.EachOwn(ctx, s.source.Head(), t, s.scope.Slots, func(id ident.ID) { s.reach(list.Name{Type: t, ID: id}) })
	}
	for len(s.queue) > 0 && s.reachedBytes < s.scope.MaxBytes && err == nil {
		err = s.step(ctx)
	}
	if err == nil && s.whole && s.failures == 0 {
		s.sweep()
	}
	s.sizeBytes, s.ended = int(s.table.sizeBytes.Load()), time.Now()
	s.rested = s.ended.Add(max(tick, s.ended.Sub(began)*(surveyShare-1)))
	switch {
	case err != nil || s.failures > 0:
		s.locked(func() { s.incomplete = true })
	case !s.whole:
	case s.sizeBytes >= s.scope.MaxBytes && !s.wasFull:
		s.logger.Warn("the halo does not fit, so some checks will take more rounds; raise --memory, or add nodes to the cell", "bytes", s.sizeBytes)
	case !s.tried.Load():
		s.logger.Info("read the halo", "objects", len(s.seen), "bytes", s.sizeBytes, "took", s.ended.Sub(began))
	}
}

func (s *survey) locked(step func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	step()
}

func (s *survey) reach(object list.Name) {
	if _, seen := s.seen[object.ID.Lo]; !seen {
		s.seen[object.ID.Lo], s.queue = struct{}{}, append(s.queue, object)
	}
}

// step takes some objects from the queue, and reads those that the halo lacks.
func (s *survey) step(ctx context.Context) error {
	var missing []list.Name
	for ; len(s.queue) > 0 && len(missing) < readLists; s.queue = s.queue[1:] {
		if l, kept := s.table.get(s.queue[0].ID); kept && s.whole {
			s.follow(l)
		} else if !kept && int(s.table.sizeBytes.Load()) < s.scope.MaxBytes {
			missing = append(missing, s.queue[0])
		}
	}
	head := s.source.Head()
	if head.Plan != s.scope.Plan || s.Halo.table.Load() != s.table {
		return errOutdated
	}
	for i, r := range s.source.Read(ctx, head, missing) {
		switch {
		case r.Err != nil:
			s.failures++
			s.tried.Store(true) // A node is not kept from serving by an owner that is down.
		case mayKeep(r.List):
			s.locked(func() { s.adopt(missing[i], r, head) })
			s.follow(r.List)
		}
	}
	s.source.Reserve(int(s.table.sizeBytes.Load()))
	return ctx.Err()
}

// adopt keeps a list, unless the log may have changed it while it was on its way. Then it is read again later.
func (s *survey) adopt(object list.Name, r Reading, readAt *replica.Snapshot) {
	switch stamp := s.Stamp(object.ID); {
	case stamp <= readAt.Revision:
		if stamp < r.From { // A merge changes a list too, by leaving out what has expired.
			s.stamp(object.ID).Store(uint64(r.From))
		}
		s.table.set(object.ID, r.List)
	case s.plan == s.scope.Plan:
		s.pending = append(s.pending, object)
	}
}

func (s *survey) follow(l list.List) {
	s.reachedBytes += entryBytes + len(l)
	for len(l) > 0 {
		var run list.Run
		run, l = l.Next()
		kind := s.scope.Plan.Tagged(run.Tag())
		for i := 0; s.scope.follows(kind) && i < run.Len(); i++ {
			s.reach(list.Name{Type: kind.Subject, ID: run.ID(i)})
		}
	}
}

// sweep removes what the survey has not reached. Whatever the log has led to meanwhile is pending, and comes back.
func (s *survey) sweep() {
	unreached := func(id ident.ID) bool {
		_, seen := s.seen[id.Lo]
		return !seen
	}
	for i := range s.table.buckets {
		s.locked(func() { s.table.rewrite(i, unreached) })
	}
}
