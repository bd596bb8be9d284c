package condition

import (
	"fmt"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
)

const (
	// maxComplexity bounds the work of CEL's type checker to a second or two.
	maxComplexity = 5_000_000
	// hugeType is past that limit by itself.
	hugeType = 1 << 12
)

var errComplex = fmt.Errorf("the expression's complexity is over the limit of %d: it has too many operations, or builds "+
	"lists and maps that are nested too deeply; use `in` with a list in place of many comparisons, or split the caveat", maxComplexity)

// isCheckable reports whether the type checker would end soon. For each node it copies what it has learnt from all the
// operations so far, and prints each part of the node's type. A type can double with each step of `.map(a, {a: a})`.
func isCheckable(tree *ast.AST, parameters []Parameter) bool {
	s := survey{variables: map[string]shape{}}
	for _, p := range parameters {
		size := 0
		for t := &p.Type; t != nil; t = t.Elem {
			size++
		}
		s.variables[p.Name] = shape{size: size}
	}
	s.of(tree.Expr())
	size := max(s.largestSettled, s.inferredSize())
	return (s.operations+size*size)*s.nodes <= maxComplexity
}

// shape bounds a type as it is written. An open one has a part that is yet to be inferred, as that of [] has.
type shape struct {
	size int
	open bool
	// computed is set unless the expression is made of constants alone, with scalars for keys.
	computed bool
}

func (a shape) join(b shape) shape {
	return shape{max(a.size, b.size), a.open || b.open, a.computed || b.computed}
}

// survey measures an expression that has been parsed.
type survey struct {
	variables         map[string]shape
	nodes, operations int
	// openScopes counts the enclosing loops that have a variable of an open type.
	openScopes int
	// largestSettled bounds the types in the parts that the rest of the expression can neither change nor see into.
	largestSettled int
	inference
}

// inference is what is known of types that may yet be inferred from one another.
type inference struct {
	largest int
	// Inference outgrows the written shapes only if a variable or a key has an open type. Each opening can then be
	// filled with another's type, and each fork, which is a map whose keys may be of any type, can double the whole.
	sharesOpenType  bool
	openings, forks int
}

func (i inference) inferredSize() int {
	if !i.sharesOpenType {
		return i.largest
	}
	return min(i.largest*(1+i.openings), hugeType) << min(i.forks, 12)
}

func (i inference) plus(j inference) inference {
	return inference{max(i.largest, j.largest), i.sharesOpenType || j.sharesOpenType, i.openings + j.openings, i.forks + j.forks}
}

// of measures a part. One that gives a scalar, where no variable is open, shares no open type with the rest.
func (s *survey) of(expr ast.Expr) shape {
	outer := s.inference
	s.inference = inference{}
	found := s.ofKind(expr)
	if found.size == 1 && !found.open && s.openScopes == 0 {
		s.largestSettled = max(s.largestSettled, s.inferredSize())
		s.inference = inference{largest: 1}
	}
	s.inference = s.plus(outer)
	return found
}

func (s *survey) ofKind(expr ast.Expr) shape {
	found := shape{size: 1}
	switch expr.Kind() {
	case ast.IdentKind:
		found = found.join(s.variables[expr.AsIdent()])
	case ast.SelectKind:
		found = s.of(expr.AsSelect().Operand())
	case ast.ListKind:
		found = s.ofItems(expr.AsList().Elements())
		found.size++
		if expr.AsList().Size() == 0 {
			found = s.opening()
		}
	case ast.MapKind:
		found = s.ofMap(expr.AsMap())
	case ast.StructKind:
		for _, field := range expr.AsStruct().Fields() {
			s.of(field.AsStructField().Value())
		}
		found.size = 2 // Some of protobuf's messages are lists and maps.
	case ast.CallKind:
		found = s.ofCall(expr.AsCall())
	case ast.ComprehensionKind:
		found = s.ofLoop(expr.AsComprehension())
	default:
	}
	if kind := expr.Kind(); kind != ast.LiteralKind && kind != ast.ListKind && kind != ast.MapKind {
		found.computed = true
	}
	found.size = min(found.size, hugeType)
	s.nodes, s.largest = s.nodes+1, max(s.largest, found.size)
	return found
}

func (s *survey) joined(parts []ast.Expr) shape {
	all := shape{size: 1}
	for _, part := range parts {
		all = all.join(s.of(part))
	}
	return all
}

// ofItems measures a list's items or a map's values, which get one type. A constant's type is open only at its
// innermost end, so all the constants leave one opening, unless a computed item is open and can carry others away.
func (s *survey) ofItems(items []ast.Expr) shape {
	all, carried := shape{size: 1}, false
	var openings, forks int
	for _, item := range items {
		before := s.inference
		found := s.of(item)
		all, carried = all.join(found), carried || (found.computed && found.open)
		if !found.computed {
			openings += s.openings - before.openings
			forks += s.forks - before.forks
		}
	}
	if !carried {
		s.openings -= max(openings-1, 0)
		s.forks -= max(forks-1, 0)
	}
	return all
}

func (s *survey) opening() shape {
	s.openings++
	s.operations++
	return shape{size: 2, open: true}
}

func (s *survey) ofMap(literal ast.MapExpr) shape {
	if literal.Size() == 0 {
		s.forks++
		return s.opening()
	}
	var keys shape
	var items []ast.Expr
	forks := false
	for _, entry := range literal.Entries() {
		key := entry.AsMapEntry().Key()
		keys, items = keys.join(s.of(key)), append(items, entry.AsMapEntry().Value())
		forks = forks || key.Kind() != ast.LiteralKind
	}
	if forks {
		s.forks++
	}
	s.sharesOpenType = s.sharesOpenType || keys.open
	values := s.ofItems(items)
	return shape{keys.size + values.size, keys.open || values.open, forks || values.computed}
}

func (s *survey) ofCall(call ast.CallExpr) shape {
	var target shape
	if call.IsMemberFunction() {
		target = s.of(call.Target())
	}
	found := target.join(s.joined(call.Args()))
	switch call.FunctionName() {
	case operators.LogicalAnd, operators.LogicalOr, operators.LogicalNot, operators.NotStrictlyFalse:
		return shape{size: 1}
	case operators.Equals, operators.NotEquals, operators.In:
		found = shape{size: 1}
	case "none":
		return s.opening()
	case "of", "ofNonZeroValue", "type":
		found.size++
	}
	s.operations++
	return found
}

func (s *survey) ofLoop(loop ast.ComprehensionExpr) shape {
	item, first := s.of(loop.IterRange()), shape{size: 1}
	item.size--
	if isBinding(loop) {
		first = s.of(loop.AccuInit())
	}
	if first.open || (item.open && !isBinding(loop)) {
		s.sharesOpenType = true
		s.openScopes++
		defer func() { s.openScopes-- }()
	}
	outerItem, outerFirst := s.variables[loop.IterVar()], s.variables[loop.AccuVar()]
	s.variables[loop.IterVar()], s.variables[loop.AccuVar()] = item, first
	s.of(loop.LoopCondition())
	s.variables[loop.AccuVar()] = s.of(loop.LoopStep())
	s.variables[loop.IterVar()] = outerItem
	result := s.of(loop.Result())
	s.variables[loop.AccuVar()] = outerFirst
	return result
}
