package lookup

import (
	"context"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// ascent walks from a subject up to the resources on which it may have a permission. It yields each
// candidate once, in an order that depends only on the query and the snapshot. So a count of
// candidates is a position that any node can return to.
type ascent struct {
	frontier
	plan    *plan
	subject tuple.Subject
	// seen holds the usersets whose probes are queued. Objects that nothing points to, which most
	// documents are, are never in it.
	seen     map[tuple.Subject]struct{}
	distinct *distinct

	// pending holds the candidates that are found but not yet taken; position counts those taken.
	pending  []candidate
	position uint64
}

type candidate struct {
	id   string
	role role
}

func (c *call) newAscent(q ResourcesQuery) *ascent {
	a := &ascent{
		plan:    newPlan(c.snapshot.Schema, schema.Member{Type: q.Type, Name: q.Permission}),
		subject: q.Subject, distinct: newDistinct(c.sizes.distinct),
	}
	a.start()
	return a
}

func (a *ascent) start() {
	a.frontier, a.seen = frontier{}, map[tuple.Subject]struct{}{}
	a.reach(a.subject.Object, a.subject.Relation, wholeAnswer)
	if a.subject.Relation == "" {
		a.push(appendLists(nil, a.plan.wildcards[a.subject.Type], tuple.Wildcard, wholeAnswer)...)
	}
}

// reach notes that the subject may be in object#name.
func (a *ascent) reach(object tuple.Object, name string, r role) {
	var lists []*list
	for _, implied := range a.plan.closure(schema.Member{Type: object.Type, Name: name}) {
		member := schema.Member{Type: object.Type, Name: implied.leads}
		if member == a.plan.goal && a.distinct.first(object.ID) {
			a.pending = append(a.pending, candidate{object.ID, r & implied.role})
		}
		probes := a.plan.probes[member]
		if probes == nil {
			continue
		}
		set := tuple.Subject{Object: object, Relation: implied.leads}
		if _, seen := a.seen[set]; !seen {
			a.seen[set] = struct{}{}
			a.heldBytes += seenBytes + len(object.ID)
			lists = appendLists(lists, probes, object.ID, r&implied.role)
		}
	}
	a.push(lists...)
}

func appendLists(lists []*list, probes []rule, subjectID string, r role) []*list {
	for _, probe := range probes {
		probe.filter.SubjectID = subjectID
		lists = append(lists, &list{filter: probe.filter, leads: probe.leads, role: r & probe.role})
	}
	return lists
}

// advance reads until some candidate is pending, or none is left.
func (a *ascent) advance(ctx context.Context, c *call) error {
	for len(a.pending) == 0 {
		if len(a.queue) == 0 {
			if !a.distinct.nextPass() {
				return nil
			}
			a.start()
			continue
		}
		err := c.page(ctx, func() error {
			return a.step(ctx, c, func(l *list) {
				a.follow(l, func(far tuple.Object, r role) { a.reach(far, l.leads, r) })
			})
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
	return a.heldBytes + len(a.distinct.seen)*digestBytes + len(a.pending)*seenBytes
}

// take drops the first n pending candidates.
func (a *ascent) take(n int) {
	a.pending = a.pending[n:]
	a.position += uint64(n)
}
