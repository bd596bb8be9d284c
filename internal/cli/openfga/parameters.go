package openfga

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cel.dev/cel-go/common"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/parser"
	openfgav1 "github.com/openfga/api/proto/openfga/v1"
)

// parameters maps each parameter whose name is a keyword here to another name. That is the same in all conditions,
// since they share a request's context.
type parameters map[string]string

func renameParameters(conditions map[string]*openfgav1.Condition) parameters {
	renamed, taken := parameters{}, ""
	for _, c := range conditions {
		taken += fmt.Sprintln(c.GetExpression(), sortedKeys(c.GetParameters()))
		for name := range c.GetParameters() {
			if slices.Contains(keywords, name) && name != "expiration" { // A translation has no `use expiration`.
				renamed[name] = ""
			}
		}
	}
	for name := range renamed {
		renamed[name] = name + "_value"
		for i := 2; strings.Contains(taken, renamed[name]); i++ {
			renamed[name] = fmt.Sprint(name, "_value", i)
		}
	}
	return renamed
}

func (ps parameters) of(name string) string { return cmp.Or(ps[name], name) }

// inContext returns a context under the new names. A key that already has such a name meant nothing, and is left out.
func (ps parameters) inContext(context map[string]any) map[string]any {
	renamed := maps.Clone(context)
	for from, to := range ps {
		delete(renamed, from)
		delete(renamed, to)
		if value, given := context[from]; given {
			renamed[to] = value
		}
	}
	return renamed
}

// inExpression renames variables, and leaves alone the fields and texts that are spelt like them.
func (ps parameters) inExpression(expression string) string {
	if len(ps) == 0 {
		return expression
	}
	p, _ := parser.NewParser(parser.EnableOptionalSyntax(true)) // That option cannot fail.
	tree, faults := p.Parse(common.NewTextSource(expression))
	if len(faults.GetErrors()) > 0 {
		return expression // The schema's compiler names them.
	}
	starts := map[int]string{}
	for _, e := range ast.MatchDescendants(ast.NavigateAST(tree), ast.KindMatcher(ast.IdentKind)) {
		if at, found := tree.SourceInfo().GetOffsetRange(e.ID()); found && ps[e.AsIdent()] != "" {
			starts[int(at.Start)] = e.AsIdent()
		}
	}
	text := []rune(expression)
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(starts))) {
		text = slices.Replace(text, start, start+len(starts[start]), []rune(ps[starts[start]])...)
	}
	return string(text)
}
