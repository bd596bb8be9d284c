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
	// barred is set if the subject is not in the set that it leads to, but would be without bans and conditions.
	barred bool
}

// nearness is greater for a way that comes nearer to holding.
func (w *way) nearness() int {
	if w.barred {
		return 1
	}
	return 2 * int(w.beyond.Verdict)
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
	// unread is set if reading stopped before the last relationship, since the verdict was settled.
	unread bool
	// whole has it read to the end, and keep every way that may hold.
	whole bool
}

type operandKey struct {
	set   tuple.Subject
	leaf  *schema.Expr
	whole bool
}

// add keeps the ways that come nearest to holding, so that one that only a ban or a condition closes is not lost.
func (o *operand) add(w *way) {
	v := w.verdict()
	ways := append(o.ways[v], w)
	if len(ways) > keptWays && (!o.whole || v < Conditional) {
		slices.SortStableFunc(ways, func(a, b *way) int { return cmp.Compare(b.nearness(), a.nearness()) })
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
	if o.every {
		return len(o.ways[No]) > 0
	}
	return !o.whole && o.verdict == Yes
}

// operand reads a leaf of a set's expression, or a relation if the leaf is nil. What cannot be read is Undecided.
func (e *explainer) operand(set tuple.Subject, leaf *schema.Expr) *operand {
	return e.operandOf(operandKey{set: set, leaf: leaf})
}

func (e *explainer) operandOf(key operandKey) *operand {
	if o := e.operands[key]; o != nil {
		return o
	}
	o := &operand{every: key.leaf != nil && key.leaf.Op == schema.OpArrowAll, whole: key.whole}
	if e.err == nil {
		e.err = e.read(o, key.set, key.leaf)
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
		if e.ways+len(o.ways[Yes])+len(o.ways[Conditional]) > maxWays {
			return errTooManyWays
		}
	}
	o.unread = true
	return nil
}

// judge checks the sets that some ways lead to, and adds the ways.
func (e *explainer) judge(o *operand, ways []way) error {
	leading := pointersTo(ways, (*way).leads)
	outcomes, err := e.checkAll(leading, false)
	for i, outcome := range outcomes {
		leading[i].beyond = outcome
	}
	denied := pointersTo(ways, func(w *way) bool { return w.leads() && w.beyond.Verdict == No && !e.isPlain(memberOf(w.to)) })
	if err == nil {
		outcomes, err = e.checkAll(denied, true)
	}
	if err != nil {
		return err
	}
	for i, outcome := range outcomes {
		denied[i].barred = outcome.Verdict == Yes
	}
	for _, w := range ways {
		o.add(&w)
	}
	return nil
}

func pointersTo(ways []way, wanted func(*way) bool) (some []*way) {
	for i := range ways {
		if wanted(&ways[i]) {
			some = append(some, &ways[i])
		}
	}
	return some
}

// checkAll checks the sets that some ways lead to.
func (e *explainer) checkAll(ways []*way, lenient bool) ([]Outcome, error) {
	requests := make([]check.Request, len(ways))
	for i, w := range ways {
		r := &requests[i]
		*r = *e.request
		r.Resource, r.Permission, r.Lenient = w.to.Object, w.to.Relation, lenient
	}
	checked, err := e.Checker.CheckAll(e.ctx, e.Snapshot, requests)
	if err != nil {
		return nil, err
	}
	outcomes := make([]Outcome, len(ways))
	for i, c := range checked {
		switch status.Code(c.Err) {
		case codes.OK:
			outcomes[i] = outcomeOf(c.Result)
		case codes.FailedPrecondition, codes.InvalidArgument:
			outcomes[i].Verdict = Undecided
		default:
			return nil, c.Err
		}
	}
	return outcomes, nil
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
