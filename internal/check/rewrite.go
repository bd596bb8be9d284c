package check

import (
	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/replica"
	"quillhouse.example/pemba/internal/schema"
	"quillhouse.example/pemba/internal/store"
	"quillhouse.example/pemba/internal/tuple"
)

// scannedSubjects is how many plain subjects of one relation are read in order before a point read is cheaper.
const scannedSubjects = 16

// rewriter turns one subproblem into a formula, from this node's disk.
type rewriter struct {
	snapshot *replica.Snapshot
	subject  tuple.Subject
	context  map[string]any
	object   tuple.Object
	// edges holds, by relation, the live relationships of the object that can matter to the subject.
	edges map[string][]tuple.Tuple
}

func (e *Engine) rewrite(q *query, goal tuple.Subject) (*formula, error) {
	relation := q.snapshot.Schema.Definition(goal.Type).Relation(goal.Relation)
	if relation == nil {
		return truth(false), nil
	}
	r := rewriter{snapshot: q.snapshot, subject: q.Subject, context: q.context, object: goal.Object}
	if err := r.read(e.replica, relation); err != nil {
		return nil, err
	}
	if relation.Expr == nil {
		return r.direct(relation.Name), nil
	}
	return r.expression(relation.Expr), nil
}

// read fills edges in one pass over the object, and probes the relations that are too long for that.
func (r *rewriter) read(source *replica.Replica, relation *schema.Relation) error {
	wanted, followed := map[string]bool{relation.Name: true}, map[string]bool{}
	relation.Expr.Walk(func(x *schema.Expr) {
		wanted[x.Name] = true
		followed[x.Name] = followed[x.Name] || x.Op == schema.OpArrow || x.Op == schema.OpArrowAll
	})
	r.edges = map[string][]tuple.Tuple{}
	keep := func(relation string, subject tuple.Subject, payload tuple.Payload) {
		if !payload.ExpiredAt(r.snapshot.Time) {
			r.edges[relation] = append(r.edges[relation], tuple.Tuple{Key: tuple.Key{Subject: subject}, Payload: payload})
		}
	}
	id := source.Cluster().Of(r.object)
	var long []string
	seen := 0
	err := source.Edges(store.ByResource, r.object.Type, id, r.snapshot.Revision, func(edge *store.Edge) store.Step {
		if edge.NewRun {
			seen = 0
		}
		seen++
		if !wanted[string(edge.Relation)] {
			return store.SkipRun
		}
		if len(edge.SubjectRelation) == 0 && !followed[string(edge.Relation)] {
			switch peer := string(edge.PeerID); {
			case string(edge.PeerType) != r.subject.Type || r.subject.Relation != "":
				return store.SkipRun
			case peer == r.subject.ID || peer == tuple.Wildcard:
			case seen < scannedSubjects:
				return store.Next
			default:
				long = append(long, string(edge.Relation))
				return store.SkipRun
			}
		}
		peer := tuple.Object{Type: string(edge.PeerType), ID: string(edge.PeerID)}
		keep(string(edge.Relation), tuple.Subject{Object: peer, Relation: string(edge.SubjectRelation)}, edge.Payload)
		return store.Next
	})
	if err != nil {
		return err
	}
	for _, relation := range long {
		payload, found, err := source.Lookup(r.object.Type, id, relation, r.subject, r.snapshot.Revision)
		if err != nil {
			return err
		}
		if found {
			keep(relation, r.subject, payload)
		}
	}
	return nil
}

func (r *rewriter) expression(x *schema.Expr) *formula {
	args := make([]*formula, len(x.Args))
	for i, arg := range x.Args {
		args[i] = r.expression(arg)
	}
	switch x.Op {
	case schema.OpSelf:
		return truth(r.subject == tuple.Subject{Object: r.object})
	case schema.OpRef:
		ref := tuple.Subject{Object: r.object, Relation: x.Name}
		if ref != r.subject && r.snapshot.Schema.Definition(ref.Type).Relation(ref.Relation).Expr == nil {
			return r.direct(x.Name)
		}
		return r.goal(ref)
	case schema.OpArrow, schema.OpArrowAll:
		return r.arrow(x)
	case schema.OpUnion:
		return combine(gateAny, args...)
	case schema.OpIntersect:
		return combine(gateAll, args...)
	case schema.OpExclude:
		return combine(gateAll, args[0], negate(args[1]))
	default:
		return truth(false)
	}
}

// goal refers to a subproblem. A userset is a member of itself.
func (r *rewriter) goal(set tuple.Subject) *formula {
	if set == r.subject {
		return truth(true)
	}
	return &formula{Gate: gateGoal, Goal: set}
}

func (r *rewriter) direct(relation string) *formula {
	var ways []*formula
	for _, t := range r.edges[relation] {
		everyone := tuple.Subject{Object: tuple.Object{Type: r.subject.Type, ID: tuple.Wildcard}}
		switch {
		case t.Subject == r.subject, t.Subject == everyone && r.subject.Relation == "":
			ways = append(ways, r.condition(t.Payload))
		case t.Subject.Relation != "":
			ways = append(ways, combine(gateAll, r.condition(t.Payload), r.goal(t.Subject)))
		}
	}
	return combine(gateAny, ways...)
}

func (r *rewriter) arrow(x *schema.Expr) *formula {
	var steps []*formula
	for _, t := range r.edges[x.Name] {
		target := truth(false)
		if r.snapshot.Schema.Definition(t.Subject.Type).Relation(x.Target) != nil {
			target = r.goal(tuple.Subject{Object: t.Subject.Object, Relation: x.Target})
		}
		steps = append(steps, combine(gateAll, r.condition(t.Payload), target))
	}
	if x.Op == schema.OpArrowAll && len(steps) > 0 {
		return combine(gateAll, steps...)
	}
	return combine(gateAny, steps...)
}

func (r *rewriter) condition(p tuple.Payload) *formula {
	if p.Caveat == "" {
		return truth(true)
	}
	outcome, err := r.snapshot.Schema.Caveat(p.Caveat).Compiled.Eval(p.Context, r.context)
	if err != nil {
		return constant(value{Answer: Conditional, Broken: fault.From(err)})
	}
	if len(outcome.Missing) > 0 {
		return constant(value{Answer: Conditional, Missing: outcome.Missing})
	}
	return truth(outcome.Holds)
}
