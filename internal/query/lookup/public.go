package lookup

import (
	"cmp"
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// ManyPublic is how many resources a relation must give to a wildcard to count as public. Changing it takes a new order.
const ManyPublic = 1024

// Publicity tells which operands of an intersection probably hold on far more resources than the rest, so that a walk starts from another.
type Publicity struct {
	Schema *schema.Schema
	// HasMany reports whether ManyPublic relationships match a filter for a wildcard. If it is nil, they are taken to.
	HasMany func(tuple.Filter) bool

	known map[tuple.Filter]bool
}

// IsPublic reports whether an expression names a public relation, or follows an arrow to nothing but wildcards.
func (p *Publicity) IsPublic(typeName string, e *schema.Expr) (found bool) {
	e.Walk(func(e *schema.Expr) {
		switch {
		case found:
		case e.Op == schema.OpRef:
			m := schema.Member{Type: typeName, Name: e.Name}
			found = slices.ContainsFunc(p.Schema.Member(m).Allowed, func(a schema.Allowed) bool { return a.Wildcard && p.givesMany(m, a.Type) })
		case e.Op == schema.OpArrow:
			found = !slices.ContainsFunc(p.Schema.Targets(typeName, e), func(m schema.Member) bool { return namesSubjects(p.Schema, m) })
		}
	})
	return found
}

func (p *Publicity) givesMany(m schema.Member, subjectType string) bool {
	if p.HasMany == nil {
		return true
	}
	if p.known == nil {
		p.known = map[tuple.Filter]bool{}
	}
	filter := tuple.Filter{ResourceType: m.Type, Relation: m.Name, SubjectType: subjectType, SubjectID: tuple.Wildcard, HasSubjectRelation: true}
	if _, known := p.known[filter]; !known {
		p.known[filter] = p.HasMany(filter)
	}
	return p.known[filter]
}

// namesSubjects reports whether a relation behind m can name a subject.
func namesSubjects(s *schema.Schema, m schema.Member) bool {
	return slices.ContainsFunc(s.Sources(m), func(source schema.Member) bool {
		return slices.ContainsFunc(s.Member(source).Allowed, func(a schema.Allowed) bool { return !a.Wildcard && a.Relation == "" })
	})
}

// beginAscent counts wildcards at the walk's own snapshot, so every node plans the same walk.
func (c *call) beginAscent(ctx context.Context, q ResourcesQuery) (_ *ascent, err error) {
	c.hasMany = func(filter tuple.Filter) bool {
		r := read{lists: []*list{{filter: filter}}, limit: ManyPublic}
		c.scan(ctx, &r)
		err = cmp.Or(err, r.err)
		return r.count == ManyPublic
	}
	a := c.newAscent(q)
	return a, err
}
