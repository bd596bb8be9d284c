package sequence

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// A generation ends at this size or this age. Each id counts one, and so does each recordUnitBytes of
	// records, because a restart reads the window's records again.
	generationSize  = 1 << 17
	generationAge   = 10 * time.Second
	recordUnitBytes = 512

	// The window is as long as windowAge. Above usualSize it shrinks to busyAge, and above maxSize further.
	windowAge = time.Minute
	busyAge   = 10 * time.Second
	usualSize = 1 << 20
	maxSize   = 1 << 23
)

// window remembers where recent proposals were committed, oldest generation first.
type window []*generation

// generation is the part of a window that is forgotten at once. It covers the records through last.
type generation struct {
	last         tuple.Revision
	began, ended tuple.Time
	size         int
	ids          idIndex
}

// turn begins a generation after the given state, if one is due, and reports whether it did.
func (w *window) turn(at *change.Checkpoint) bool {
	if len(*w) > 0 {
		g := (*w)[len(*w)-1]
		if g.size < generationSize && elapsedTime(g.began, at.Time) < generationAge {
			return false
		}
	}
	*w = append(*w, &generation{last: at.Revision, began: at.Time, ended: at.Time})
	return true
}

func (w window) add(b *Batch) {
	g := w[len(w)-1]
	g.last, g.ended = b.Last(), b.Time
	g.size += len(b.IDs) + len(b.Records)/recordUnitBytes
	keyed := b.Keys
	for i, id := range b.IDs {
		if revision := b.After + 1 + tuple.Revision(i); len(keyed) > 0 && keyed[0].Revision == revision {
			keyed = keyed[1:] // It is found by its key.
		} else {
			g.ids.add(id, revision)
		}
	}
}

// forget drops the generations that hold nothing above a revision, but never the one being filled.
func (w *window) forget(through tuple.Revision) {
	for len(*w) > 1 && (*w)[0].last <= through {
		*w = slices.Delete(*w, 0, 1)
	}
}

// horizon returns the revision through which the window must be forgotten for its size.
func (w window) horizon(now tuple.Time) (through tuple.Revision) {
	size := 0
	for _, g := range w {
		size += g.size
	}
	for _, g := range w[:len(w)-1] {
		worthItsRoom := size <= usualSize || elapsedTime(g.ended, now) < busyAge
		if worthItsRoom && size <= maxSize {
			break
		}
		through, size = g.last, size-g.size
	}
	return through
}

// committedAt finds a proposal, which can have been committed only above the snapshot that it read.
func (w window) committedAt(p *change.Proposal) (tuple.Revision, bool) {
	for _, g := range w {
		if g.last > p.ReadAt {
			if revision, ok := g.ids.find(p.ID); ok {
				return revision, true
			}
		}
	}
	return 0, false
}

func elapsedTime(from, to tuple.Time) time.Duration { return time.Duration(to-from) * time.Microsecond }
