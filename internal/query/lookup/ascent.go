package lookup

import (
	"context"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
)

// ascent walks from a subject up to the resources on which it may have a permission. It yields each
// candidate once, in an order that depends only on the query, the snapshot and its cut. So a count
// of candidates is a position that any node can return to.
//
// It goes on from a userset that it reached through an intersection, an exclusion or a condition only after a check.
// So a grant whose role lacks the permission ends there, and what lies under one that has it needs no checks.
type ascent struct {
	frontier
	levels
	judge
	strategy
	order order
	// seen holds the usersets whose probes are queued, and how the walk came to each. Objects that nothing points to, which most
	// documents are, are never in it.
	seen     map[tuple.Subject]*origin
	distinct *stretches
	// doubtful holds the usersets that await their checks.
	doubtful []question

	// pending holds the candidates that are found but not yet taken; position counts those taken.
	pending  []candidate
	position uint64
	// resumesAt is the position after which the present page begins.
	resumesAt uint64
}

type candidate struct {
	id   string
	role role
	// held is as in question.
	held   operand
	origin *origin
	// denied is set if it only holds a place in the order.
	denied bool
}

func memberOf(set tuple.Subject) schema.Member {
	return schema.Member{Type: set.Type, Name: set.Relation}
}

func (c *call) newAscent(q ResourcesQuery) *ascent {
	p := newPlan(c.snapshot.Schema, schema.Member{Type: q.Type, Name: q.Permission}, c.hasMany)
	a := &ascent{judge: newJudge(p, q, c.graph.Cluster()), order: order{kind: orderAt(c.snapshot)}, distinct: newStretches(c.sizes.distinct)}
	a.start()
	return a
}

func (a *ascent) start() {
	a.frontier, a.levels, a.seen, a.doubtful = frontier{}, levels{}, map[tuple.Subject]*origin{}, nil
	a.restart(a.query.Type, a.order.kind)
	subject := a.query.Subject
	a.reach(subject.Object, subject.Relation, wholeAnswer, operand{}, nil)
	a.refill(1)
	if subject.Relation == "" {
		a.push(appendLists(nil, a.plan.wildcards[subject.Type], tuple.Wildcard, wholeAnswer)...)
	}
}

// reach notes that the subject may be in object#name. The other arguments are as in candidate.
func (a *ascent) reach(object tuple.Object, name string, r role, held operand, o *origin) {
	if _, seen := a.seen[tuple.Subject{Object: object, Relation: name}]; seen {
		return // So is all that it leads to.
	}
	if r&sufficient != 0 {
		held = operand{name: name}
	}
	if object == a.query.Subject.Object {
		held, o = operand{}, nil // A userset is in itself whatever its expression says, which only a whole check knows.
	}
	var onward []reached
	for _, implied := range a.plan.closure(schema.Member{Type: object.Type, Name: name}) {
		member, r := schema.Member{Type: object.Type, Name: implied.leads}, r&implied.role
		if member == a.plan.goal {
			a.offer(candidate{id: object.ID, role: r, held: held, origin: o})
		}
		if a.plan.probes[member] == nil {
			continue
		}
		set := tuple.Subject{Object: object, Relation: implied.leads}
		if _, seen := a.seen[set]; seen {
			continue
		}
		a.seen[set] = o
		if a.heldBytes += seenBytes + len(object.ID); r&sufficient == 0 {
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
	twins := append([]*list{l}, l.twins...)
	origins, seen := make([]*origin, len(twins)), len(a.seen)
	for i := 0; i < len(twins) && len(l.rows) > 0; i++ {
		origins[i] = a.originOf(twins[i])
	}
	a.work += len(l.rows) * len(twins)
	err := a.follow(l, func(far tuple.Object, conditional bool) error {
		for i, twin := range twins {
			if conditional {
				a.reach(far, twin.leads, twin.role&^sufficient, operand{}, origins[i])
			} else {
				a.reach(far, twin.leads, twin.role, twin.held, origins[i])
			}
		}
		return c.keepUp(ctx, a.sizeBytes())
	})
	if len(a.seen) > seen {
		a.heldBytes += len(twins) * originBytes
	}
	return err
}

// settle checks some doubtful usersets, and goes on from those that the subject may be in.
func (a *ascent) settle(ctx context.Context, c *call) error {
	questions := a.doubtful[:min(len(a.doubtful), c.sizes.chunk)]
	a.doubtful, a.work = a.doubtful[len(questions):], a.work+len(questions)*readWork
	outcomes, err := a.answer(ctx, c, questions)
	if err != nil {
		return err
	}
	for i, outcome := range outcomes {
		set := questions[i].set
		switch {
		case outcome.Err != nil && !undefined(outcome.Err):
			return outcome.Err
		case isAnswer(outcome, check.Yes):
			a.enqueue(reached{set, wholeAnswer})
		case isAnswer(outcome, check.No):
			a.learn(set, outcome)
		default:
			a.learn(set, outcome)
			a.enqueue(reached{set, wholeAnswer &^ sufficient})
		}
	}
	return nil
}

// advance reads until some candidate is pending, or none is left.
func (a *ascent) advance(ctx context.Context, c *call) error {
	for len(a.pending) == 0 {
		if len(a.queue)+len(a.doubtful)+len(a.waiting)+len(a.deep) == 0 || a.distinct.isDone() {
			if a.census.hasBegunChecks() {
				a.endCensus()
				continue
			}
			if !a.distinct.nextPass() {
				return nil
			}
			a.start()
			continue
		}
		if err := c.page(ctx, func() error { return a.takeTurn(ctx, c) }); err != nil {
			return err
		}
		if err := c.charge(ctx, a.sizeBytes()); err != nil {
			return err
		}
	}
	return nil
}

func (a *ascent) sizeBytes() int {
	return a.heldBytes + a.census.sizeBytes + a.distinct.sizeBytes() + len(a.pending)*seenBytes + a.plan.closureRules*ruleBytes + a.known.SizeBytes()
}

// take drops the first n pending candidates.
func (a *ascent) take(n int) {
	a.pending = a.pending[n:]
	a.position += uint64(n)
}
