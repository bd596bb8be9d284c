package grants

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/lookup"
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
	// by is the relationship, if one has to stay.
	by *tuple.Tuple
	// next is zero if nothing more is needed.
	next claim
	// suffices is set if it makes its part hold by itself, given its condition.
	suffices bool
}

func (s support) ends() tuple.Time {
	if s.by == nil {
		return change.Forever
	}
	return Terms{Expires: s.by.Expires}.end()
}

// finding is a check's answer for a set that a leaf leads to, by a relationship unless that is nil.
type finding struct {
	by    *tuple.Tuple
	truth lookup.Truth
}

// lasting says until when each of a proof's claims is known to hold, while its grounds are left alone.
//
// All hold until the first of the proof's relationships expires. But a permission that has a grant for good does not end
// with its holder's other grants, and would never be committed if one of those expired in every trip to the log.
// Each step goes only by what is already known, so no cycle can hold itself up.
type lasting struct {
	*proof
	floor      tuple.Time
	known      map[claim]tuple.Time
	truths     map[part]lookup.Truth
	conditions map[*tuple.Tuple]lookup.Truth
	pause      func() error
}

// lasts returns a time before which the proof's first claim holds, or zero for ever.
func (p *proof) lasts(ctx context.Context) tuple.Time {
	if p.firstExpiry == 0 {
		return 0
	}
	l := lasting{p, p.firstExpiry, map[claim]tuple.Time{}, map[part]lookup.Truth{}, map[*tuple.Tuple]lookup.Truth{}, func() error {
		p.pace()
		return ctx.Err()
	}}
	for range lastingPasses {
		for _, c := range slices.Backward(p.order) {
			p.pace()
			l.known[c] = max(l.claimEnds(c), l.stays(c, p.definitionOf(c.set).Expr, c.in))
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

// stays returns until when a piece of a claim's expression keeps the truth that it has, which is true or else false.
func (l lasting) stays(c claim, e *schema.Expr, isTrue bool) tuple.Time {
	if e == nil || len(e.Args) == 0 {
		return max(l.unchanged(c, e), l.isGiven(c, e))
	}
	// A true union needs only one of its operands to stay as it is, and so does a false intersection or exclusion.
	needsOne := isTrue == (e.Op == schema.OpUnion)
	ends := change.Forever
	if needsOne {
		ends = 0
	}
	for i, arg := range e.Args {
		want := lookup.False
		if isTrue != (e.Op == schema.OpExclude && i == 1) {
			want = lookup.True
		}
		if !needsOne {
			ends = min(ends, l.stays(c, arg, want == lookup.True))
		} else if l.truthOf(c, arg) == want {
			ends = max(ends, l.stays(c, arg, want == lookup.True))
		}
	}
	return ends
}

// unchanged returns until when a piece has all of its supports.
func (l lasting) unchanged(c claim, e *schema.Expr) tuple.Time {
	ends := change.Forever
	visit := func(leaf *schema.Expr, _ role) {
		for _, s := range l.supports[part{c, leaf}] {
			ends = min(ends, s.ends(), l.claimEnds(s.next))
		}
	}
	if e == nil {
		visit(nil, role{})
	} else {
		eachLeaf(e, role{}, visit)
	}
	return ends
}

// isGiven returns until when some one support makes a leaf or a relation true, or zero.
func (l lasting) isGiven(c claim, e *schema.Expr) (ends tuple.Time) {
	for _, s := range l.supports[part{c, e}] {
		if s.suffices && l.condition(s.by) == lookup.True {
			ends = max(ends, min(s.ends(), l.claimEnds(s.next)))
		}
	}
	return ends
}

// truthOf returns that of a piece at the proof's snapshot.
func (l lasting) truthOf(c claim, e *schema.Expr) lookup.Truth {
	truth, isKnown := l.truths[part{c, e}]
	if isKnown {
		return truth
	}
	truth = lookup.False
	if e.Op == schema.OpSelf && l.request.Subject == (tuple.Subject{Object: c.set.Object}) {
		truth = lookup.True
	}
	for i, arg := range e.Args {
		if i == 0 {
			truth = l.truthOf(c, arg)
		} else {
			truth = truth.Combine(e.Op, l.truthOf(c, arg))
		}
	}
	for i, f := range l.findings[part{c, e}] {
		if found := min(f.truth, l.condition(f.by)); i > 0 && e.Op == schema.OpArrowAll {
			truth = min(truth, found)
		} else {
			truth = max(truth, found)
		}
	}
	l.truths[part{c, e}] = truth
	return truth
}

// condition returns Unknown for a relationship whose condition fails or lacks context. A nil one has none.
func (l lasting) condition(t *tuple.Tuple) lookup.Truth {
	if t == nil || t.Caveat == "" {
		return lookup.True
	}
	truth, isKnown := l.conditions[t]
	if !isKnown {
		truth = lookup.TruthOfCondition(l.at.Schema, &t.Payload, l.request.Context, l.pause)
		l.conditions[t] = truth
	}
	return truth
}
