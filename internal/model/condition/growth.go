package condition

import (
	"fmt"
	"slices"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/interpreter"
)

// CEL's cost bounds neither time nor memory. It prices a list by its outer length, though lists that share their parts
// can double at each step, and one `==` then never ends. It prices any operation on values of type `any` at one.
const (
	// maxBuiltSize bounds each value that an evaluation builds, with shared parts counted each time, and so bounds any one operation.
	maxBuiltSize = 4 << 20
	// maxAllocatedSize bounds the texts, literals and copies that it builds, all together, and so its memory.
	maxAllocatedSize = 16 << 20
)

// exceed ends the evaluation as CEL's cost limit does.
func exceed(what string, limit int) {
	panic(interpreter.EvalCancelledError{
		Cause: interpreter.CostLimitExceeded, Message: fmt.Sprintf("cost limit exceeded: %s over %d bytes", what, limit),
	})
}

// built accounts for a new value.
func (a *arguments) built(value ref.Val) ref.Val {
	if a.allocated += textSize(value); a.allocated+a.containers > maxAllocatedSize {
		exceed("the values that it builds take", maxAllocatedSize)
	}
	a.sizeOf(value)
	return value
}

// sizeOf ends the evaluation if the value is over maxBuiltSize.
func (a *arguments) sizeOf(value ref.Val) int {
	left := maxBuiltSize
	a.measure(value, &left)
	return maxBuiltSize - left
}

func textSize(value ref.Val) int {
	switch value := value.(type) {
	case types.String:
		return len(value)
	case types.Bytes:
		return len(value)
	}
	return 0
}

// measure takes a value's size from what is left.
func (a *arguments) measure(value ref.Val, left *int) {
	if *left -= itemSize + textSize(value); *left < 0 {
		exceed("it builds a value of", maxBuiltSize)
	}
	if a.measured++; a.measured%1024 == 0 {
		a.checkpoint()
	}
	switch value := value.(type) {
	case *types.Optional:
		if value.HasValue() {
			a.measure(value.GetValue(), left)
		}
	case traits.Lister:
		for i := range value.Size().(types.Int) {
			a.measure(value.Get(i), left)
		}
	case traits.Mapper:
		for keys := value.Iterator(); keys.HasNext() == types.True; {
			key := keys.Next()
			a.measure(key, left)
			if item, found := value.Find(key); found {
				a.measure(item, left)
			}
		}
	}
}

// constants holds the IDs of a program's lists and maps that are made of constants alone.
type constants map[int64]bool

// measureLiterals decorates a program so that a constant list or map is built once, and any other is measured each time.
func (c constants) measureLiterals(step interpreter.InterpretableV2) (interpreter.InterpretableV2, error) {
	literal, ok := step.(interpreter.InterpretableConstructor)
	if !ok {
		return step, nil
	}
	parts := literal.InitVals()
	if !isMessage(literal) && !slices.ContainsFunc(parts, c.varies) {
		if value := literal.Eval(interpreter.EmptyActivation()); !types.IsError(value) {
			c[literal.ID()] = true
			return &constantLiteral{literal, value}, nil
		}
	}
	return &measuredLiteral{literal, len(parts)}, nil
}

func (c constants) varies(part interpreter.InterpretableV2) bool {
	_, isScalar := part.(interpreter.InterpretableConst)
	return !isScalar && !c[part.ID()]
}

func isMessage(literal interpreter.InterpretableConstructor) bool {
	return literal.Type() != types.ListType && literal.Type() != types.MapType
}

// constantLiteral is a list or a map that all evaluations share.
type constantLiteral struct {
	interpreter.InterpretableConstructor
	value ref.Val
}

func (c *constantLiteral) Eval(interpreter.Activation) ref.Val      { return c.value }
func (c *constantLiteral) Exec(*interpreter.ExecutionFrame) ref.Val { return c.value }

// InitVals tells CEL's meter that no parts were evaluated.
func (c *constantLiteral) InitVals() []interpreter.InterpretableV2 { return nil }

// measuredLiteral is a list or a map that an expression spells out.
type measuredLiteral struct {
	interpreter.InterpretableConstructor
	items int
}

func (m *measuredLiteral) Eval(vars interpreter.Activation) ref.Val {
	return m.Exec(interpreter.AsFrame(vars))
}

func (m *measuredLiteral) Exec(frame *interpreter.ExecutionFrame) ref.Val {
	args, value := argumentsOf(frame), m.InterpretableConstructor.Exec(frame)
	args.containers += m.items * itemSize
	if isMessage(m) { // One of protobuf's messages copies all that it is given.
		args.containers += args.sizeOf(value)
	}
	return args.built(value)
}
