// Package explain says why a check has its answer.
//
// It has no part in evaluation. It reads a set's relationships by name, asks ordinary checks about the sets that they
// lead to, and goes on only into those that decided. So a grant costs about its length, however wide the graph.
package explain

import (
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Verdict is what is known of a set, a relationship or a condition. A union has the greatest of its parts'.
type Verdict uint8

// The verdicts.
const (
	No Verdict = iota
	// Undecided is an error, such as a condition that fails, that did not stop the check as a whole.
	Undecided
	Conditional
	Yes
)

// Outcome is a verdict and, if that is Conditional, the context that it lacks.
type Outcome struct {
	Verdict Verdict
	Missing []string
}

// Step says whether the subject is in one set, or gets into it by one relationship.
type Step struct {
	Set tuple.Subject
	Outcome
	// Relationship is set on the step of one that names the subject or a wildcard, or has a condition or an expiry.
	// Others need no step: the set that they lead to stands for them.
	Relationship *tuple.Tuple
	Condition    Outcome
	// Reason says what settled the step, where its parts do not: "granted by viewer, not excluded by banned".
	Reason string
	// Repeat marks a set whose parts are given elsewhere, and Cut one that has more than are given.
	Repeat, Cut bool
	// Skipped counts the steps that are left out between this one and its parts.
	Skipped int
	Parts   []*Step

	// barred is that of the way that led here.
	barred bool
	// reach is the length of the longest chain from here to a grant, a ban or a condition, or zero if there is none.
	reach int
}

// Graph is the relationships at one snapshot.
type Graph struct {
	Replica  lookup.Graph
	Checker  lookup.Checker
	Snapshot *replica.Snapshot
}

// A denial has no one path, so it is searched in breadth for bans and conditions that fail. The sets that those alone close
// have a budget of their own. Sets that the schema makes only of unions can hold neither, and just the nearest are shown.
const (
	maxSets      = 2000
	maxPlainSets = 32
)

// explainer makes one trace.
type explainer struct {
	Graph
	ctx     context.Context
	request *check.Request
	// err is why no more can be read.
	err error

	operands map[operandKey]*operand
	ways     int
	proving
	plain map[schema.Member]bool
}

func (g Graph) newExplainer(ctx context.Context, request *check.Request) *explainer {
	return &explainer{
		Graph: g, ctx: ctx, request: request, operands: map[operandKey]*operand{}, plain: map[schema.Member]bool{},
		proving: proving{proved: map[tuple.Subject]*reasons{}, barred: map[tuple.Subject]bool{}},
	}
}

// Explain returns the trace of a check that had this result. If the context's deadline passes, the trace is cut there.
func (g Graph) Explain(ctx context.Context, request *check.Request, result check.Result) (*Step, error) {
	e := g.newExplainer(ctx, request)
	root := &Step{Set: tuple.Subject{Object: request.Resource, Relation: request.Permission}, Outcome: outcomeOf(result)}
	e.grow(root)
	if e.err != nil && !errors.Is(e.err, errTooManyWays) && ctx.Err() == nil {
		return nil, e.err
	}
	shape(root)
	return root, nil
}

func outcomeOf(r check.Result) Outcome {
	return Outcome{[...]Verdict{check.No: No, check.Yes: Yes, check.Conditional: Conditional}[r.Answer], r.Missing}
}

// grow gives each set its parts where it is nearest to the root.
func (e *explainer) grow(root *Step) {
	seen, sets, barredSets, plainSets := map[tuple.Subject]bool{}, 0, 0, 0
	for queue := []*Step{root}; len(queue) > 0; queue = queue[1:] {
		step := queue[0]
		member := memberOf(step.Set)
		switch denied := step.Verdict == No; {
		case step.Relationship != nil:
		case step.Set == e.request.Subject:
			step.Reason = "it is the subject itself"
		case step.Verdict == Undecided, denied && e.isPlain(member) && len(e.Snapshot.Schema.Inputs(member)) == 0:
		case seen[step.Set]:
			step.Repeat = true
		case denied && e.isPlain(member):
			plainSets++
			seen[step.Set] = e.expand(step, plainSets <= maxPlainSets)
		case step.barred:
			barredSets++
			seen[step.Set] = e.expand(step, barredSets <= maxSets)
		case denied:
			sets++
			seen[step.Set] = e.expand(step, sets <= maxSets)
		default:
			seen[step.Set] = e.expand(step, true)
		}
		queue = append(queue, step.Parts...)
	}
}

// expand fills in the step of a set, or marks it as cut and returns false.
func (e *explainer) expand(step *Step, affordable bool) bool {
	var why *reasons
	if affordable {
		why = e.reasonsOf(step.Set, step.Verdict)
	}
	if step.Cut = why == nil || why.partial; why == nil {
		return false
	}
	step.Reason = why.String()
	for _, w := range why.ways {
		step.Parts = append(step.Parts, w.step())
	}
	return true
}

func (w *way) step() *Step {
	set := &Step{Set: w.to, Outcome: w.beyond, barred: w.barred}
	if w.relationship == nil || (w.leads() && w.relationship.Payload == (tuple.Payload{})) {
		return set
	}
	step := &Step{
		Set: tuple.Subject{Object: w.relationship.Resource, Relation: w.relationship.Relation}, Relationship: w.relationship,
		Outcome: Outcome{Verdict: w.verdict()}, Condition: w.condition,
	}
	if step.Verdict == Conditional {
		step.Missing = w.missing()
	}
	if w.leads() {
		step.Parts = []*Step{set}
	}
	return step
}

func memberOf(set tuple.Subject) schema.Member {
	return schema.Member{Type: set.Type, Name: set.Relation}
}

// isPlain reports whether only unions, with no conditions, lie below a relation or permission.
func (e *explainer) isPlain(m schema.Member) bool {
	if plain, known := e.plain[m]; known {
		return plain
	}
	s, plain, seen := e.Snapshot.Schema, true, map[schema.Member]bool{m: true}
	for queue := []schema.Member{m}; len(queue) > 0 && plain; queue = queue[1:] {
		r := s.Member(queue[0])
		plain = !slices.ContainsFunc(r.Allowed, func(a schema.Allowed) bool { return a.Caveat != "" })
		r.Expr.Walk(func(x *schema.Expr) {
			plain = plain && x.Op != schema.OpIntersect && x.Op != schema.OpExclude && x.Op != schema.OpArrowAll
		})
		for _, input := range s.Inputs(queue[0]) {
			if !seen[input] {
				seen[input], queue = true, append(queue, input)
			}
		}
	}
	e.plain[m] = plain
	return plain
}
