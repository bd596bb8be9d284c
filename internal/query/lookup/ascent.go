package lookup

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/storage/replica"
)

// ascent walks from a subject up to the resources on which it may have a permission. It yields each
// candidate once, in an order that depends only on the query and the snapshot. So a count of
// candidates is a position that any node can return to.
//
// It goes on from a userset that it reached through an intersection, an exclusion or a condition only after a check.
// So a grant whose role lacks the permission ends there, and what lies under one that has it needs no checks.
type ascent struct {
	frontier
	levels
	plan  *plan
	query ResourcesQuery
	// seen holds the usersets whose probes are queued. Objects that nothing points to, which most
	// documents are, are never in it.
	seen     map[tuple.Subject]struct{}
	distinct *distinct
	// doubtful holds the usersets that await their checks.
	doubtful []question
	// known holds the outcomes of the usersets that the walk has passed, at its snapshot. A check ends at those.
	// Otherwise each check down a chain would pass through all that is above it.
	known   *eval.Known
	cluster *ident.Cluster

	// pending holds the candidates that are found but not yet taken; position counts those taken.
	pending  []candidate
	position uint64
}

type candidate struct {
	id   string
	role role
	// held is as in question.
	held operand
	// arrow is the list that it was found in, if that has a from.
	arrow *list
}

// order is a way to walk. It starts every position among resources.
type order byte

const (
	// unpruned checks only the resources. It is for snapshots that nodes of format.Level1 may walk too.
	unpruned order = iota + 1
	pruned
	// byLevel is pruned too, and reads all that is nearer before anything farther.
	byLevel
	// byCounts goes by level too, and judges a relation public by the wildcards that it has, not by those that it allows.
	byCounts
)

func orderAt(s *replica.Snapshot) order {
	switch {
	case s.Format < format.Level2:
		return unpruned
	case s.Format < format.Level3:
		return pruned
	case s.Format < format.Level4:
		return byLevel
	}
	return byCounts
}

func memberOf(set tuple.Subject) schema.Member {
	return schema.Member{Type: set.Type, Name: set.Relation}
}

func (c *call) newAscent(q ResourcesQuery) *ascent {
	a := &ascent{
		plan:  newPlan(c.snapshot.Schema, schema.Member{Type: q.Type, Name: q.Permission}, orderAt(c.snapshot), c.hasMany),
		query: q, distinct: newDistinct(c.sizes.distinct), known: new(eval.Known), cluster: c.graph.Cluster(),
	}
	a.start()
	return a
}

func (a *ascent) start() {
	a.frontier, a.levels, a.seen = frontier{}, levels{}, map[tuple.Subject]struct{}{}
	subject := a.query.Subject
	a.reach(subject.Object, subject.Relation, wholeAnswer, operand{}, nil)
	a.refill(1)
	if subject.Relation == "" {
		a.push(appendLists(nil, a.plan.wildcards[subject.Type], tuple.Wildcard, wholeAnswer)...)
	}
}

// reach notes that the subject may be in object#name. The other arguments are as in candidate.
func (a *ascent) reach(object tuple.Object, name string, r role, held operand, arrow *list) {
	if _, seen := a.seen[tuple.Subject{Object: object, Relation: name}]; seen {
		return // So is all that it leads to.
	}
	if r&sufficient != 0 {
		held = operand{name: name}
	}
	if object == a.query.Subject.Object {
		held = operand{} // A userset is in itself whatever its expression says, which only a whole check knows.
	}
	var onward []reached
	for _, implied := range a.plan.closure(schema.Member{Type: object.Type, Name: name}) {
		member, r := schema.Member{Type: object.Type, Name: implied.leads}, r&implied.role
		if member == a.plan.goal && a.distinct.first(object.ID) {
			a.pending = append(a.pending, candidate{object.ID, r, held, arrow})
		}
		if a.plan.probes[member] == nil {
			continue
		}
		set := tuple.Subject{Object: object, Relation: implied.leads}
		if _, seen := a.seen[set]; seen {
			continue
		}
		a.seen[set] = struct{}{}
		if a.heldBytes += seenBytes + len(object.ID); r&sufficient == 0 && a.plan.order >= pruned {
			a.doubtful = append(a.doubtful, question{set, held})
		} else {
			onward = append(onward, reached{set, r})
		}
	}
	a.enqueue(onward...)
}

