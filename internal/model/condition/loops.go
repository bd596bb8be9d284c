package condition

import (
	"cmp"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/parser"
)

// No expression can name these functions.
const (
	// inOrder gives a map's keys in order, and any other value as it is.
	inOrder = "@in_order"
	// gathered gives its argument, which is a loop's result. It is a call only so that addCheckpoints finds it.
	gathered = "@gathered"
)

func eachLoop(tree *ast.AST, visit func(ast.Expr, ast.ComprehensionExpr)) {
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(func(expr ast.Expr) {
		if expr.Kind() == ast.ComprehensionKind {
			visit(expr, expr.AsComprehension())
		}
	}))
}

// isBinding reports whether a loop only gives a value a name, in its accumulator, as those of optMap do.
func isBinding(loop ast.ComprehensionExpr) bool {
	return loop.AccuVar() != parser.HiddenAccumulatorName
}

// rewriteLoops has loops visit a map's keys in order, and not in Go's random one. It may also mark their results.
//
// A binding becomes a loop over one item. CEL changes an accumulator in place if it begins as an empty list, so
// `optional.of([]).optMap(a, a + [a])` would make a list that holds itself, and comparing that overflows the stack.
func rewriteLoops(tree *ast.AST, markResults bool) {
	build, lastID := ast.NewExprFactory(), ast.MaxID(tree)
	id := func() int64 {
		lastID++
		return lastID
	}
	eachLoop(tree, func(expr ast.Expr, loop ast.ComprehensionExpr) {
		if isBinding(loop) {
			const bound = "@bound"
			expr.SetKindCase(build.NewComprehension(expr.ID(), build.NewList(id(), []ast.Expr{loop.AccuInit()}, nil), loop.AccuVar(),
				bound, build.NewLiteral(id(), types.False), build.NewLiteral(id(), types.True), loop.Result(), build.NewIdent(id(), bound)))
			return
		}
		result := loop.Result()
		if markResults {
			result = build.NewCall(id(), gathered, result)
		}
		expr.SetKindCase(build.NewComprehension(expr.ID(), build.NewCall(id(), inOrder, loop.IterRange()), loop.IterVar(),
			loop.AccuVar(), loop.AccuInit(), loop.LoopCondition(), loop.LoopStep(), result))
	})
}

func keysInOrder(over ref.Val) ref.Val {
	mapper, isMap := over.(traits.Mapper)
	if !isMap {
		return over
	}
	var keys []ref.Val
	for each := mapper.Iterator(); each.HasNext() == types.True; {
		switch key := each.Next(); key.(type) {
		case types.Bool, types.Int, types.Uint, types.Double, types.String:
			keys = append(keys, key)
		default:
			return types.NewErr("a loop needs a map whose keys are strings, numbers or booleans")
		}
	}
	slices.SortFunc(keys, compareKeys)
	return types.NewRefValList(types.DefaultTypeAdapter, keys)
}

func compareKeys(a, b ref.Val) int {
	if byType := strings.Compare(a.Type().TypeName(), b.Type().TypeName()); byType != 0 {
		return byType
	}
	if number, ok := a.(types.Double); ok { // CEL gives NaN no place.
		return cmp.Compare(number, b.(types.Double))
	}
	return int(a.(traits.Comparer).Compare(b).(types.Int))
}

// loopsOverComputedValues reports whether any loop's variable may hold more than a part of a parameter.
func loopsOverComputedValues(tree *ast.AST) (computed bool) {
	eachLoop(tree, func(_ ast.Expr, loop ast.ComprehensionExpr) {
		over := loop.IterRange()
		for over.Kind() == ast.SelectKind {
			over = over.AsSelect().Operand()
		}
		computed = computed || over.Kind() != ast.IdentKind
	})
	return computed
}
