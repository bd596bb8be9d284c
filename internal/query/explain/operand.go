package explain

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	page = 1000
	// An operand keeps so many ways of each verdict, and a trace so many in all, which bounds its memory.
	keptWays = 16
	maxWays  = 100_000
)

var errTooManyWays = errors.New("the trace has read too much")

// way leads into a set: from another set, by a relationship, or both.
type way struct {
	relationship *tuple.Tuple
	to           tuple.Subject
	// Each is Yes if the way has no condition, or leads to no set.
	condition, beyond Outcome
}

func (w *way) leads() bool      { return w.to.Relation != "" }
func (w *way) verdict() Verdict { return both(w.condition.Verdict, w.beyond.Verdict) }

func (w *way) missing() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.condition.Missing, w.beyond.Missing))))
}

func both(a, b Verdict) Verdict {
	if min(a, b) == Undecided && max(a, b) == Conditional {
		return Conditional
	}
	return min(a, b)
}

// operand is a leaf of a permission's expression, or the whole of a relation, on one object.
type operand struct {
	verdict Verdict
	// ways are by their verdicts. Partial marks those of which there are more.
	ways    [Yes + 1][]*way
	partial [Yes + 1]bool
	// every is set if each way must hold.
	every bool
}

type operandKey struct {
	set  tuple.Subject
	leaf *schema.Expr
}

// add keeps the ways that come nearest to holding, so that one that only its condition closes is not lost.
func (o *operand) add(w *way) {
	v := w.verdict()
	ways := append(o.ways[v], w)
	if len(ways) > keptWays {
		slices.SortStableFunc(ways, func(a, b *way) int { return cmp.Compare(b.beyond.Verdict, a.beyond.Verdict) })
		ways, o.partial[v] = ways[:keptWays], true
	}
	o.ways[v] = ways
	if o.verdict = max(o.verdict, v); o.every {
		o.verdict = Yes
		for v, ways := range o.ways {
			if len(ways) > 0 {
				o.verdict = both(o.verdict, Verdict(v))
			}
		}
	}
}

func (o *operand) settled() bool {
	return o.every && len(o.ways[No]) > 0 || !o.every && o.verdict == Yes
}

// operand reads a leaf of a set's expression, or a relation if the leaf is nil. What cannot be read is Undecided.
func (e *explainer) operand(set tuple.Subject, leaf *schema.Expr) *operand {
	key := operandKey{set, leaf}
	if o := e.operands[key]; o != nil {
		return o
	}
	o := &operand{every: leaf != nil && leaf.Op == schema.OpArrowAll}
	if e.err == nil {
		e.err = e.read(o, set, leaf)
	}
	if e.err != nil {
		return &operand{verdict: Undecided}
	}
	e.operands[key] = o
	if e.ways += 1 + len(slices.Concat(o.ways[:]...)); e.ways > maxWays {
		e.err = errTooManyWays
	}
	return o
}

func (e *explainer) read(o *operand, set tuple.Subject, leaf *schema.Expr) error {
	subject, relation := e.request.Subject, set.Relation
	switch {
	case leaf == nil:
	case leaf.Op == schema.OpRef:
		return e.judge(o, []way{{to: tuple.Subject{Object: set.Object, Relation: leaf.Name}, condition: Outcome{Verdict: Yes}}})
	case leaf.Op == schema.OpSelf && subject == tuple.Subject{Object: set.Object}:
		o.verdict = Yes
		return nil
	case leaf.Op == schema.OpSelf, leaf.Op == schema.OpNil:
		return nil
	default:
		relation = leaf.Name
	}
	r := e.Snapshot.Plan.Type(set.Type).Relation(relation)
	for _, kind := range slices.Concat(r.Direct, r.Usersets) {
		filter, target := kind.Filter(), kind.Userset
		filter.ResourceID = set.ID
		if leaf != nil {
			target = kind.Subject.Relation(leaf.Target)
		}
		names := leaf == nil && target == nil && kind.Subject.Name == subject.Type && subject.Relation == ""
		if names {
			filter.SubjectID = cmp.Or(filter.SubjectID, subject.ID)
		} else if target == nil && !o.every {
			continue
		}
		if err := e.follow(o, filter, target, names); err != nil {
			return err
		}
	}
	return nil
}

// follow adds the relationships that a filter selects. They either name the subject, or lead to the target if there is one.
func (e *explainer) follow(o *operand, filter tuple.Filter, target *plan.Relation, names bool) error {
	for after := replica.Cursor(""); !o.settled(); {
		relationships, next, err := e.Replica.Scan(e.ctx, e.Snapshot, filter, after, page)
		ways := make([]way, len(relationships))
		for i, t := range relationships {
			ways[i] = way{relationship: &t, condition: e.condition(t.Payload)}
			if target != nil {
				ways[i].to = tuple.Subject{Object: t.Subject.Object, Relation: target.Name}
			} else if names {
				ways[i].beyond.Verdict = Yes
			}
		}
		if err == nil {
			err = e.judge(o, ways)
		}
		if after = next; err != nil || next == "" {
			return err
		}
	}
	return nil
}

// judge checks the sets that some ways lead to, and adds the ways.
func (e *explainer) judge(o *operand, ways []way) error {
	var requests []check.Request
	for _, w := range ways {
		if w.leads() {
			r := *e.request
			r.Resource, r.Permission = w.to.Object, w.to.Relation
			requests = append(requests, r)
		}
	}
	outcomes, err := e.Checker.CheckAll(e.ctx, e.Snapshot, requests)
	if err != nil {
		return err
	}
	for _, w := range ways {
		if w.leads() {
			switch err := outcomes[0].Err; status.Code(err) {
			case codes.OK:
				w.beyond = outcomeOf(outcomes[0].Result)
			case codes.FailedPrecondition, codes.InvalidArgument:
				w.beyond.Verdict = Undecided
			default:
				return err
			}
			outcomes = outcomes[1:]
		}
		o.add(&w)
	}
	return nil
}

func (e *explainer) condition(p tuple.Payload) Outcome {
	if p.Caveat == "" {
		return Outcome{Verdict: Yes}
	}
	switch outcome, err := e.Snapshot.Schema.Caveat(p.Caveat).Compiled.EvalPausing(e.ctx.Err, p.Context, e.request.Context); {
	case err != nil:
		return Outcome{Verdict: Undecided}
	case len(outcome.Missing) > 0:
		return Outcome{Conditional, outcome.Missing}
	case outcome.Holds:
		return Outcome{Verdict: Yes}
	}
	return Outcome{Verdict: No}
}
