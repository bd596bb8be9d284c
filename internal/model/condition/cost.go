package condition

import (
	"maps"
	"math/bits"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
)

// Work is an upper bound on time, in units of about 100 ns. Unlike CEL's cost, which decides whether
// an evaluation fails, it is known beforehand, and only decides where the evaluation may run.
// CEL's own estimate would not do: it prices a regular expression by the length of its pattern, and
// a comparison of nested values, or a time zone's file, as next to nothing.
type Work = int

// The size of a value is the bytes of its text, and itemSize for each element of its lists and maps.
const (
	itemSize = 16
	// scalarSize is enough for the text of any number or time.
	scalarSize = 32

	// A function's time is at most linear in the size of its arguments, unless estimator.call says otherwise.
	sizePerWork        = 16
	storedBytesPerWork = 8
	evalWork           = 4
	zoneWork           = 300
	// loopFactor allows for CEL's metering of every operation in a loop.
	loopFactor = 4
	unbounded  = 1 << 30
)

// workTable holds at index i the work of an evaluation whose arguments' sizes sum to under 1<<i.
type workTable [21]Work

func newWorkTable(tree *ast.AST, parameters []Parameter) (table workTable) {
	for i := range table {
		e := estimator{tree: tree, inputSize: 1 << i}
		table[i] = evalWork + len(parameters) + e.inputSize/sizePerWork + e.of(tree.Expr(), nil).work
	}
	return table
}

func (t *workTable) of(size int) Work {
	if i := bits.Len(uint(size)); i < len(t) {
		return t[i]
	}
	return max(t[len(t)-1], unbounded)
}

// SizeOf measures a decoded JSON value: the bytes of its text, and itemBytes for each element of its lists and maps.
func SizeOf(value any, itemBytes int) (size int) {
	switch value := value.(type) {
	case string:
		size = len(value)
	case []any:
		for _, item := range value {
			size += itemBytes + SizeOf(item, itemBytes)
		}
	case map[string]any:
		for key, item := range value {
			size += itemBytes + len(key) + SizeOf(item, itemBytes)
		}
	}
	return size
}

// bound is the most that an expression can take, and the size of the largest value that it can have.
type bound struct {
	work Work
	size int
}

// estimator bounds expressions, given that no parameter is larger than inputSize.
type estimator struct {
	tree      *ast.AST
	inputSize int
}

// scope holds the sizes of the variables that comprehensions have bound.
type scope map[string]int

func (s scope) with(name string, size int) scope {
	inner := scope{}
	maps.Copy(inner, s)
	inner[name] = min(size, unbounded)
	return inner
}

func (e *estimator) of(expr ast.Expr, s scope) bound {
	b := bound{work: 1}
	switch expr.Kind() {
	case ast.LiteralKind:
		switch literal := expr.AsLiteral().(type) {
		case types.String:
			b.size = len(literal)
		case types.Bytes:
			b.size = len(literal)
		}
	case ast.IdentKind:
		var local bool
		if b.size, local = s[expr.AsIdent()]; !local {
			b.size = e.inputSize
		}
	case ast.SelectKind:
		b = e.sum(s, 0, expr.AsSelect().Operand())
	case ast.ListKind:
		b = e.sum(s, itemSize, expr.AsList().Elements()...)
	case ast.MapKind:
		var parts []ast.Expr
		for _, entry := range expr.AsMap().Entries() {
			parts = append(parts, entry.AsMapEntry().Key(), entry.AsMapEntry().Value())
		}
		b = e.sum(s, itemSize, parts...)
		b.work += b.size / sizePerWork
	case ast.CallKind:
		b = e.call(expr.AsCall(), s)
	case ast.ComprehensionKind:
		b = e.loop(expr.AsComprehension(), s)
	default:
		b = bound{unbounded, unbounded}
	}
	if isScalar(e.tree.GetType(expr.ID())) {
		b.size = 0
	}
	return bound{min(b.work, unbounded), min(b.size, unbounded)}
}

func isScalar(t *types.Type) bool {
	switch t.Kind() {
	case types.BoolKind, types.IntKind, types.UintKind, types.DoubleKind, types.DurationKind, types.TimestampKind:
		return true
	default:
		return t.IsExactType(addressType)
	}
}

// sum bounds one operation on some parts, each of which adds extraSize to its own.
func (e *estimator) sum(s scope, extraSize int, parts ...ast.Expr) bound {
	total := bound{work: 1}
	for _, part := range parts {
		b := e.of(part, s)
		total.work, total.size = total.work+b.work, total.size+b.size+extraSize
	}
	return total
}

func (e *estimator) call(call ast.CallExpr, s scope) bound {
	args := call.Args()
	if call.IsMemberFunction() {
		args = append([]ast.Expr{call.Target()}, args...)
	}
	b := e.sum(s, 0, args...)
	b.work += b.size / sizePerWork
	switch call.FunctionName() {
	case overloads.Matches:
		b.work = unbounded // Ten bytes of pattern can take seconds, and to find that out can too.
	case overloads.TypeConvertString:
		b.size += scalarSize
	}
	if takesZone(call.FunctionName()) {
		b.work += zoneWork * len(call.Args())
	}
	return b
}

// loop relies on the macros that make comprehensions: a step at most appends to the accumulator, and never reads it through.
func (e *estimator) loop(loop ast.ComprehensionExpr, s scope) bound {
	over, first := e.of(loop.IterRange(), s), e.of(loop.AccuInit(), s)
	items, inner := over.size/itemSize, s.with(loop.AccuVar(), first.size).with(loop.IterVar(), over.size)
	step := e.sum(inner, 0, loop.LoopCondition(), loop.LoopStep())
	result := e.of(loop.Result(), s.with(loop.AccuVar(), first.size+items*step.size))
	return bound{over.work + first.work + items*step.work*loopFactor + result.work, result.size}
}
