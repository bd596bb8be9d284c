package condition

import (
	"fmt"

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
	// maxAllocatedSize bounds the texts and literals that it builds, all together, and so its memory.
	maxAllocatedSize = 16 << 20
)

// exceed ends the evaluation as CEL's cost limit does.
func exceed(what string, limit int) {
	panic(interpreter.EvalCancelledError{
		Cause: interpreter.CostLimitExceeded, Message: fmt.Sprintf("cost limit exceeded: %s over %d bytes", what, limit),
	})
}

// built accounts for a new value, which has taken memory for so many items of its own.
func (a *arguments) built(value ref.Val, items int) ref.Val {
	if a.allocated += textSize(value) + items*itemSize; a.allocated > maxAllocatedSize {
		exceed("the values that it builds take", maxAllocatedSize)
	}
	left := maxBuiltSize
	a.measure(value, &left)
	return value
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

// measuredLiteral is a list or a map that an expression spells out.
type measuredLiteral struct {
	interpreter.InterpretableConstructor
	items int
}

func (m *measuredLiteral) Eval(vars interpreter.Activation) ref.Val {
	return m.Exec(interpreter.AsFrame(vars))
}

func (m *measuredLiteral) Exec(frame *interpreter.ExecutionFrame) ref.Val {
	return argumentsOf(frame).built(m.InterpretableConstructor.Exec(frame), m.items)
}
