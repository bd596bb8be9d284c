package preview

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/schema"
)

// A call may assume nearly any relationship, so the stored ones cannot show that no answer would change. Only the two
// schemas can: a member is the same whatever is assumed if it, and all that it depends on, is defined alike.

// maxExpansions bounds how often new permissions are written out in one definition. They may refer to each other.
const maxExpansions = 1000

// unalike returns the members of both schemas that are not defined alike.
func unalike(old, next *schema.Schema) map[schema.Member]bool {
	found := map[schema.Member]bool{}
	for _, m := range membersOf(next) {
		switch before, after := old.Member(m), next.Member(m); {
		case before == nil:
		case (before.Expr == nil) != (after.Expr == nil):
			found[m] = true
		case before.Expr == nil:
			found[m] = changesCaveat(old, next, before)
		default:
			d := definitions{old: old, typeName: m.Type}
			found[m] = d.termOf(old, before.Expr, 0).text != d.termOf(next, after.Expr, 0).text || d.expanded > maxExpansions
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
	return len(a.Parameters) == len(b.Parameters) && a.Compiled.SameExpression(b.Compiled)
}

// term is an expression in a normal form: with negations moved to its leaves, nested unions and intersections joined,
// and their operands in order, once each.
//
// No other law of logic is safe. An operand may be unknown, or lie on a cycle, so negations do not cancel, and `a - a` is
// not `nil`. Nor is `a + (a & b)` just `a`, since it fails where a is conditional and b fails.
type term struct {
	// op is OpUnion or OpIntersect, which with no parts are false and true, or else that of a leaf.
	op    schema.Op
	parts []term
	// text is equal only for equal terms.
	text string
}

func join(op schema.Op, terms ...term) term {
	t := term{op: op}
	for _, part := range terms {
		switch isCompound := part.op == schema.OpUnion || part.op == schema.OpIntersect; {
		case part.op == op:
			t.parts = append(t.parts, part.parts...)
		case isCompound && len(part.parts) == 0:
			return part
		default:
			t.parts = append(t.parts, part)
		}
	}
	slices.SortFunc(t.parts, func(a, b term) int { return strings.Compare(a.text, b.text) })
	if t.parts = slices.CompactFunc(t.parts, func(a, b term) bool { return a.text == b.text }); len(t.parts) == 1 {
		return t.parts[0]
	}
	hash := sha256.New()
	for _, part := range t.parts {
		fmt.Fprintf(hash, "%q", part.text)
	}
	t.text = fmt.Sprintf("%d(%x)", op, hash.Sum(nil))
	return t
}

// definitions turns the expressions of one type into terms.
type definitions struct {
	old      *schema.Schema
	typeName string
	// expanded counts the times that a new permission was written out.
	expanded int
}

func (d *definitions) termOf(s *schema.Schema, e *schema.Expr, negations int) term {
	either, both := schema.OpUnion, schema.OpIntersect
	if negations%2 == 1 {
		either, both = both, either
	}
	left := d.old.Member(schema.Member{Type: d.typeName, Name: e.Name})
	leaf := term{op: e.Op, text: fmt.Sprintf("%d %s %s %d", e.Op, e.Name, e.Target, negations)}
	switch {
	case e.Op == schema.OpExclude:
		return join(both, d.termOf(s, e.Args[0], negations), d.termOf(s, e.Args[1], negations+1))
	case len(e.Args) > 0:
		var parts []term
		for _, arg := range e.Args {
			parts = append(parts, d.termOf(s, arg, negations))
		}
		if e.Op == schema.OpUnion {
			return join(either, parts...)
		}
		return join(both, parts...)
	case e.Op == schema.OpSelf:
	case e.Op == schema.OpNil:
		return join(either)
	case left == nil: // No call that is answered today can have stored or assumed a new relation, or have a new name as its subject.
		added := s.Member(schema.Member{Type: d.typeName, Name: e.Name})
		if added.Expr == nil {
			return join(either)
		}
		if d.expanded++; d.expanded > maxExpansions {
			return join(either)
		}
		return d.termOf(s, added.Expr, negations)
	case e.Op != schema.OpRef:
		for _, a := range left.Allowed {
			if s.Member(schema.Member{Type: a.Type, Name: e.Target}) != nil {
				leaf.text += " " + a.Type
			}
		}
	}
	return leaf
}
