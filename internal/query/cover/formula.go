package cover

import (
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/query/lookup"
)

// formula is a permission as a function of its leaves.
type formula struct {
	root   term
	leaves []leaf
}

// term is a union, an intersection, an exclusion, nil, or else the leaf with an index.
type term struct {
	op   schema.Op
	args []term
	leaf int
}

// leaf is one use of an operand in a formula.
type leaf struct {
	operand
	role
}

type role struct {
	// covering: the permission holds only where one of the covering leaves does.
	covering bool
	// hinders: the leaf is under an odd number of exclusions, as a ban is.
	hinders bool
}

// evaluate returns the term's truth, given that of each leaf.
func (t *term) evaluate(leaves []lookup.Truth) lookup.Truth {
	switch {
	case t.op == schema.OpNil:
		return lookup.False
	case t.args == nil:
		return leaves[t.leaf]
	}
	truth := t.args[0].evaluate(leaves)
	for i := 1; i < len(t.args); i++ {
		truth = truth.Combine(t.op, t.args[i].evaluate(leaves))
	}
	return truth
}

// maxInlinedTerms bounds the terms that are looked at for one formula, since permissions that each name the next
// twice would double them each time. Past it, a permission stays a leaf.
const maxInlinedTerms = 1024

// compiler makes one formula.
type compiler struct {
	*lookup.Publicity
	typeName string
	// through holds the relations that the application has. A permission that uses one is replaced by its body.
	through []string
	leaves  []leaf
	terms   int
	// within holds the permissions whose bodies are being compiled, which may name each other.
	within []string
}

func compile(p *lookup.Publicity, typeName string, e *schema.Expr, through []string) *formula {
	c := compiler{Publicity: p, typeName: typeName, through: through}
	root := c.compile(e, role{covering: true})
	return &formula{root, c.leaves}
}

func (c *compiler) compile(e *schema.Expr, r role) term {
	c.terms++
	t := term{op: e.Op}
	switch e.Op {
	case schema.OpNil:
	case schema.OpUnion:
		for _, arg := range e.Args {
			t.args = append(t.args, c.compile(arg, r))
		}
	case schema.OpIntersect:
		chosen := c.narrowest(e)
		for i, arg := range e.Args {
			t.args = append(t.args, c.compile(arg, role{covering: r.covering && i == chosen, hinders: r.hinders}))
		}
	case schema.OpExclude:
		t.args = []term{c.compile(e.Args[0], r), c.compile(e.Args[1], role{hinders: !r.hinders})}
	default:
		if body, ok := c.inline(e, r); ok {
			return body
		}
		t.leaf = len(c.leaves)
		c.leaves = append(c.leaves, leaf{operandOf(c.typeName, e), r})
	}
	return t
}

// inline returns the body of the permission that an expression names, if that uses a relation of the application's.
func (c *compiler) inline(e *schema.Expr, r role) (_ term, ok bool) {
	if len(c.through) == 0 || e.Op != schema.OpRef || c.terms > maxInlinedTerms || slices.Contains(c.within, e.Name) {
		return term{}, false
	}
	expr := c.Schema.Definition(c.typeName).Relation(e.Name).Expr
	if expr == nil {
		return term{}, false
	}
	before := len(c.leaves)
	c.within = append(c.within, e.Name)
	body := c.compile(expr, r)
	c.within = c.within[:len(c.within)-1]
	if !slices.ContainsFunc(c.leaves[before:], func(l leaf) bool { return slices.Contains(c.through, l.name) }) {
		c.leaves = c.leaves[:before]
		return term{}, false
	}
	return body, true
}

// narrowest returns the operand that stands for an intersection. As in a lookup, that is the first that is not public.
// But an arrow such as org->member would list all of an organisation's documents, so an operand without one goes first.
func (c *compiler) narrowest(e *schema.Expr) int {
	isPrivate := func(arg *schema.Expr) bool { return !c.IsPublic(c.typeName, arg) }
	if i := slices.IndexFunc(e.Args, func(arg *schema.Expr) bool { return !c.hasOtherArrow(arg) && isPrivate(arg) }); i >= 0 {
		return i
	}
	return max(0, slices.IndexFunc(e.Args, isPrivate))
}

// hasOtherArrow reports whether the application has some relations, and an expression or a permission that it names follows another.
func (c *compiler) hasOtherArrow(e *schema.Expr) (found bool) {
	seen := map[string]bool{}
	for pending := []*schema.Expr{e}; len(c.through) > 0 && len(pending) > 0 && len(seen) < maxInlinedTerms; pending = pending[1:] {
		pending[0].Walk(func(e *schema.Expr) {
			switch {
			case e.Target != "":
				found = found || !slices.Contains(c.through, e.Name)
			case e.Op == schema.OpRef && !seen[e.Name]:
				seen[e.Name] = true
				pending = append(pending, c.Schema.Definition(c.typeName).Relation(e.Name).Expr)
			}
		})
	}
	return found
}
