package preview

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
)

// A call may assume nearly any relationship, so the stored ones cannot show that no answer would change. Only the two
// schemas can: a member is the same whatever is assumed if it, and all that it depends on, is defined alike.

// maxExpansions bounds how often new permissions are written out in one definition. They may refer to each other.
const maxExpansions = 1000

// unalike returns the members of both schemas that are not defined alike.
func unalike(ctx context.Context, old, next *schema.Schema) map[schema.Member]bool {
	found := map[schema.Member]bool{}
	for _, m := range membersOf(next) {
		switch before, after := old.Member(m), next.Member(m); {
		case before == nil:
		case (before.Expr == nil) != (after.Expr == nil):
			found[m] = true
		case before.Expr == nil:
			found[m] = changesCaveat(old, next, before)
		default:
			d := definitions{formulas: newFormulas(ctx), old: old, typeName: m.Type, variables: map[operand]formula{}}
			found[m] = d.formulaOf(old, before.Expr, 0) != d.formulaOf(next, after.Expr, 0) || d.expanded > maxExpansions || d.Err() != nil
		}
	}
	return found
}

func changesCaveat(old, next *schema.Schema, r *schema.Relation) bool {
	return slices.ContainsFunc(r.Allowed, func(a schema.Allowed) bool {
		was, is := old.Caveat(a.Caveat), next.Caveat(a.Caveat)
		return was != nil && is != nil && !sameCaveat(was, is)
	})
}

// sameCaveat counts parameters, since none can be removed or retyped, and a new one may give a stored value a type.
func sameCaveat(a, b *schema.Caveat) bool {
	return len(a.Parameters) == len(b.Parameters) && a.Compiled.String() == b.Compiled.String()
}

// operand is a leaf of an expression under some number of negations. Those do not cancel, since an operand may be
// unknown or lie on a cycle: `a - a` is not `nil`.
type operand struct {
	op           schema.Op
	name, target string
	// types names those on an arrow's left that have its target.
	types     string
	negations int
}

// definitions turns expressions of one type into formulas without negation, which are equal only if they mean the same.
type definitions struct {
	*formulas
	old       *schema.Schema
	typeName  string
	variables map[operand]formula
	// expanded counts the times that a new permission was written out.
	expanded int
}

func (d *definitions) formulaOf(s *schema.Schema, e *schema.Expr, negations int) formula {
	none, either, both := never, d.Or, d.And
	if negations%2 == 1 {
		none, either, both = always, d.And, d.Or
	}
	left := d.old.Member(schema.Member{Type: d.typeName, Name: e.Name})
	leaf := operand{op: e.Op, name: e.Name, target: e.Target, negations: negations}
	switch {
	case e.Op == schema.OpExclude:
		return both(d.formulaOf(s, e.Args[0], negations), d.formulaOf(s, e.Args[1], negations+1))
	case len(e.Args) > 0:
		combine := map[schema.Op]func(a, b formula) formula{schema.OpUnion: either, schema.OpIntersect: both}[e.Op]
		f := d.formulaOf(s, e.Args[0], negations)
		for _, arg := range e.Args[1:] {
			f = combine(f, d.formulaOf(s, arg, negations))
		}
		return f
	case e.Op == schema.OpSelf:
	case e.Op == schema.OpNil:
		return none
	case left == nil: // No call that is answered today can have stored or assumed a new relation, or have a new name as its subject.
		added := s.Member(schema.Member{Type: d.typeName, Name: e.Name})
		if added.Expr == nil {
			return none
		}
		if d.expanded++; d.expanded > maxExpansions {
			return none
		}
		return d.formulaOf(s, added.Expr, negations)
	case e.Op != schema.OpRef:
		for _, a := range left.Allowed {
			if s.Member(schema.Member{Type: a.Type, Name: e.Target}) != nil {
				leaf.types += a.Type + " "
			}
		}
	}
	if d.variables[leaf] == never {
		d.variables[leaf] = d.variable(len(d.variables))
	}
	return d.variables[leaf]
}
