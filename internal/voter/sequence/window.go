package sequence

import (
	"slices"
	"sort"
	"time"

	"quillhouse.example/pemba/internal/change"
	"quillhouse.example/pemba/internal/tuple"
)

const (
	// A generation ends at this size, counted in ids and touches, or at this age.
	generationSize = 1 << 17
	generationAge  = 10 * time.Second

	// The window is as long as windowAge. Above usualSize it shrinks to busyAge, and above maxSize further.
	windowAge = time.Minute
	busyAge   = 10 * time.Second
	usualSize = 1 << 20
	maxSize   = 1 << 23

	// fingerprintsPerTouch is how many imported fingerprints take the memory of one touch.
	fingerprintsPerTouch = 8

	// maxComparisons bounds the leader's work on one proposal; one that needs more counts as a conflict.
	maxComparisons = 50_000_000
)

// window remembers the ids and updates of recent records, oldest generation first.
//
// A claim about one key costs a map lookup. Any other is compared with each update since the proposal's
// snapshot, at a few nanoseconds each: that is precise, whereas an index by type or relation would find a
// conflict for every such claim in a busy cluster.
type window []*generation

// generation is the part of a window that is forgotten at once.
type generation struct {
	// It covers the records above after, through last.
	after, last  tuple.Revision
	began, ended tuple.Time
	size         int
	ids          map[change.RequestID]tuple.Revision
	// latest holds the last revision that touched each fingerprint.
	latest  map[uint64]tuple.Revision
	touches []touch
	imports []imported
}

type imported struct {
	revision tuple.Revision
	creates  []uint64
}

// turn begins a generation after the given state, if one is due, and reports whether it did.
func (w *window) turn(at *change.Checkpoint) bool {
	if len(*w) > 0 {
		if g := (*w)[len(*w)-1]; g.size < generationSize && elapsed(g.began, at.Time) < generationAge {
			return false
		}
	}
	*w = append(*w, &generation{
		after: at.Revision, last: at.Revision, began: at.Time, ended: at.Time,
		ids: map[change.RequestID]tuple.Revision{}, latest: map[uint64]tuple.Revision{},
	})
	return true
}

func (w window) add(id change.RequestID, r *change.Record, creates []uint64) {
	g := w[len(w)-1]
	g.last, g.ended = r.Revision, r.Time
	g.size += 1 + len(r.Updates) + len(creates)/fingerprintsPerTouch
	if id != (change.RequestID{}) {
		g.ids[id] = r.Revision
	}
	for i := range r.Updates {
		t := touchOf(r.Revision, &r.Updates[i])
		g.touches = append(g.touches, t)
		g.latest[t.fingerprint] = r.Revision
	}
	if r.Kind == change.Import {
		g.imports = append(g.imports, imported{revision: r.Revision, creates: creates})
	}
}

// forget drops the generations that hold nothing above a revision, but never the one being filled.
func (w *window) forget(through tuple.Revision) {
	for len(*w) > 1 && (*w)[0].last <= through {
		*w = slices.Delete(*w, 0, 1)
	}
}

// horizon returns the revision through which the window should be forgotten.
func (w window) horizon(now tuple.Time) (through tuple.Revision) {
	size := 0
	for _, g := range w {
		size += g.size
	}
	for _, g := range w[:max(len(w)-1, 0)] {
		age := elapsed(g.ended, now)
		if age < windowAge && (size <= usualSize || age < busyAge) && size <= maxSize {
			break
		}
		through, size = g.last, size-g.size
	}
	return through
}

func (w window) committedAt(id change.RequestID) (tuple.Revision, bool) {
	for _, g := range w {
		if revision, ok := g.ids[id]; ok {
			return revision, true
		}
	}
	return 0, false
}

// inquiry asks whether anything above readAt falsifies a proposal.
type inquiry struct {
	readAt      tuple.Revision
	claims      []claim
	creates     []uint64
	comparisons int
}

// conflicts answers an inquiry from the window's records above a revision.
func (w window) conflicts(q *inquiry, above tuple.Revision) bool {
	above = max(above, q.readAt)
	return slices.ContainsFunc(w, func(g *generation) bool { return g.last > above && g.conflicts(q, above) })
}

func (g *generation) conflicts(q *inquiry, above tuple.Revision) bool {
	touches := g.touches[sort.Search(len(g.touches), func(i int) bool { return g.touches[i].revision > above }):]
	for i := range q.claims {
		c := &q.claims[i]
		if c.exact && g.latest[c.fingerprint] <= above {
			continue
		}
		if q.comparisons += len(touches); q.comparisons > maxComparisons {
			return true
		}
		for j := range touches {
			if c.falsifiedBy(&touches[j]) {
				return true
			}
		}
	}
	if len(q.creates) > 0 && slices.ContainsFunc(touches, func(t touch) bool { return holds(q.creates, t.fingerprint) }) {
		return true
	}
	return slices.ContainsFunc(g.imports, func(i imported) bool { return i.revision > above && i.conflicts(q) })
}

// conflicts knows only an import's fingerprints, so any claim wider than one key may have been falsified.
func (i imported) conflicts(q *inquiry) bool {
	return intersect(i.creates, q.creates) || slices.ContainsFunc(q.claims, func(c claim) bool {
		return !c.exact || len(i.creates) == 0 || holds(i.creates, c.fingerprint)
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

func elapsed(from, to tuple.Time) time.Duration { return time.Duration(to-from) * time.Microsecond }
