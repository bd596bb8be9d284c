package condition

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/debug"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// Compiled is a condition that is ready to be evaluated from any goroutine.
//
// CEL takes long to prepare an expression, and keeps much. So that is left until the first evaluation, and a node that
// applies a schema of thousands of caveats does nothing for those that it never meets.
type Compiled struct {
	name       string
	parameters []Parameter
	source     string
	unused     []string

	expression func() string
	// kept is nil until then, and again once programs has dropped it.
	kept      atomic.Pointer[preparation]
	preparing sync.Mutex
}

// program is a condition as CEL runs it.
type program struct {
	cel.Program
	serial     uint64
	nodes      int
	parameters []Parameter
	// These are in step with the parameters. An unknown stands for one that is missing.
	unknowns    []ref.Val
	reach       []*reach
	noArguments []argument

	indexes []index
	work    workTable
}

// SyntaxError is a mistake in an expression, at a line and column counted from 1.
type SyntaxError struct {
	Line, Column int
	Message      string
}

func (e *SyntaxError) Error() string { return e.Message }

func firstError(issues *cel.Issues) error {
	if issues.Err() == nil {
		return nil
	}
	first := issues.Errors()[0]
	return &SyntaxError{max(first.Location.Line(), 1), max(first.Location.Column()+1, 1), first.Message}
}

var baseEnv = sync.OnceValues(func() (*cel.Env, error) { return cel.NewEnv(library()...) })

// Load returns a condition that some release's Compile has accepted. If it is not one, its evaluations fail.
func Load(name string, parameters []Parameter, expression string) *Compiled {
	c := &Compiled{name: name, parameters: parameters, source: expression}
	c.expression = sync.OnceValue(c.layOut)
	return c
}

// Compile checks a boolean expression over the parameters.
func Compile(name string, parameters []Parameter, expression string) (*Compiled, error) {
	return CompileUntil(context.Background(), name, parameters, expression)
}

// CompileUntil is Compile for a caller that may give up.
func CompileUntil(ctx context.Context, name string, parameters []Parameter, expression string) (*Compiled, error) {
	c := Load(name, parameters, expression)
	env, tree, err := c.parse()
	if err != nil {
		return nil, err
	}
	if !isCheckable(tree.NativeRep(), parameters) {
		return nil, errComplex
	}
	if err := untilDone(ctx, tree.NativeRep(), func() error { return c.examine(env, tree) }); err != nil {
		return nil, err
	}
	return c, nil
}

// examine checks the expression's types, and notes its layout and the parameters that it does not use.
func (c *Compiled) examine(env *cel.Env, tree *cel.Ast) (err error) {
	if tree, err = check(env, tree); err != nil {
		return err
	}
	laidOut, err := layOut(tree)
	if err != nil {
		return err
	}
	c.expression = func() string { return laidOut }
	used := map[string]bool{}
	for _, reference := range tree.NativeRep().ReferenceMap() {
		used[reference.Name] = true
	}
	for _, p := range c.parameters {
		if !used[p.Name] {
			c.unused = append(c.unused, p.Name)
		}
	}
	_, err = env.Program(tree)
	return err
}

func (c *Compiled) parse() (*cel.Env, *cel.Ast, error) {
	env, err := baseEnv()
	if err != nil {
		return nil, nil, err
	}
	var variables []cel.EnvOption
	for _, p := range c.parameters {
		variables = append(variables, cel.Variable(p.Name, p.Type.declared()))
	}
	if env, err = env.Extend(variables...); err != nil {
		return nil, nil, err
	}
	tree, issues := env.Parse(c.source)
	return env, tree, firstError(issues)
}

func check(env *cel.Env, tree *cel.Ast) (*cel.Ast, error) {
	tree, issues := env.Check(tree)
	if err := firstError(issues); err != nil {
		return nil, err
	}
	if !tree.OutputType().IsExactType(cel.BoolType) {
		return nil, fmt.Errorf("the expression must be true or false, but its type is %s", tree.OutputType())
	}
	return tree, nil
}

// prepare makes the program. An expression that is too complex to check is one that an earlier release has checked,
// and CEL runs it without its types.
func (c *Compiled) prepare() (*program, error) {
	env, tree, err := c.parse()
	if err == nil && isCheckable(tree.NativeRep(), c.parameters) {
		tree, err = check(env, tree)
	}
	if err != nil {
		return nil, err
	}
	p := &program{
		serial: programSerials.Add(1), parameters: c.parameters, noArguments: make([]argument, len(c.parameters)),
		work: newWorkTable(tree.NativeRep(), c.parameters), indexes: indexesOf(tree.NativeRep(), c.parameters),
	}
	reached := reachOf(tree.NativeRep())
	for i, parameter := range c.parameters {
		p.reach = append(p.reach, reached[parameter.Name])
		p.unknowns = append(p.unknowns, types.NewUnknown(int64(i), types.NewAttributeTrail(parameter.Name)))
	}
	options := []cel.ProgramOption{cel.CustomDecoratorV2(pinZones)}
	// Metering costs more than most expressions do, so it is left out where no input can reach the limit.
	if mayPassCostLimit(env, tree) {
		options = append(options, cel.CostLimit(costLimit), cel.CostTracking(prices{}))
	}
	long := p.work.of(maxValueSize) > pausingWork
	if long {
		options = append(options, cel.CustomDecoratorV2(addCheckpoints), cel.CustomDecoratorV2(constants{}.measureLiterals))
	}
	rewriteLoops(tree.NativeRep(), long)
	p.nodes = int(ast.MaxID(tree.NativeRep()))
	p.Program, err = env.Program(tree, options...)
	return p, err
}

func (c *Compiled) layOut() string {
	if _, tree, err := c.parse(); err == nil {
		if text, err := layOut(tree); err == nil {
			return text
		}
	}
	return c.source
}

// String returns the expression in a standard layout, without comments.
func (c *Compiled) String() string { return c.expression() }

// SameExpression reports whether two expressions differ at most in their layout. It does not rely on their
// Strings alone, since CEL's layout has dropped parentheses that matter before.
func (c *Compiled) SameExpression(other *Compiled) bool {
	return c.source == other.source || (c.String() == other.String() && c.structure() == other.structure())
}

func (c *Compiled) structure() string {
	if _, tree, err := c.parse(); err == nil {
		return debug.ToDebugString(tree.NativeRep().Expr())
	}
	return c.source
}

// Unused returns the parameters that Compile found the expression never to mention.
func (c *Compiled) Unused() []string { return c.unused }
