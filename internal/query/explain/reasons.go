package explain

import (
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// reasons are what settles one set.
type reasons struct {
	phrases []string
	ways    []*way
	// partial is set if more ways than these had a part.
	partial bool
}

func (r *reasons) String() string { return strings.Join(slices.Compact(slices.Clone(r.phrases)), ", ") }

// proving is a search in depth for grants that do not rest on themselves. Every group on a cycle has the subject
// if one of them does, so the verdicts alone would lead round and round.
type proving struct {
	proved map[tuple.Subject]*reasons
	// barred holds the sets that are being proved, and those that could not be without them. The stack has them in order.
	barred map[tuple.Subject]bool
	stack  []tuple.Subject
}

// reasonsOf returns nil if the set's relationships can no longer be read. What fails here failed with no other set
// being proved, so it stays barred.
func (e *explainer) reasonsOf(set tuple.Subject, verdict Verdict) *reasons {
	if e.prove(set, verdict); e.proved[set] != nil {
		return e.proved[set]
	}
	j := justification{explainer: e, set: set}
	j.partial = verdict >= Conditional // Without a proof, the ways shown may only go round a cycle.
	if expr := e.exprOf(set); j.verdict(expr) != verdict || !j.justify(expr, false) {
		return nil
	}
	return &j.reasons
}

// prove reports false if a set holds only by way of those that are barred.
func (e *explainer) prove(set tuple.Subject, verdict Verdict) bool {
	if verdict < Conditional || e.proved[set] != nil || set == e.request.Subject {
		return true
	}
	if e.barred[set] {
		return false
	}
	j, expr, below := justification{explainer: e, set: set, strict: true}, e.exprOf(set), len(e.stack)
	if e.ctx.Err() != nil || j.verdict(expr) != verdict {
		return true // The trace is cut here.
	}
	e.barred[set], e.stack = true, append(e.stack, set)
	if !j.justify(expr, false) {
		return false
	}
	e.proved[set] = &j.reasons
	e.unbar(below) // What failed meanwhile may have lacked only this set.
	return true
}

func (p *proving) unbar(below int) {
	for _, set := range p.stack[below:] {
		delete(p.barred, set)
	}
	p.stack = p.stack[:below]
}

// exprOf returns nil for a relation.
func (e *explainer) exprOf(set tuple.Subject) *schema.Expr {
	return e.Snapshot.Schema.Member(memberOf(set)).Expr
}

// justification collects the reasons of one set.
type justification struct {
	*explainer
	reasons
	set tuple.Subject
	// strict asks that each way that grants be proved.
	strict bool
}

func (j *justification) verdict(x *schema.Expr) Verdict {
	if x == nil || len(x.Args) == 0 {
		return j.operand(j.set, x).verdict
	}
	v := j.verdict(x.Args[0])
	for _, arg := range x.Args[1:] {
		switch {
		case x.Op == schema.OpIntersect:
			v = both(v, j.verdict(arg))
		case x.Op == schema.OpExclude:
			v = both(v, not(j.verdict(arg)))
		case v != Yes:
			v = max(v, j.verdict(arg))
		}
	}
	return v
}

func not(v Verdict) Verdict {
	return [...]Verdict{No: Yes, Undecided: Undecided, Conditional: Conditional, Yes: No}[v]
}

// justify adds what gives an expression its verdict: one part of a union that holds, the parts of an intersection
// that do not, and otherwise all. If it returns false, it has added nothing.
func (j *justification) justify(x *schema.Expr, negated bool) bool {
	verdict, before := j.verdict(x), j.reasons
	if x == nil || len(x.Args) == 0 {
		return j.justifyOperand(x, negated)
	}
	if x.Op == schema.OpUnion && verdict != No {
		return slices.ContainsFunc(x.Args, func(arg *schema.Expr) bool { return j.verdict(arg) == verdict && j.justify(arg, negated) })
	}
	for i, arg := range x.Args {
		v, excludes := j.verdict(arg), x.Op == schema.OpExclude && i > 0
		if excludes {
			v = not(v)
		}
		if (verdict != No || v == No) && !j.justifyPart(arg, negated != excludes, excludes) {
			j.reasons = before
			return false
		}
	}
	return true
}

// justifyPart leaves an excluded part to be proved by itself, since nothing rests on its holding.
func (j *justification) justifyPart(x *schema.Expr, negated, excludes bool) bool {
	defer func(strict bool) { j.strict = strict }(j.strict)
	j.strict = j.strict && !excludes
	return j.justify(x, negated)
}

var phrases = map[bool][Yes + 1]string{
	false: {No: "lacks ", Undecided: "depends on ", Conditional: "depends on ", Yes: "granted by "},
	true:  {No: "not excluded by ", Undecided: "may be excluded by ", Conditional: "may be excluded by ", Yes: "excluded by "},
}

func (j *justification) justifyOperand(leaf *schema.Expr, negated bool) bool {
	o := j.operand(j.set, leaf)
	holds := func(w *way) bool { return !j.strict || !w.leads() || j.prove(w.to, w.beyond.Verdict) }
	ways, partial := o.ways[o.verdict], o.partial[o.verdict]
	switch {
	case o.verdict == No || len(ways) == 0:
	case o.every:
		if slices.ContainsFunc(ways, func(w *way) bool { return !holds(w) }) {
			return false
		}
	default:
		i := slices.IndexFunc(ways, holds)
		if i < 0 && (partial || o.unread) { // All that were kept lead back here.
			ways = j.operandOf(operandKey{set: j.set, leaf: leaf, whole: true}).ways[o.verdict]
			i = slices.IndexFunc(ways, holds)
		}
		if i < 0 {
			return false
		}
		ways, partial = ways[i:i+1], false
	}
	if leaf != nil {
		j.phrases = append(j.phrases, phrases[negated][o.verdict]+leaf.String())
	}
	j.reasons.ways, j.partial = append(j.reasons.ways, ways...), j.partial || partial
	return true
}
