package condition

import (
	"strings"

	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/interpreter"
)

// argumentsName is how a running program finds its own arguments. No parameter can have it.
const argumentsName = "@arguments"

func argumentsOf(frame *interpreter.ExecutionFrame) *arguments {
	args, _ := frame.ResolveName(argumentsName)
	return args.(*arguments)
}

// checkpoint ends the evaluation if pause fails. It does so as CEL's cost limit does, by a panic that
// the program recovers, because || and && would swallow an error.
func (a *arguments) checkpoint() {
	if a.pause == nil {
		return
	}
	if a.stopped = a.pause(); a.stopped != nil {
		panic(interpreter.EvalCancelledError{Cause: interpreter.ContextCancelled})
	}
}

// addCheckpoints decorates a program with one at each call, and at each character that a regular
// expression reads. CEL's own interrupts reach only comprehensions. It also has each call's new value measured.
func addCheckpoints(step interpreter.InterpretableV2) (interpreter.InterpretableV2, error) {
	call, ok := step.(interpreter.InterpretableCall)
	if !ok {
		return step, nil
	}
	p := &pausingCall{InterpretableCall: call}
	switch call.Function() {
	case operators.Add, overloads.TypeConvertString, overloads.TypeConvertBytes, gathered:
		p.builds = true
	case "optional.unwrap", "unwrapOpt":
		p.builds, p.copies = true, true
	}
	return p, nil
}

type pausingCall struct {
	interpreter.InterpretableCall
	// builds is set if its result may take new memory, or be larger than its arguments.
	builds bool
	// copies is set if its result is a list with its own memory for each item.
	copies bool
}

func (p *pausingCall) Eval(vars interpreter.Activation) ref.Val {
	return p.Exec(interpreter.AsFrame(vars))
}

func (p *pausingCall) Exec(frame *interpreter.ExecutionFrame) ref.Val {
	args := argumentsOf(frame)
	args.checkpoint()
	if p.Function() == overloads.Matches {
		return replaced(p, func(values ...ref.Val) ref.Val { return p.match(args, values[0], values[1]) }).Exec(frame)
	}
	before := args.containers
	result := p.InterpretableCall.Exec(frame)
	if types.IsBool(result) || types.IsUnknown(result) { // It holds none of the lists and maps that were built for it.
		args.containers = before
	}
	if list, isList := result.(traits.Lister); isList && p.copies {
		args.containers += int(list.Size().(types.Int)) * itemSize
	}
	// A loop's growing result is measured once, at the end.
	if _, growing := result.(traits.MutableLister); !p.builds || (growing && p.Function() != gathered) {
		return result
	}
	return args.built(result)
}

func (p *pausingCall) match(args *arguments, textValue, patternValue ref.Val) ref.Val {
	text, isText := textValue.(types.String)
	pattern, isPattern := patternValue.(types.String)
	if !isText || !isPattern {
		return types.NoSuchOverloadErr()
	}
	expression, err := patterns.compile(string(pattern))
	if err != nil {
		return types.WrapErr(err)
	}
	return types.Bool(expression.MatchReader(&pausingText{strings.NewReader(string(text)), args}))
}

type pausingText struct {
	text *strings.Reader
	args *arguments
}

func (t *pausingText) ReadRune() (rune, int, error) {
	t.args.checkpoint()
	return t.text.ReadRune()
}
