package sequence

import (
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// A deletion is a decision about all that its filter matches, and not only about what it found. So it overrules a
// read of one key that it matches, unless the reader is a deletion too.
//
// An undo reads 100,000 keys, and thousands of deletions may pass meanwhile, so the two are never compared in pairs.
// Filters come in few stencils, and a filter matches a key if both look the same through the filter's stencil.

// stencil says which fields a filter sets, and how much of the resource's id.
type stencil struct {
	fields uint8
	head   head
}

func stencilOf(filter *claim) stencil {
	s := stencil{head: filter.headMask}
	for field, want := range &filter.shape {
		if want != 0 {
			s.fields |= 1 << field
		}
	}
	return s
}

// view hashes what a stencil shows of a filter or a key. A collision costs only another attempt.
func (s stencil) view(c *claim) uint64 {
	mix := func(h, word uint64) uint64 {
		h = (h ^ word) * 0x9e3779b97f4a7c15
		return h ^ h>>32
	}
	h := mix(mix(mix(0, uint64(s.fields)), c.head[0]&s.head[0]), c.head[1]&s.head[1])
	for field, value := range &c.shape {
		if s.fields&(1<<field) != 0 {
			h = mix(h, uint64(value))
		}
	}
	return h
}

// noDeletion is the fingerprint of change.NoDeletion.
var noDeletion = claimOf(change.NoDeletion(), anyEffect).fingerprint

func (c *claim) dreadsAnyDeletion() bool { return c.fingerprint == noDeletion }

// canBeOverruled reports whether one of a proposal's claims is of the kind that a deletion's filter overrules.
func (p *Prepared) canBeOverruled(c *claim) bool {
	return c.exact && c.effects == anyEffect && p.Filter == nil
}

// deletions holds the filters of a span's deletions.
type deletions []*stencilled

// stencilled holds the filters of one stencil, by their views, each with its last revision.
type stencilled struct {
	stencil
	last   tuple.Revision
	latest map[uint64]tuple.Revision
}

func (d *deletions) add(revision tuple.Revision, f tuple.Filter) {
	filter := claimOf(f, deletes)
	s := stencilOf(&filter)
	i := slices.IndexFunc(*d, func(known *stencilled) bool { return known.stencil == s })
	if i < 0 {
		i, *d = len(*d), append(*d, &stencilled{stencil: s, latest: map[uint64]tuple.Revision{}})
	}
	(*d)[i].last, (*d)[i].latest[s.view(&filter)] = revision, revision
}

// overrule reports whether a deletion since a proposal's snapshot overrules it.
func (d deletions) overrule(p *Prepared) bool {
	for _, filters := range d {
		for i := 0; filters.last > p.ReadAt && i < len(p.claims); i++ {
			if c := &p.claims[i]; p.canBeOverruled(c) && (c.dreadsAnyDeletion() || filters.latest[filters.view(c)] > p.ReadAt) {
				return true
			}
		}
	}
	return false
}

// maxViews bounds the memory of a reservation's views to 8 MiB.
const maxViews = 1 << 20

// guardedReads holds the claims of a reservation that a deletion could overrule.
type guardedReads struct {
	keys []claim
	// all is set if one of them is change.NoDeletion.
	all bool
	// views holds the keys' sorted views through each stencil that has been asked about.
	views map[stencil][]uint64
}

func guardReads(p *Prepared) guardedReads {
	keys := slices.DeleteFunc(slices.Clone(p.claims), func(c claim) bool { return !p.canBeOverruled(&c) })
	return guardedReads{keys: keys, all: slices.ContainsFunc(keys, func(c claim) bool { return c.dreadsAnyDeletion() })}
}

// overruledBy reports whether a proposal is a deletion that may match one of the keys.
func (g *guardedReads) overruledBy(p *Prepared) bool {
	return len(g.keys) > 0 && slices.ContainsFunc(p.Filters(), g.mayMatch)
}

func (g *guardedReads) mayMatch(f tuple.Filter) bool {
	if g.all {
		return true
	}
	filter := claimOf(f, deletes)
	s := stencilOf(&filter)
	if g.views[s] == nil {
		if len(g.views)*len(g.keys) >= maxViews {
			return true
		}
		if g.views == nil {
			g.views = map[stencil][]uint64{}
		}
		views := make([]uint64, len(g.keys))
		for i := range g.keys {
			views[i] = s.view(&g.keys[i])
		}
		slices.Sort(views)
		g.views[s] = views
	}
	return holds(g.views[s], s.view(&filter))
}
