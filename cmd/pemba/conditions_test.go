package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestNoConditionMixesAndWithOrWithoutBrackets(t *testing.T) {
	const eachFile = `{{range .GoFiles}}{{printf "%s/%s\n" $.Dir .}}{{end}}`
	files := token.NewFileSet()
	for path := range strings.Lines(string(must.Get(exec.Command("go", "list", "-f", eachFile, module+"...").Output()))) {
		file := must.Get(parser.ParseFile(files, strings.TrimSpace(path), nil, parser.ParseComments|parser.SkipObjectResolution))
		if ast.IsGenerated(file) {
			continue
		}
		for node := range ast.Preorder(file) {
			if or, ok := node.(*ast.BinaryExpr); ok && or.Op == token.LOR && (isAnd(or.X) || isAnd(or.Y)) {
				t.Errorf("%s: name the parts of this condition, or put brackets round its &&", files.Position(or.Pos()))
			}
		}
	}
}

func isAnd(e ast.Expr) bool {
	binary, ok := e.(*ast.BinaryExpr)
	return ok && binary.Op == token.LAND
}