func appendLists(lists []*list, probes []rule, subjectID string, r role) []*list {
	for _, probe := range probes {
		probe.filter.SubjectID = subjectID
		l := &list{filter: probe.filter, leads: probe.leads, role: r & probe.role, from: probe.from}
		if r&sufficient != 0 {
			l.held = probe.arrow
		}
		lists = append(lists, l)
	}
	return lists
}

func (a *ascent) read(ctx context.Context, c *call, l *list) error {
	var arrow *list
	if l.from != "" {
		arrow = l
	}
	return a.follow(l, func(far tuple.Object, conditional bool) error {
		if conditional {
			a.reach(far, l.leads, l.role&^sufficient, operand{}, arrow)
		} else {
			a.reach(far, l.leads, l.role, l.held, arrow)
		}
		return c.keepUp(ctx, a.sizeBytes())
	})
}

// settle checks some doubtful usersets, and goes on from those that the subject may be in.
func (a *ascent) settle(ctx context.Context, c *call) error {
	questions := a.doubtful[:min(len(a.doubtful), c.sizes.chunk)]
	a.doubtful = a.doubtful[len(questions):]
	outcomes, err := a.answer(ctx, c, c.snapshot, questions)
	if err != nil {
		return err
	}
	for i, outcome := range outcomes {
		set, r := questions[i].set, wholeAnswer&^sufficient
		switch {
		case outcome.Err != nil && !undefined(outcome.Err):
			return outcome.Err
		case status.Code(outcome.Err) == codes.InvalidArgument:
			a.learn(set, eval.Fact{Verdict: eval.Open, Err: outcome.Err})
		case outcome.Err != nil: // It depends on its own negation.
		case outcome.Answer == check.Conditional:
			a.learn(set, eval.Fact{Verdict: eval.Open, Missing: outcome.Missing})
		case outcome.Answer == check.No:
			a.learn(set, eval.Fact{Verdict: eval.No})
			continue
		case outcome.Answer == check.Yes:
			r = wholeAnswer
		}
		a.enqueue(reached{set, r})
	}
	return nil
}

func (a *ascent) learn(set tuple.Subject, f eval.Fact) {
	a.known.Add(a.cluster.Of(set.Object), set.Relation, f)
}

// request returns the check of a userset at a snapshot, with what the walk knows if that is the walk's own.
// A check with facts cannot be decided in a batch, so it gets them only if it could use them.
func (a *ascent) request(c *call, at *replica.Snapshot, set tuple.Subject) check.Request {
	r := a.query.request(set)
	if at.Revision == c.snapshot.Revision && a.plan.meetsWalk(memberOf(set)) {
		r.Known = a.known
	}
	return r
}

// undefined reports whether a check failed as it would on any node, in a way that need not fail the checks above it:
// on a condition, or on its own negation.
func undefined(err error) bool {
	s := status.Convert(err)
	return s.Code() == codes.InvalidArgument || s.Code() == codes.FailedPrecondition && fault.ReasonOf(s) == ""
}

// advance reads until some candidate is pending, or none is left.
func (a *ascent) advance(ctx context.Context, c *call) error {
	for len(a.pending) == 0 {
		if len(a.queue)+len(a.doubtful)+len(a.present)+len(a.next) == 0 {
			if !a.distinct.nextPass() {
				return nil
			}
			a.start()
			continue
		}
		err := c.page(ctx, func() error {
			if len(a.doubtful) > 0 {
				return a.settle(ctx, c)
			}
			for width := range c.sizes.chunk {
				a.refill(width + 1)
				if err := c.keepUp(ctx, a.sizeBytes()); err != nil {
					return err
				}
			}
			return a.step(ctx, c, a.read)
		})
		if err != nil {
			return err
		}
		if err := c.charge(ctx, a.sizeBytes()); err != nil {
			return err
		}
	}
	return nil
}

func (a *ascent) sizeBytes() int {
	return a.heldBytes + len(a.distinct.seen)*digestBytes + len(a.pending)*seenBytes + a.plan.closureRules*ruleBytes + a.known.SizeBytes()
}

// take drops the first n pending candidates.
func (a *ascent) take(n int) {
	a.pending = a.pending[n:]
	a.position += uint64(n)
}
