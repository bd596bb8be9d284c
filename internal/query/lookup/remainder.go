package lookup

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
)

// operand is a relation or permission of an object, or with a target an arrow from it.
type operand struct{ name, target string }

// question asks whether the subject is in a userset.
type question struct {
	set tuple.Subject
	// held, unless it is zero, is what the walk has shown the subject to be in, on the same object.
	held operand
}

// remainder is what is left of a permission once one operand is known to hold. For `(viewer + parent->view) - banned`
// and the arrow, that is `anyone - banned`. A check of the whole permission would prove the arrow again, by a
// walk of all that lies above the object, so a lookup that checked each object so would take the square of their number.
type remainder struct {
	expr *schema.Expr
	// operands holds its names and arrows.
	operands []*schema.Expr
}

type remainderKey struct {
	member schema.Member
	held   operand
}

// In a remainder, anyone stands for the operand that holds, and unasked for the other operands of its union.
var anyone, unasked = new(schema.Expr), new(schema.Expr)

const (
	// maxRemainderParts bounds the parts of a permission that are looked at. Past it, the whole permission is checked.
	maxRemainderParts = 256
	// arrowRows bounds the objects that an arrow in a remainder is followed to.
	arrowRows = 16
	// quickCondition is enough for comparisons and short loops.
	quickCondition condition.Work = 512
)

// remainderOf returns nil if the question needs a whole check.
func (p *plan) remainderOf(q question) *remainder {
	key := remainderKey{schema.Member{Type: q.set.Type, Name: q.set.Relation}, q.held}
	r, known := p.remainders[key]
	if known || q.held == (operand{}) {
		return r
	}
	n := narrowing{definition: p.schema.Definition(q.set.Type), held: q.held}
	if expr := n.narrow(&schema.Expr{Op: schema.OpRef, Name: q.set.Relation}); expr != nil && n.parts <= maxRemainderParts {
		r = &remainder{expr: expr}
		expr.Walk(func(e *schema.Expr) {
			if e.Op == schema.OpRef || e.Op == schema.OpArrow {
				r.operands = append(r.operands, e)
			}
		})
		// A check finds a relation again for less than it costs to read an arrow's relationships.
		stored := q.held.target == "" && n.definition.Relation(q.held.name).Expr == nil
		if stored && slices.ContainsFunc(r.operands, func(e *schema.Expr) bool { return e.Op == schema.OpArrow }) {
			r = nil
		}
	}
	p.remainders[key] = r
	return r
}

type narrowing struct {
	definition *schema.Definition
	held       operand
	parts      int
	// within holds the permissions that are being narrowed, which may name each other.
	within []string
}

// narrow returns the remainder of an expression, or nil if the operand that holds is not in it.
func (n *narrowing) narrow(e *schema.Expr) *schema.Expr {
	n.parts++
	switch {
	case e == nil || n.parts > maxRemainderParts:
		return nil
	case (e.Op == schema.OpRef || e.Op == schema.OpArrow) && n.held == operand{e.Name, e.Target}:
		return anyone
	case e.Op == schema.OpRef && !slices.Contains(n.within, e.Name):
		n.within = append(n.within, e.Name)
		defer func() { n.within = n.within[:len(n.within)-1] }()
		return n.narrow(n.definition.Relation(e.Name).Expr)
	}
	var rest *schema.Expr
	for i, arg := range e.Args {
		narrowed := n.narrow(arg)
		switch {
		case narrowed == nil:
			continue
		case e.Op == schema.OpUnion && narrowed == anyone:
			return anyone
		case rest == nil && e.Op == schema.OpUnion:
			rest = &schema.Expr{Op: e.Op, Args: slices.Repeat([]*schema.Expr{unasked}, len(e.Args))}
		case rest == nil:
			rest = &schema.Expr{Op: e.Op, Args: slices.Clone(e.Args)}
		}
		rest.Args[i] = narrowed
	}
	return rest
}

// Truth is an answer that may be unknown. A union takes the greatest of its operands', and an intersection the least.
type Truth int8

// The three truths.
const (
	False Truth = iota - 1
	Unknown
	True
)

// Combine returns the truth of a union, an intersection or an exclusion of two operands.
func (t Truth) Combine(op schema.Op, next Truth) Truth {
	switch op {
	case schema.OpUnion:
		return max(t, next)
	case schema.OpIntersect:
		return min(t, next)
	default:
		return min(t, -next)
	}
}

// evaluate returns an expression's truth, given those of the remainder's operands.
func (r *remainder) evaluate(e *schema.Expr, operands []Truth) Truth {
	switch {
	case e == anyone:
		return True
	case e == unasked || e.Op == schema.OpSelf || e.Op == schema.OpArrowAll:
		return Unknown
	case e.Op == schema.OpNil:
		return False
	case e.Op == schema.OpRef || e.Op == schema.OpArrow:
		return operands[slices.Index(r.operands, e)]
	}
	t := r.evaluate(e.Args[0], operands)
	for _, arg := range e.Args[1:] {
		t = t.Combine(e.Op, r.evaluate(arg, operands))
	}
	return t
}

