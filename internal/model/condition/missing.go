package condition

import (
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

// index holds the parameters on either side of a `container[key]`. If both sides are unknown, CEL reports only the key.
type index struct {
	container, key []string
}

func indexesOf(tree *ast.AST, parameters []Parameter) (indexes []index) {
	isParameter := map[string]bool{}
	for _, p := range parameters {
		isParameter[p.Name] = true
	}
	within := func(expr ast.Expr) (names []string) {
		ast.PostOrderVisit(expr, ast.NewExprVisitor(func(e ast.Expr) {
			if isParameter[e.AsIdent()] {
				names = append(names, e.AsIdent())
			}
		}))
		slices.Sort(names)
		return slices.Clone(slices.Compact(names))
	}
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(func(e ast.Expr) {
		if call := e.AsCall(); call.FunctionName() == operators.Index || call.FunctionName() == operators.OptIndex {
			if key := within(call.Args()[1]); len(key) > 0 {
				indexes = append(indexes, index{within(call.Args()[0]), key})
			}
		}
	}))
	return indexes
}

// missing names, in order, the parameters that an evaluation could not do without.
func (p *program) missing(unknown *types.Unknown, args *arguments) []string {
	var names []string
	for _, id := range unknown.IDs() {
		names = append(names, args.parameters[id].Name)
	}
	reported := slices.Clone(names)
	for _, i := range p.indexes {
		if !slices.ContainsFunc(i.key, func(name string) bool { return slices.Contains(reported, name) }) {
			continue
		}
		for _, name := range i.container {
			if slices.Contains(args.lacked, name) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}
