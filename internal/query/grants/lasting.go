package grants

import (
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// lastingPasses bounds the work of lasts. One pass is enough for a tree, and each gives a sound answer.
const lastingPasses = 4

// part is one leaf of a claim's permission or, without a leaf, all of its relation.
type part struct {
	claim
	leaf *schema.Expr
}

// support is a relationship, a true claim, or one that leads to the other.
type support struct {
	// ends is when the relationship expires, if it has to stay.
	ends tuple.Time
	// next is zero if nothing more is needed.
	next claim
	// suffices is set if it makes its part hold by itself.
	suffices bool
}

// lasting says until when each of a proof's claims is known to hold, while its grounds are left alone.
//
// All hold until the first of the proof's relationships expires. But a permission that has a grant for good does not end
// with its holder's other grants, and would never be committed if one of those expired in every trip to the log.
// Each step goes only by what is already known, so no cycle can hold itself up.
type lasting struct {
	*proof
	floor tuple.Time
	known map[claim]tuple.Time
}

// lasts returns a time before which the proof's first claim holds, or zero for ever.
func (p *proof) lasts() tuple.Time {
	if p.firstExpiry == 0 {
		return 0
	}
	l := lasting{p, p.firstExpiry, map[claim]tuple.Time{}}
	for range lastingPasses {
		for _, c := range slices.Backward(p.order) {
			p.pace()
			l.known[c] = max(l.claimEnds(c), l.renew(c))
		}
	}
	if ends := l.claimEnds(p.order[0]); ends < change.Forever {
		return ends
	}
	return 0
}

func (l lasting) claimEnds(c claim) tuple.Time {
	if c == (claim{}) || c.set == l.request.Subject {
		return change.Forever
	}
	return max(l.known[c], l.floor)
}

func (l lasting) renew(c claim) tuple.Time {
	e := l.definitionOf(c.set).Expr
	if c.in {
		return l.staysTrue(c, e)
	}
	return l.unchanged(c, e)
}

// staysTrue is for a piece of a claim's expression that is known to be true.
func (l lasting) staysTrue(c claim, e *schema.Expr) tuple.Time {
	switch {
	case e != nil && e.Op == schema.OpExclude:
		return min(l.staysTrue(c, e.Args[0]), l.unchanged(c, e.Args[1]))
	case e != nil && e.Op == schema.OpIntersect:
		ends := change.Forever
		for _, arg := range e.Args {
			ends = min(ends, l.staysTrue(c, arg))
		}
		return ends
	}
	return max(l.unchanged(c, e), l.isGiven(c, e))
}

// unchanged returns until when a piece has all of its supports.
func (l lasting) unchanged(c claim, e *schema.Expr) tuple.Time {
	ends := change.Forever
	visit := func(leaf *schema.Expr, _ role) {
		for _, s := range l.supports[part{c, leaf}] {
			ends = min(ends, s.ends, l.claimEnds(s.next))
		}
	}
	if e == nil {
		visit(nil, role{})
	} else {
		eachLeaf(e, role{}, visit)
	}
	return ends
}

// isGiven returns until when some one support makes a piece true, or zero.
func (l lasting) isGiven(c claim, e *schema.Expr) (ends tuple.Time) {
	if e != nil && e.Op == schema.OpUnion {
		for _, arg := range e.Args {
			ends = max(ends, l.isGiven(c, arg))
		}
	}
	for _, s := range l.supports[part{c, e}] {
		if s.suffices {
			ends = max(ends, min(s.ends, l.claimEnds(s.next)))
		}
	}
	return ends
}
