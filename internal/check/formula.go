package check

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/tuple"
)

// value is a truth value of Kleene's logic, in which Conditional lies between No and Yes.
type value struct {
	Answer  Answer   `cbor:"1,keyasint,omitempty"`
	Missing []string `cbor:"2,keyasint,omitempty"`
	// Broken is why a condition failed. Like missing context, it matters only if the answer stays open.
	Broken *fault.Error `cbor:"3,keyasint,omitempty"`
}

func (v value) not() value {
	switch v.Answer {
	case Yes:
		return value{Answer: No}
	case No:
		return value{Answer: Yes}
	default:
		return v
	}
}

// join combines two operands of a gate.
func (g gate) join(a, b value) value {
	switch {
	case a.Answer == g.decisive() || b.Answer == g.neutral().Answer:
		return a
	case b.Answer == g.decisive() || a.Answer == g.neutral().Answer:
		return b
	default:
		missing := slices.Concat(a.Missing, b.Missing)
		slices.Sort(missing)
		return value{Answer: Conditional, Missing: slices.Compact(missing), Broken: cmp.Or(a.Broken, b.Broken)}
	}
}

type gate uint8

const (
	gateConstant gate = iota
	gateGoal
	gateNot
	gateAny
	gateAll
)

// decisive returns the operand that settles gateAny or gateAll alone.
func (g gate) decisive() Answer {
	if g == gateAny {
		return Yes
	}
	return No
}

// neutral returns the value of gateAny or gateAll with no operands.
func (g gate) neutral() value { return value{Answer: g.decisive()}.not() }

// formula is a subproblem after one object's relationships have been put into its rewrite rule.
type formula struct {
	Gate  gate          `cbor:"1,keyasint,omitempty"`
	Value value         `cbor:"2,keyasint,omitzero"`
	Goal  tuple.Subject `cbor:"3,keyasint,omitzero"`
	Args  []*formula    `cbor:"4,keyasint,omitempty"`
}

func constant(v value) *formula { return &formula{Value: v} }

func truth(holds bool) *formula {
	if holds {
		return constant(value{Answer: Yes})
	}
	return constant(value{Answer: No})
}

func negate(f *formula) *formula {
	if f.Gate == gateConstant {
		return constant(f.Value.not())
	}
	return &formula{Gate: gateNot, Args: []*formula{f}}
}

// combine builds gateAny or gateAll, and folds the operands that are already known.
func combine(g gate, args ...*formula) *formula {
	known := g.neutral()
	var open []*formula
	for _, arg := range args {
		switch arg.Gate {
		case gateConstant:
			known = g.join(known, arg.Value)
		case g:
			open = append(open, arg.Args...)
		default:
			open = append(open, arg)
		}
	}
	if len(open) == 0 || known.Answer == g.decisive() {
		return constant(known)
	}
	if known.Answer == Conditional {
		open = append(open, constant(known))
	}
	if len(open) == 1 {
		return open[0]
	}
	return &formula{Gate: g, Args: open}
}

// goals visits the subproblems that the formula refers to.
func (f *formula) goals(visit func(tuple.Subject)) {
	if f.Gate == gateGoal {
		visit(f.Goal)
	}
	for _, arg := range f.Args {
		arg.goals(visit)
	}
}
