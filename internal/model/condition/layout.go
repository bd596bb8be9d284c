package condition

import (
	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/parser"
)

// layOut returns an expression in CEL's standard layout, with the parentheses that CEL leaves out: those
// round a unary operator before a field, an index or a method. Without them (-a).b would read as -(a.b).
func layOut(tree *cel.Ast) (string, error) {
	copied, factory := ast.Copy(tree.NativeRep()), ast.NewExprFactory()
	enclose := ast.NewExprVisitor(func(e ast.Expr) {
		if operand := receiverOf(e); operand != nil && isUnary(operand) {
			inner := factory.NewCall(0, operand.AsCall().FunctionName(), operand.AsCall().Args()...)
			operand.SetKindCase(factory.NewCall(0, "", inner)) // A function with no name prints as parentheses.
		}
	})
	ast.PostOrderVisit(copied.Expr(), enclose)
	for _, call := range copied.SourceInfo().MacroCalls() {
		ast.PostOrderVisit(call, enclose)
	}
	return parser.Unparse(copied.Expr(), copied.SourceInfo())
}

// receiverOf returns what stands before an expression's field, index or method, or nil.
func receiverOf(e ast.Expr) ast.Expr {
	if e.Kind() == ast.SelectKind {
		return e.AsSelect().Operand()
	}
	if e.Kind() != ast.CallKind {
		return nil
	}
	switch call := e.AsCall(); {
	case call.IsMemberFunction():
		return call.Target()
	case call.FunctionName() == operators.Index, call.FunctionName() == operators.OptIndex, call.FunctionName() == operators.OptSelect:
		return call.Args()[0]
	}
	return nil
}

func isUnary(e ast.Expr) bool {
	return e.Kind() == ast.CallKind && (e.AsCall().FunctionName() == operators.Negate || e.AsCall().FunctionName() == operators.LogicalNot)
}
