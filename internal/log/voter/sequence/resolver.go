package sequence

import (
	"cmp"
	"slices"
	"sort"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// A resolver keeps at most maxSpans of spanSize touches, which is 20 s at 100,000 a second. Each takes spanBytes.
	spanSize  = 1 << 15
	spanBytes = 80 * spanSize
	maxSpans  = 64
	// fingerprintsPerTouch is how many imported fingerprints take the memory of one touch.
	fingerprintsPerTouch = 8
	// maxComparisons bounds the work on one proposal. One that needs more counts as a conflict.
	maxComparisons = 50_000_000
)

// resolver remembers what the records of one leader's term touched, to find conflicts.
//
// Only the leader has one. It knows nothing at or below floor, which starts where the term does, and takes any
// claim from before that for a conflict. The floor only rises, from leader to leader too, so a proposal that
// conflicted once always will.
//
// A claim about one key costs a map lookup. Any other is compared with each update since the proposal's
// snapshot, at a few nanoseconds each: that is precise, whereas an index by type or relation would find a
// conflict for every such claim in a busy cluster.
type resolver struct {
	floor tuple.Revision
	// fewerSpans, if set, replaces maxSpans.
	fewerSpans int
	spans      []*span
	// spare is a forgotten span, kept for its memory.
	spare *span
}

// span is the part of a resolver that is forgotten at once. It covers the records through last.
type span struct {
	last    tuple.Revision
	size    int
	touches []touch
	// latest holds the last revision that touched each fingerprint, for the first indexed touches. Most writes claim
	// nothing, so it catches up only when one asks.
	latest    map[uint64]tuple.Revision
	indexed   int
	imports   []imported
	deletions deletions
}

type imported struct {
	revision tuple.Revision
	creates  []uint64
	// grows and crowds are set if it claimed change.Grows, or change.NoImport.
	grows, crowds bool
}

func (r *resolver) add(revision tuple.Revision, p *Prepared) {
	if len(p.touches) == 0 && p.Kind != change.Import && len(p.Filters()) == 0 {
		return
	}
	s := r.room()
	s.last = revision
	s.size += len(p.touches) + len(p.Creates)/fingerprintsPerTouch
	s.touches = slices.Grow(s.touches, len(p.touches))
	for _, t := range p.touches {
		t.revision = revision
		s.touches = append(s.touches, t)
	}
	if p.Kind == change.Import {
		s.imports = append(s.imports, imported{
			revision: revision, creates: p.Creates, grows: slices.Contains(p.Absent, change.Grows()), crowds: slices.Contains(p.Absent, change.NoImport()),
		})
	}
	for _, f := range p.Filters() {
		s.deletions.add(revision, f)
		s.size++
	}
}

// room returns the span to add to.
func (r *resolver) room() *span {
	if n := len(r.spans); n > 0 && r.spans[n-1].size < spanSize {
		return r.spans[n-1]
	}
	size := 0
	for _, s := range slices.Backward(r.spans) {
		if size += s.size; size >= cmp.Or(r.fewerSpans, maxSpans)*spanSize {
			r.forget(s.last)
			break
		}
	}
	s := &span{latest: map[uint64]tuple.Revision{}}
	if r.spare != nil {
		clear(r.spare.latest)
		s.touches, s.latest, r.spare = r.spare.touches[:0], r.spare.latest, nil
	} else if n := len(r.spans); n > 0 {
		s.touches = make([]touch, 0, spanSize+spanSize/16)
	}
	r.spans = append(r.spans, s)
	return s
}

func (r *resolver) forget(through tuple.Revision) {
	r.floor = max(r.floor, through)
	for len(r.spans) > 0 && r.spans[0].last <= r.floor {
		r.spare = r.spans[0]
		r.spans = slices.Delete(r.spans, 0, 1)
	}
}

// inquiry asks whether anything above readAt falsifies a proposal.
type inquiry struct {
	readAt  tuple.Revision
	claims  []claim
	creates []uint64
	// unlisted is set for an import that has no fingerprints.
	unlisted bool
	// grows is set for one that claims change.Grows, and rivals counts the others that did.
	grows       bool
	rivals      int
	comparisons int
}

func (r *resolver) conflicts(p *Prepared) bool {
	q := inquiry{readAt: p.ReadAt, claims: p.claims, creates: p.Creates, unlisted: p.Kind == change.Import && len(p.Creates) == 0}
	q.grows = p.Kind == change.Import && slices.Contains(p.Absent, change.Grows())
	readsNothing := len(q.claims) == 0 && p.Kind != change.Import
	if p.Kind == change.Tick || readsNothing {
		return false
	}
	return q.readAt < r.floor || slices.ContainsFunc(r.spans, func(s *span) bool {
		if s.last <= q.readAt {
			return false
		}
		return s.deletions.overrule(p) || s.conflicts(&q)
	})
}

func (s *span) lastTouched(fingerprint uint64) tuple.Revision {
	for ; s.indexed < len(s.touches); s.indexed++ {
		t := &s.touches[s.indexed]
		s.latest[t.fingerprint] = t.revision
	}
	return s.latest[fingerprint]
}

func (s *span) conflicts(q *inquiry) bool {
	recent := func() []touch {
		return s.touches[sort.Search(len(s.touches), func(i int) bool { return s.touches[i].revision > q.readAt }):]
	}
	for i := range q.claims {
		c := &q.claims[i]
		if c.exact && s.lastTouched(c.fingerprint) <= q.readAt {
			continue
		}
		touches := recent()
		if q.comparisons += len(touches); q.comparisons > maxComparisons {
			return true
		}
		for j := range touches {
			if c.falsifiedBy(&touches[j]) {
				return true
			}
		}
	}
	if len(q.creates) > 0 && slices.ContainsFunc(recent(), func(t touch) bool { return holds(q.creates, t.fingerprint) }) {
		return true
	}
	return slices.ContainsFunc(s.imports, func(i imported) bool { return i.revision > q.readAt && i.conflicts(q) })
}

// conflicts knows only an import's fingerprints, so any claim wider than one key may have been falsified.
// Without them, anything may have been.
func (i imported) conflicts(q *inquiry) bool {
	if i.grows {
		q.rivals++
	}
	if q.unlisted || len(i.creates) == 0 || (q.grows && (i.crowds || q.rivals > change.GrowingRivals)) {
		return true
	}
	return intersect(i.creates, q.creates) || slices.ContainsFunc(q.claims, func(c claim) bool {
		return !c.exact || holds(i.creates, c.fingerprint)
	})
}

func holds(sorted []uint64, fingerprint uint64) bool {
	_, found := slices.BinarySearch(sorted, fingerprint)
	return found
}

func intersect(a, b []uint64) bool {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] < b[0]:
			a = a[1:]
		case a[0] > b[0]:
			b = b[1:]
		default:
			return true
		}
	}
	return false
}
