package condition

import (
	"fmt"
	"math"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"

	"quillhouse.example/pemba/internal/model/tuple"
)

// reach is the part of a value that an expression can read: all of it, or what it reaches of the fields that it names.
type reach struct {
	whole  bool
	fields map[string]*reach
}

func (r *reach) field(name string) *reach {
	if r.fields == nil {
		r.fields = map[string]*reach{}
	}
	if r.fields[name] == nil {
		r.fields[name] = new(reach)
	}
	return r.fields[name]
}

// reachOf returns what an expression reaches of each parameter. A loop's variable counts as any parameter that it hides.
func reachOf(tree *ast.AST) map[string]*reach {
	var parameters reach
	used := map[ast.Expr]*reach{} // It ends up with each chain such as `a.b["c"]` that is not part of a longer one.
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(func(e ast.Expr) {
		if e.Kind() == ast.IdentKind {
			used[e] = parameters.field(strings.TrimPrefix(e.AsIdent(), "."))
		} else if object, name := selection(e); used[object] != nil {
			used[e] = used[object].field(name)
			delete(used, object)
		}
	}))
	for _, r := range used {
		r.whole = true
	}
	return parameters.fields
}

// selection returns the object of which an expression reads only the named field, or else nil.
func selection(e ast.Expr) (object ast.Expr, name string) {
	if e.Kind() == ast.SelectKind {
		return e.AsSelect().Operand(), e.AsSelect().FieldName()
	}
	switch call := e.AsCall(); call.FunctionName() {
	case operators.Index, operators.OptIndex, operators.OptSelect:
		if key, ok := call.Args()[1].AsLiteral().(types.String); ok {
			return call.Args()[0], string(key)
		}
	}
	return nil, ""
}

// rounded returns the size of the largest number within reach that may stand for another integer, or else zero.
// A double is meant to be inexact, and fromNumber takes the very largest int or uint for the end of its range.
func (r *reach) rounded(t Type, value any) (largest float64) {
	if r == nil {
		return 0
	}
	if t.Elem != nil {
		t = *t.Elem
	}
	switch value := value.(type) {
	case float64:
		meant := t.Name == "double" || (t.Name == "int" && value == math.MaxInt64) || (t.Name == "uint" && value == math.MaxUint64)
		if math.Abs(value) > tuple.MaxExactInteger && !math.IsInf(value, 0) && !meant {
			return math.Abs(value)
		}
	case []any:
		for _, item := range value {
			largest = max(largest, r.rounded(t, item))
		}
	case map[string]any:
		for name, item := range value {
			within := r
			if !r.whole {
				within = r.fields[name]
			}
			largest = max(largest, within.rounded(t, item))
		}
	}
	return largest
}

// checkExact refuses a value of a type if a number within reach is so large that it may have been rounded on its way here.
func (r *reach) checkExact(t Type, value any) error {
	if n := r.rounded(t, value); n != 0 {
		return fmt.Errorf("%.17g may have been rounded, as a number keeps only 53 bits; send it as a string, which the caveat must convert if its type is any", n)
	}
	return nil
}

// CheckExact refuses a context that a client has just sent to be stored, if no evaluation would take its numbers.
func (c *Compiled) CheckExact(stored string) error {
	fields, err := decode(stored)
	if err != nil {
		return err
	}
	everything := reach{whole: true}
	for i, p := range c.parameters {
		value := fields[p.Name].AsInterface()
		if everything.rounded(p.Type, value) == 0 { // So hardly any write waits for the program.
			continue
		}
		program := c.prepared()
		err := program.err
		if err == nil {
			err = program.reach[i].checkExact(p.Type, value)
		}
		if err != nil {
			return c.parameterError(p, err)
		}
	}
	return nil
}
