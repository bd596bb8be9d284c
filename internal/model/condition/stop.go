package condition

import (
	"context"

	"cel.dev/cel-go/common/ast"
)

// stoppable is a part of an expression that unwinds whoever looks at it once a context has ended. CEL's type checker
// takes no context, but it asks for each part's id to note its type. It shares nothing that it could leave half changed.
type stoppable struct {
	ast.Expr
	ctx context.Context
}

// stopped is what a stoppable panics with.
type stopped struct{ cause error }

func (s stoppable) ID() int64 {
	if err := s.ctx.Err(); err != nil {
		panic(stopped{err})
	}
	return s.Expr.ID()
}

// untilDone does some work on a tree, unless the context ends first. The tree is of no use afterwards.
func untilDone(ctx context.Context, tree *ast.AST, work func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case stopped:
			err = cause.cause
		default:
			panic(cause)
		}
	}()
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(func(e ast.Expr) {
		for _, parts := range [][]ast.Expr{e.AsCall().Args(), e.AsList().Elements()} {
			for i := range parts {
				parts[i] = stoppable{parts[i], ctx}
			}
		}
	}))
	return work()
}
