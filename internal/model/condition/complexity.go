package condition

import (
	"fmt"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
)

const (
	// maxComplexity bounds the work of CEL's type checker, which cannot be stopped, to a second or two.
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
	size := s.largest
	if s.sharesOpenType {
		size = min(size*(1+s.openings), hugeType) << min(s.forks, 12)
	}
	return (s.operations+size*size)*s.nodes <= maxComplexity
}

// shape bounds a type as it is written. An open one has a part that is yet to be inferred, as that of [] has.
type shape struct {
	size int
	open bool
}

func (a shape) join(b shape) shape { return shape{max(a.size, b.size), a.open || b.open} }

// survey measures an expression that has been parsed.
type survey struct {
	variables                  map[string]shape
	nodes, operations, largest int
	// Inference outgrows the written shapes only if a variable or a key has an open type. Each opening can then be
	// filled with another's type, and each fork, which is a map whose keys may be of any type, can double the whole.
	sharesOpenType  bool
	openings, forks int
}

func (s *survey) of(expr ast.Expr) shape {
	found := shape{size: 1}
	switch expr.Kind() {
	case ast.IdentKind:
		found = found.join(s.variables[expr.AsIdent()])
	case ast.SelectKind:
		found = s.of(expr.AsSelect().Operand())
	case ast.ListKind:
		found = s.joined(expr.AsList().Elements())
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
	var keys, values shape
	forks := false
	for _, entry := range literal.Entries() {
		key := entry.AsMapEntry().Key()
		keys, values = keys.join(s.of(key)), values.join(s.of(entry.AsMapEntry().Value()))
		forks = forks || key.Kind() != ast.LiteralKind
	}
	if forks {
		s.forks++
	}
	s.sharesOpenType = s.sharesOpenType || keys.open
	return shape{keys.size + values.size, keys.open || values.open}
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
	case "orValue", "or":
		found.open = target.open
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
	s.sharesOpenType = s.sharesOpenType || first.open || item.open && !isBinding(loop)
	outerItem, outerFirst := s.variables[loop.IterVar()], s.variables[loop.AccuVar()]
	s.variables[loop.IterVar()], s.variables[loop.AccuVar()] = item, first
	s.of(loop.LoopCondition())
	s.variables[loop.AccuVar()] = s.of(loop.LoopStep())
	s.variables[loop.IterVar()] = outerItem
	result := s.of(loop.Result())
	s.variables[loop.AccuVar()] = outerFirst
	return result
}
