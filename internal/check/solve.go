package check

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/tuple"
)

const (
	rewriteMethod = "check.rewrite"

	maxDepth = 10_000
	maxGoals = 1_000_000
	// namedGoals bounds how much of a cycle an error spells out.
	namedGoals = 8
)

// system is every subproblem that one check can reach, in the order found, with its formula.
type system struct {
	goals    []tuple.Subject
	formulas []*formula
	index    map[tuple.Subject]int
}

// solve answers a goal whose subproblems may depend on each other, by the well-founded model.
//
// It alternates two least fixed points: the least that can hold, if negated goals hold as much as
// they can, and the most that can hold, if they hold as little. Where the two never meet, an
// answer depends on its own negation.
func (e *Engine) solve(ctx context.Context, q *query, root tuple.Subject) outcome {
	s, rounds, err := e.gather(ctx, q, root)
	if err != nil {
		return failure(err)
	}
	least := make([]value, len(s.goals))
	for ctx.Err() == nil {
		most := s.fixedPoint(least)
		next := s.fixedPoint(most)
		if !slices.EqualFunc(next, least, func(a, b value) bool { return a.Answer == b.Answer }) {
			least = next
			continue
		}
		if least[0].Answer == Yes || most[0].Answer == No {
			return outcome{Value: least[0], Rounds: rounds}
		}
		open := s.doubts(least, most)
		if open.Broken == nil && len(open.Missing) == 0 {
			return failure(s.paradox(least, most))
		}
		return outcome{Value: open, Rounds: rounds}
	}
	return failure(ctx.Err())
}

// gather fetches formulas from their owners, a level at a time.
func (e *Engine) gather(ctx context.Context, q *query, root tuple.Subject) (s *system, rounds int, err error) {
	s = &system{goals: []tuple.Subject{root}, index: map[tuple.Subject]int{root: 0}}
	for ; len(s.formulas) < len(s.goals); rounds++ {
		if rounds > maxDepth || len(s.goals) > maxGoals {
			return nil, 0, fault.New(codes.FailedPrecondition, "MAXIMUM_DEPTH_EXCEEDED",
				"%s reaches more than %d levels or %d sets", root, maxDepth, maxGoals)
		}
		level := make([]*formula, len(s.goals)-len(s.formulas))
		fetches, ctx := errgroup.WithContext(ctx)
		fetches.SetLimit(fanOut)
		for i, goal := range s.goals[len(s.formulas):] {
			fetches.Go(func() (err error) {
				level[i], _, err = askOwner(ctx, e, rewriteMethod, task{Subproblem: q.about(goal)},
					func(ctx context.Context) (*formula, error) { return e.rewriteOwned(ctx, q, goal) })
				return err
			})
		}
		if err := fetches.Wait(); err != nil {
			return nil, 0, err
		}
		s.formulas = append(s.formulas, level...)
		for _, f := range level {
			f.goals(func(goal tuple.Subject) {
				if _, known := s.index[goal]; !known {
					s.index[goal] = len(s.goals)
					s.goals = append(s.goals, goal)
				}
			})
		}
	}
	return s, rounds, nil
}

func (e *Engine) serveRewrite(ctx context.Context, t task) (*formula, error) {
	q, err := e.resume(ctx, t.Subproblem)
	if err != nil {
		return nil, err
	}
	return e.rewriteOwned(ctx, q, t.Subproblem.Goal)
}

// fixedPoint returns the least values of the goals, given the values that they have under negation.
func (s *system) fixedPoint(negated []value) []value {
	values := make([]value, len(s.goals))
	for changed := true; changed; {
		changed = false
		for i, f := range slices.Backward(s.formulas) {
			if answer := s.value(f, values, negated).Answer; answer != values[i].Answer {
				values[i].Answer, changed = answer, true
			}
		}
	}
	return values
}

func (s *system) value(f *formula, plain, negated []value) value {
	switch f.Gate {
	case gateConstant:
		return value{Answer: f.Value.Answer}
	case gateGoal:
		return plain[s.index[f.Goal]]
	case gateNot:
		return s.value(f.Args[0], negated, plain).not()
	default:
		total := f.Gate.neutral()
		for _, arg := range f.Args {
			total = f.Gate.join(total, s.value(arg, plain, negated))
		}
		return total
	}
}

// doubts joins the conditions along the undecided paths from the first goal.
func (s *system) doubts(least, most []value) value {
	total := value{Answer: Conditional}
	seen := map[tuple.Subject]bool{}
	var follow func(f *formula)
	follow = func(f *formula) {
		switch {
		case s.value(f, least, most).Answer == Yes || s.value(f, most, least).Answer == No:
			return
		case f.Gate == gateConstant:
			total = gateAny.join(total, f.Value)
		case f.Gate == gateGoal && !seen[f.Goal]:
			seen[f.Goal] = true
			follow(s.formulas[s.index[f.Goal]])
		}
		for _, arg := range f.Args {
			follow(arg)
		}
	}
	follow(s.formulas[0])
	return total
}

func (s *system) paradox(least, most []value) error {
	var names []string
	for i, goal := range s.goals {
		if least[i].Answer != most[i].Answer && len(names) < namedGoals {
			names = append(names, goal.String())
		}
	}
	return fault.New(codes.FailedPrecondition, "",
		"the answer depends on its own negation, in a cycle through %s", strings.Join(names, ", "))
}
