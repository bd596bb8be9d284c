package lookup

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// descent walks from a permission down through every userset that bears on it, each once. What it finds
// are the leaves: the lists that name subjects of the wanted kind. It reads only their first pages.
type descent struct {
	frontier
	circuit
	schema *schema.Schema
	// wanted is the subjects' type, and their relation if they are usersets.
	wanted schema.Member
	gateOf map[tuple.Subject]gateID
	leaves []*list
}

// descend returns the leaves that can matter, each with its role and with its region as its gate, and the circuit that they feed.
// If the walk is long and the subjects that could be in the answer are few, it returns those instead, as if one leaf held them.
func (c *call) descend(ctx context.Context, q SubjectsQuery) (leaves []*list, _ *circuit, _ error) {
	d := newDescent(c.snapshot.Schema, q)
	d.push(d.visit(nil, q.Resource, q.Permission, 0)...)
	counted, counts := census{}, false
	for isPatient := true; len(d.queue) > 0; {
		if isPatient && d.work > c.sizes.patience {
			counted, counts = censusOfSubjects(d.schema, q)
			isPatient = false
		}
		err := c.page(ctx, func() error {
			switch {
			case !counts:
			case counted.isDue(d.work):
				return counted.read(ctx, c)
			case counted.isWorthChecking(d.work):
				counted.ids = append(counted.ids, unnamedID)
				counted.beginChecks(func(id string) bool { return id == tuple.Wildcard })
				return nil
			case counted.mayCheck(d.work):
				return counted.check(ctx, c, q.request)
			case counted.isChecked() && counted.truths[unnamedID] == False: // Only a walk can tell whom to list beside a wildcard.
				d.adopt(q, &counted)
				return nil
			}
			return d.step(ctx, c, d.read)
		})
		if err != nil {
			return nil, nil, err
		}
		if err := c.charge(ctx, d.sizeBytes()+counted.sizeBytes); err != nil {
			return nil, nil, err
		}
	}
	d.analyze()
	for _, l := range d.leaves {
		l.role, l.gate = d.gates[l.gate].role, d.gates[l.gate].region
	}
	return slices.DeleteFunc(d.leaves, func(l *list) bool { return l.role == 0 }), new(d.circuit), nil
}

func newDescent(s *schema.Schema, q SubjectsQuery) *descent {
	return &descent{
		circuit: circuit{gates: []gate{{operator: union}}}, gateOf: map[tuple.Subject]gateID{},
		schema: s, wanted: schema.Member{Type: q.SubjectType, Name: q.SubjectRelation},
	}
}

// adopt ends the walk, and takes the subjects that a census has checked in place of its leaves.
func (d *descent) adopt(q SubjectsQuery, checked *census) {
	leaf := &list{opened: true}
	for _, id := range checked.ids {
		switch checked.truths[id] {
		case True:
			leaf.rows = append(leaf.rows, row{id: id})
		case Unknown:
			leaf.rows = append(leaf.rows, row{id: id, condition: "of " + id}) // So it is a class of its own, and takes a whole check.
		case False:
		}
	}
	*d = *newDescent(d.schema, q)
	d.addLeaf(leaf)
}

func (d *descent) sizeBytes() int { return d.heldBytes + len(d.gates)*gateBytes }

func (d *descent) read(ctx context.Context, c *call, l *list) error {
	if d.work += len(l.rows); l.leads == "" {
		d.addLeaf(l)
		return nil
	}
	return d.follow(l, func(far tuple.Object, conditional bool) error {
		to := l.gate
		if conditional {
			to = d.add(opaque, to)
		}
		d.push(d.visit(nil, far, l.leads, to)...)
		return c.keepUp(ctx, d.sizeBytes())
	})
}

func (d *descent) addLeaf(l *list) {
	if len(l.rows) == 0 {
		return
	}
	l.gate = d.add(union, l.gate)
	switch first := l.rows[0]; {
	case first.id != tuple.Wildcard:
		d.gates[l.gate].facts = possible
	case first.condition != "":
		d.gates[l.gate].facts = possible | public
	default:
		d.gates[l.gate].facts = possible | public | universal
	}
	d.leaves = append(d.leaves, l)
	d.heldBytes += listBytes + l.rowsBytes()
}

// visit makes object#name an input of a gate, and appends the lists that must be read to learn who is in it.
func (d *descent) visit(lists []*list, object tuple.Object, name string, to gateID) []*list {
	set, member := tuple.Subject{Object: object, Relation: name}, schema.Member{Type: object.Type, Name: name}
	if id, seen := d.gateOf[set]; seen {
		d.connect(id, to)
		d.heldBytes += gateBytes / 2
		return lists
	}
	id := d.add(union, to)
	d.gateOf[set] = id
	d.heldBytes += seenBytes + len(object.ID)
	if member == d.wanted { // A userset is in itself.
		d.addLeaf(&list{gate: id, rows: []row{{id: object.ID}}})
	}
	relation := d.schema.Member(member)
	if relation.Expr != nil {
		return d.expression(lists, object, relation.Expr, id)
	}
	for _, l := range formLists(object, relation) {
		if l.gate = id; l.leads != "" || d.wanted == (schema.Member{Type: l.filter.SubjectType}) {
			lists = append(lists, l)
		}
	}
	return lists
}

// expression is visit for a part of a permission. The gate that it feeds is a union.
func (d *descent) expression(lists []*list, object tuple.Object, e *schema.Expr, to gateID) []*list {
	switch e.Op {
	case schema.OpRef:
		return d.visit(lists, object, e.Name, to)
	case schema.OpSelf:
		if d.wanted == (schema.Member{Type: object.Type}) {
			d.addLeaf(&list{gate: to, rows: []row{{id: object.ID}}})
		}
	case schema.OpArrowAll:
		to = d.add(opaque, to)
		fallthrough
	case schema.OpArrow:
		for _, l := range arrowLists(d.schema, object, e) {
			l.gate, lists = to, append(lists, l)
		}
	case schema.OpUnion:
		for _, arg := range e.Args {
			lists = d.expression(lists, object, arg, to)
		}
	case schema.OpIntersect, schema.OpExclude:
		both := d.add(intersection, to)
		for i, arg := range e.Args {
			operand := both
			if e.Op == schema.OpExclude && i > 0 {
				operand = d.add(negation, both)
			}
			lists = d.expression(lists, object, arg, d.add(union, operand))
		}
	}
	return lists
}

// arrowLists returns a list for each type that an arrow can lead to from an object.
func arrowLists(s *schema.Schema, object tuple.Object, arrow *schema.Expr) []*list {
	var lists []*list
	for _, target := range s.Targets(object.Type, arrow) {
		filter := tuple.Filter{ResourceType: object.Type, ResourceID: object.ID, Relation: arrow.Name, SubjectType: target.Type}
		lists = append(lists, &list{filter: filter, leads: arrow.Target})
	}
	return lists
}

// formLists returns a list for each type and userset that object#relation allows.
func formLists(object tuple.Object, relation *schema.Relation) []*list {
	var lists []*list
	seen := map[schema.Member]bool{}
	for _, a := range relation.Allowed {
		filter := tuple.Filter{
			ResourceType: object.Type, ResourceID: object.ID, Relation: relation.Name,
			SubjectType: a.Type, SubjectRelation: a.Relation, HasSubjectRelation: true,
		}
		if form := (schema.Member{Type: a.Type, Name: a.Relation}); !seen[form] {
			seen[form] = true
			lists = append(lists, &list{leads: a.Relation, filter: filter})
		}
	}
	return lists
}
