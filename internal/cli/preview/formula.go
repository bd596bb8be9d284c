package preview

import (
	"context"
	"errors"
)

// maxFormulaSteps bounds the work on one subject's formulas, and their memory to some 30 MB.
const maxFormulaSteps = 1 << 19

var errTooIntricate = errors.New("the memberships combine in too many ways")

// formula is a boolean function of numbered variables, as a node of a reduced and ordered decision diagram.
type formula int32

const never, always formula = 0, 1

// decision is one formula without its variable and another with it. Those have only lower variables.
type decision struct {
	variable      int32
	without, with formula
}

// formulas is a reference.Logic.
type formulas struct {
	ctx       context.Context
	decisions []decision
	known     map[decision]formula
	chosen    map[[3]formula]formula
}

func newFormulas(ctx context.Context) *formulas {
	constant := decision{variable: -1}
	return &formulas{ctx, []decision{never: constant, always: constant}, map[decision]formula{}, map[[3]formula]formula{}}
}

func (f *formulas) And(a, b formula) formula { return f.choose(a, b, never) }
func (f *formulas) Or(a, b formula) formula  { return f.choose(a, always, b) }
func (f *formulas) Not(a formula) formula    { return f.choose(a, never, always) }

func (f *formulas) Err() error {
	if f.isSpent() {
		return errTooIntricate
	}
	return f.ctx.Err()
}

func (f *formulas) isSpent() bool { return len(f.chosen) >= maxFormulaSteps }

func (f *formulas) variable(n int) formula { return f.decide(decision{int32(n), never, always}) }

func (f *formulas) decide(d decision) formula {
	if d.without == d.with {
		return d.with
	}
	if f.known[d] == never {
		f.known[d], f.decisions = formula(len(f.decisions)), append(f.decisions, d)
	}
	return f.known[d]
}

func (f *formulas) choose(test, then, otherwise formula) formula {
	switch {
	case test == always, then == otherwise, f.isSpent():
		return then
	case test == never:
		return otherwise
	case then == always && otherwise == never:
		return test
	}
	operands := [3]formula{test, then, otherwise}
	if result, found := f.chosen[operands]; found {
		return result
	}
	first := max(f.decisions[test].variable, f.decisions[then].variable, f.decisions[otherwise].variable)
	without, with := operands, operands
	for i, operand := range operands {
		if d := f.decisions[operand]; d.variable == first {
			without[i], with[i] = d.without, d.with
		}
	}
	result := f.decide(decision{first, f.choose(without[0], without[1], without[2]), f.choose(with[0], with[1], with[2])})
	f.chosen[operands] = result
	return result
}

// example returns some variables with which, and no others, a formula holds. They are none if it never holds, or needs none.
func (f *formulas) example(of formula) (variables []int) {
	for of > always {
		d := f.decisions[of]
		if of = d.without; of == never {
			of, variables = d.with, append(variables, int(d.variable))
		}
	}
	return variables
}
