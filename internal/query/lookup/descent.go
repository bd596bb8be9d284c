package lookup

import (
	"context"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// descent walks from a permission down through every userset that bears on it. What it finds are
// the leaves: the lists that name subjects of the wanted kind. It reads only their first pages.
type descent struct {
	frontier
	schema *schema.Schema
	// wanted is the subjects' type, and their relation if they are usersets.
	wanted schema.Member
	// roles holds all that is known of each userset and arrow. One is walked again if that grows.
	roles  map[node]role
	leaves []*list
	// leafOf holds the leaves by the userset that they belong to.
	leafOf map[node]*list
	// public is set once a leaf that helps holds the wildcard.
	public bool
}

// node is object#relation or, if target is set, the arrow relation->target on the object.
type node struct {
	object           tuple.Object
	relation, target string
}

func (c *call) descend(ctx context.Context, q SubjectsQuery) (*descent, error) {
	d := &descent{
		schema: c.snapshot.Schema, wanted: schema.Member{Type: q.SubjectType, Name: q.SubjectRelation},
		roles: map[node]role{}, leafOf: map[node]*list{},
	}
	d.push(d.visit(nil, q.Resource, q.Permission, wholeAnswer)...)
	for len(d.queue) > 0 {
		if err := c.page(ctx, func() error { return d.step(ctx, c, d.read) }); err != nil {
			return nil, err
		}
		if err := c.charge(ctx, d.heldBytes); err != nil {
			return nil, err
		}
	}
	for _, l := range d.leaves {
		if len(l.rows) > 0 && l.rows[0].id == tuple.Wildcard {
			d.public = d.public || l.role&helps != 0
		}
	}
	return d, nil
}

func (d *descent) read(l *list) {
	if l.leads != "" {
		d.follow(l, func(far tuple.Object, r role) { d.push(d.visit(nil, far, l.leads, r)...) })
	} else if len(l.rows) > 0 {
		d.leaves = append(d.leaves, l)
		d.heldBytes += l.rowsBytes()
	}
}

// grows adds to a node's role, and reports whether that is news.
func (d *descent) grows(n node, r role) bool {
	old, seen := d.roles[n]
	if !seen {
		d.heldBytes += seenBytes + len(n.object.ID)
	}
	d.roles[n] = old | r
	return r&^old != 0
}

// visit appends the lists that must be read to learn who is in object#name.
func (d *descent) visit(lists []*list, object tuple.Object, name string, r role) []*list {
	n, member := node{object: object, relation: name}, schema.Member{Type: object.Type, Name: name}
	if !d.grows(n, r) {
		return lists
	}
	if member == d.wanted {
		d.addItself(n, r)
	}
	relation := d.schema.Member(member)
	if relation.Expr == nil {
		return d.appendForms(lists, n, relation, r)
	}
	operands(relation.Expr, r, firstOperand, func(e *schema.Expr, r role) {
		switch {
		case e.Op == schema.OpRef:
			lists = d.visit(lists, object, e.Name, r)
		case e.Op == schema.OpSelf:
			if d.wanted == (schema.Member{Type: object.Type}) {
				d.addItself(node{object: object}, r)
			}
		case d.grows(node{object, e.Name, e.Target}, r):
			for _, target := range d.schema.Targets(object.Type, e) {
				filter := tuple.Filter{ResourceType: object.Type, ResourceID: object.ID, Relation: e.Name, SubjectType: target.Type}
				lists = append(lists, &list{filter: filter, leads: e.Target, role: r})
			}
		}
	})
	return lists
}

func (d *descent) appendForms(lists []*list, n node, relation *schema.Relation, r role) []*list {
	for _, l := range formLists(n.object, relation) {
		l.role = r
		switch {
		case l.leads != "":
			lists = append(lists, l)
		case d.wanted == schema.Member{Type: l.filter.SubjectType} && d.addLeaf(n, l):
			lists = append(lists, l)
		}
	}
	return lists
}

// addItself adds the leaf that holds a node's own id: a userset is in itself, and an object in self.
func (d *descent) addItself(n node, r role) {
	if l := (&list{role: r, rows: []row{{id: n.object.ID}}}); d.addLeaf(n, l) {
		d.leaves = append(d.leaves, l)
	}
}

// addLeaf makes l the node's leaf. If it has one, it adds to that one's role and reports false.
func (d *descent) addLeaf(n node, l *list) bool {
	if old := d.leafOf[n]; old != nil {
		old.role |= l.role
		return false
	}
	d.leafOf[n] = l
	d.heldBytes += seenBytes + listBytes
	return true
}

// formLists returns a list for each type and userset that object#relation allows.
func formLists(object tuple.Object, relation *schema.Relation) []*list {
	var lists []*list
	seen := map[schema.Member]bool{}
	for _, a := range relation.Allowed {
		if form := (schema.Member{Type: a.Type, Name: a.Relation}); !seen[form] {
			seen[form] = true
			lists = append(lists, &list{leads: a.Relation, filter: tuple.Filter{
				ResourceType: object.Type, ResourceID: object.ID, Relation: relation.Name,
				SubjectType: a.Type, SubjectRelation: a.Relation, HasSubjectRelation: true,
			}})
		}
	}
	return lists
}
