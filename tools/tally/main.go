// Command tally counts, for each folder given, its lines of Go outside tests and its tuned constants.
//
// A tuned constant is a named number that somebody chose: its expression holds a numeric literal or a unit of
// time, and it is not part of an enumeration. Sizes that a format dictates are counted too, as no rule tells them apart.
package main

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"path/filepath"
	"strings"
)

func main() {
	verbose := flag.Bool("v", false, "name the constants")
	flag.Parse()
	var allLines, allConstants int
	for _, folder := range flag.Args() {
		lines, constants, err := tally(folder)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%6d %4d %s\n", lines, len(constants), folder)
		if *verbose {
			fmt.Println(constants)
		}
		allLines, allConstants = allLines+lines, allConstants+len(constants)
	}
	fmt.Printf("%6d %4d in all\n", allLines, allConstants)
}

func tally(folder string) (lines int, constants []string, _ error) {
	paths, err := filepath.Glob(filepath.Join(folder, "*.go"))
	if err != nil {
		return 0, nil, err
	}
	files := token.NewFileSet()
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(files, path, nil, 0)
		if err != nil {
			return 0, nil, err
		}
		lines += files.File(file.Pos()).LineCount()
		for node := range ast.Preorder(file) {
			if group, ok := node.(*ast.GenDecl); ok && group.Tok == token.CONST {
				constants = append(constants, tuned(group)...)
			}
		}
	}
	return lines, constants, nil
}

func tuned(group *ast.GenDecl) (names []string) {
	for _, spec := range group.Specs {
		spec := spec.(*ast.ValueSpec)
		for i, value := range spec.Values {
			chosen, enumerated := false, false
			for node := range ast.Preorder(value) {
				switch node := node.(type) {
				case *ast.BasicLit:
					chosen = chosen || node.Kind == token.INT || node.Kind == token.FLOAT
				case *ast.Ident:
					chosen, enumerated = chosen || node.Name == "time", enumerated || node.Name == "iota"
				}
			}
			if chosen && !enumerated {
				names = append(names, spec.Names[i].Name)
			}
		}
	}
	return names
}