// checkRemainders returns the truth of each question's remainder, with one round of reads and one of checks.
func (j *judge) checkRemainders(ctx context.Context, c *call, questions []question) ([]Truth, error) {
	var u unions
	// operands has, for each question, where its operands' truths begin.
	operands := make([]int, len(questions))
	for i, q := range questions {
		operands[i] = len(u.truths)
		if r := j.plan.remainderOf(q); r != nil {
			for _, e := range r.operands {
				u.add(j.plan.schema, q.set.Object, e)
			}
		}
	}
	if err := u.resolve(ctx, c, j); err != nil {
		return nil, err
	}
	truths := make([]Truth, len(questions))
	for i, q := range questions {
		if r := j.plan.remainderOf(q); r != nil {
			truths[i] = r.evaluate(r.expr, u.truths[operands[i]:])
		}
	}
	return truths, nil
}

// unions finds the truths of operands. Each is the union of some usersets: of one, or of those that an arrow leads to.
type unions struct {
	truths []Truth
	terms  []term
	// arrows are the lists that lead to more terms, for the operands in arrowOf.
	arrows  []*list
	arrowOf []int
}

type term struct {
	operand int
	set     tuple.Subject
	// atMost is Unknown behind a condition.
	atMost Truth
}

func (u *unions) add(s *schema.Schema, object tuple.Object, e *schema.Expr) {
	operand := len(u.truths)
	u.truths = append(u.truths, False)
	if e.Op == schema.OpRef {
		u.terms = append(u.terms, term{operand, tuple.Subject{Object: object, Relation: e.Name}, True})
		return
	}
	for _, l := range arrowLists(s, object, e) {
		u.arrows, u.arrowOf = append(u.arrows, l), append(u.arrowOf, operand)
	}
}

func (u *unions) resolve(ctx context.Context, c *call, j *judge) error {
	if err := c.fill(ctx, u.arrows, func(*list) int { return arrowRows }); err != nil {
		return err
	}
	for i, l := range u.arrows {
		if l.more != "" {
			u.truths[u.arrowOf[i]] = Unknown
		}
		for _, r := range l.rows {
			t := term{u.arrowOf[i], tuple.Subject{Object: l.far(r), Relation: l.leads}, True}
			if r.condition != "" {
				t.atMost = Unknown
			}
			u.terms = append(u.terms, t)
		}
	}
	if len(u.terms) == 0 {
		return nil
	}
	var requests []check.Request
	requestOf := make(map[tuple.Subject]int, len(u.terms))
	for _, t := range u.terms {
		if _, asked := requestOf[t.set]; !asked {
			requestOf[t.set], requests = len(requests), append(requests, j.request(t.set))
		}
	}
	outcomes, err := c.checker.CheckAll(ctx, c.snapshot, requests)
	if err != nil {
		return err
	}
	for _, t := range u.terms {
		found, err := TruthOf(outcomes[requestOf[t.set]])
		if err != nil {
			return err
		}
		u.truths[t.operand] = max(u.truths[t.operand], min(found, t.atMost))
	}
	return nil
}

// TruthOf takes a failure that any node would meet for unknown, since the whole check may not depend on it.
func TruthOf(o check.Outcome) (Truth, error) {
	switch code := status.Code(o.Err); {
	case code == codes.InvalidArgument || code == codes.FailedPrecondition:
	case o.Err != nil:
		return Unknown, o.Err
	case o.Answer == check.Yes:
		return True, nil
	case o.Answer == check.No:
		return False, nil
	}
	return Unknown, nil
}

// TruthOfCondition returns Unknown for a relationship's condition that fails or lacks context, or if pause fails.
func TruthOfCondition(s *schema.Schema, p *tuple.Payload, request map[string]any, pause func() error) Truth {
	if pause() != nil {
		return Unknown
	}
	return truthOfOutcome(s.Caveat(p.Caveat).Compiled.EvalPausing(pause, p.Context, request))
}

// truthOfQuickCondition also returns Unknown for a condition that may take long. A condition does not depend on the
// subject, so deciding it as it is read spares a check for each subject behind it.
func truthOfQuickCondition(s *schema.Schema, p *tuple.Payload, request map[string]any) Truth {
	budget := quickCondition
	return truthOfOutcome(s.Caveat(p.Caveat).Compiled.EvalWithin(&budget, p.Context, request))
}

func truthOfOutcome(outcome condition.Outcome, err error) Truth {
	switch {
	case err != nil || len(outcome.Missing) > 0:
		return Unknown
	case outcome.Holds:
		return True
	}
	return False
}
