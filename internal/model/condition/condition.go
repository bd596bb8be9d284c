// Package condition compiles and evaluates caveats, which are expressions in CEL.
//
// A parameter that has no value is handed to CEL as an unknown. CEL then decides the expression if
// it can (false && unknown is false) and otherwise reports the unknowns that it could not do without.
package condition

import (
	"errors"
	"math"
	"slices"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/checker"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

const (
	// costLimit bounds one evaluation, in CEL's units of roughly one operation.
	costLimit = 1_000_000
	// An evaluation that may be more work than this can be paused.
	pausingWork = 100_000
	// maxValueSize is more than the elements of any one value, since the API bounds contexts in bytes.
	maxValueSize = 32 << 10
	// A caller that must not be held up prepares an expression only if it is this short, and for a budget of at least
	// leastPreparingWork, all of which that takes.
	quickSourceBytes, leastPreparingWork = 1 << 10, 500
)

// Parameter is one named input of a condition.
type Parameter struct {
	Name string
	Type Type
}

// Outcome is the value of a condition: unknown if Missing is not empty, and otherwise Holds.
type Outcome struct {
	Holds bool
	// Missing names, in sorted order, the parameters that the value depends on and that were not given.
	Missing []string
}

// Eval evaluates the condition on a relationship's stored context, in the form of tuple.Payload,
// and a request's, in the form of decoded JSON. Where both give a parameter, the stored value wins.
func (c *Compiled) Eval(stored string, request map[string]any) (Outcome, error) {
	return c.EvalPausing(nil, stored, request)
}

// EvalPausing is Eval for a caller that may have to give way or give up. A long evaluation calls
// pause again and again, and ends with its error if it has one.
func (c *Compiled) EvalPausing(pause func() error, stored string, request map[string]any) (Outcome, error) {
	budget := math.MaxInt
	return c.eval(c.prepared(), &budget, pause, stored, request)
}

// ErrCostly reports a condition that was not evaluated, because it might have taken too long.
var ErrCostly = errors.New("the condition may take more work than is allowed")

// EvalWithin is Eval for a caller that must not be held up. It takes from the budget the most work
// that the evaluation can be, or returns ErrCostly if there is not that much.
func (c *Compiled) EvalWithin(budget *Work, stored string, request map[string]any) (Outcome, error) {
	program := c.kept.Load()
	if program == nil {
		if len(c.source) > quickSourceBytes || *budget < leastPreparingWork {
			return Outcome{}, ErrCostly
		}
		defer func() { *budget = 0 }()
		program = c.prepared()
	}
	return c.eval(program, budget, nil, stored, request)
}

func spend(budget *Work, work Work) bool {
	if work > *budget {
		return false
	}
	*budget -= work
	return true
}

func (c *Compiled) eval(program *preparation, budget *Work, pause func() error, stored string, request map[string]any) (Outcome, error) {
	if program.err != nil {
		return Outcome{}, c.evaluationError(program.err)
	}
	if !spend(budget, program.work.of(0)+len(stored)/storedBytesPerWork) {
		return Outcome{}, ErrCostly
	}
	fromStore, err := program.storedArguments(stored)
	if err != nil {
		return Outcome{}, err
	}
	args, size := spareArguments.Get().(*arguments), 0
	defer args.release()
	args.parameters, args.values, args.pause = c.parameters, append(args.values, program.unknowns...), pause
	for i, a := range fromStore {
		var requested any
		isStored := a.value != nil || a.err != nil
		if !isStored {
			var given bool
			if requested, given = request[c.parameters[i].Name]; !given {
				continue
			}
			a.size = SizeOf(requested, itemSize)
		}
		paid := program.work.of(size)
		if size += a.size; !spend(budget, program.work.of(size)-paid) {
			*budget -= min(*budget, size/sizePerWork) // Measuring was work too.
			return Outcome{}, ErrCostly
		}
		if !isStored {
			a.value, a.err = program.convert(i, requested)
		}
		if args.values[i] = a.value; a.err != nil {
			return Outcome{}, c.parameterError(c.parameters[i], a.err)
		}
	}
	value, _, err := program.Eval(args)
	if args.stopped != nil {
		return Outcome{}, args.stopped
	}
	switch value := value.(type) {
	case types.Bool:
		return Outcome{Holds: bool(value)}, nil
	case *types.Unknown:
		return Outcome{Missing: program.missing(value, args)}, nil
	}
	return Outcome{}, c.evaluationError(err)
}

func (c *Compiled) evaluationError(cause error) error {
	return fault.New(codes.InvalidArgument, "CAVEAT_EVALUATION_ERROR",
		"caveat `%s` could not be evaluated: %.500v", c.name, cause).With("caveat_name", c.name)
}

// CheckStored reports why the context may not be stored with a relationship.
func (c *Compiled) CheckStored(stored string) error {
	fields, err := decode(stored)
	if err != nil {
		return err
	}
	for name, field := range fields {
		i := slices.IndexFunc(c.parameters, func(p Parameter) bool { return p.Name == name })
		if i < 0 {
			return c.parameterError(Parameter{Name: name}, errors.New("the caveat has no such parameter"))
		}
		if _, err := c.parameters[i].Type.convert(field.AsInterface()); err != nil {
			return c.parameterError(c.parameters[i], err)
		}
	}
	return nil
}

func (c *Compiled) parameterError(p Parameter, cause error) error {
	return fault.New(codes.InvalidArgument, "CAVEAT_PARAMETER_TYPE_ERROR",
		"parameter `%s` of caveat `%s`: %v", p.Name, c.name, cause).
		With("caveat_name", c.name).With("parameter_name", p.Name).With("expected_type", p.Type.String())
}

// arguments is a cel.Activation that costs no map.
type arguments struct {
	parameters []Parameter
	values     []ref.Val
	// lacked names the parameters that were read and have no value.
	lacked []string
	// pause may be nil. stopped is its error.
	pause   func() error
	stopped error
	// allocated is the size of the texts that the evaluation has built, and containers that of the lists and maps that it may still hold.
	allocated, containers int
	// measured counts the values that it has looked at for those.
	measured int
}

var spareArguments = sync.Pool{New: func() any { return new(arguments) }}

// release ends an evaluation, whose outcome and error keep nothing of its arguments.
func (a *arguments) release() {
	clear(a.values)
	*a = arguments{values: a.values[:0]}
	spareArguments.Put(a)
}

func (a *arguments) ResolveName(name string) (any, bool) {
	for i := range a.parameters {
		if a.parameters[i].Name == name {
			if types.IsUnknown(a.values[i]) && !slices.Contains(a.lacked, name) {
				a.lacked = append(a.lacked, name)
			}
			return a.values[i], true
		}
	}
	if name == argumentsName {
		return a, true
	}
	return nil, false
}

func (a *arguments) Parent() cel.Activation { return nil }

func mayPassCostLimit(env *cel.Env, tree *cel.Ast) bool {
	if !tree.IsChecked() || loopsOverComputedValues(tree.NativeRep()) {
		return true
	}
	cost, err := env.EstimateCost(tree, largestInputs{})
	return err != nil || cost.Max > costLimit
}

// largestInputs is a checker.CostEstimator that takes every value for the largest that a context can hold.
type largestInputs struct{}

func (largestInputs) EstimateSize(checker.AstNode) *checker.SizeEstimate {
	return &checker.SizeEstimate{Max: maxValueSize}
}

func (largestInputs) EstimateCallCost(string, string, *checker.AstNode, []checker.AstNode) *checker.CallEstimate {
	return nil
}

// prices is an interpreter.ActualCostEstimator. CEL charges a whole operation for each item that `in` compares,
// which takes a tenth as long, and so would refuse to compare two lists that fit in their contexts.
type prices struct{}

func (prices) CallCost(function, overload string, args []ref.Val, _ ref.Val) *uint64 {
	if function == inOrder || function == gathered {
		return new(uint64(0))
	}
	if overload != overloads.InList {
		return nil
	}
	list, ok := args[1].(traits.Lister)
	if !ok {
		return nil
	}
	return new(1 + uint64(list.Size().(types.Int))/10)
}
