package plan

import "slices"

// Large shapes share shapeParts, which take about a megabyte. That is little because a node keeps the plans of past schemas too.
const shapeParts = 1 << 16

// Shape is all that a relation of an inner type reads on its own object.
type Shape struct {
	// Relations includes the relation itself. It is nil, like the rest, if the relation has too many parts.
	Relations []*Relation
	// Held has their kinds of plain subjects that are in the subjects' lists, and Listed the kinds that are read from the object's own.
	Held, Listed []*Kind
	Steps        []Step
	// IsUnion is set if its members are those of Held, of its steps and of wildcards.
	IsUnion bool
}

func (p *Plan) findShapes() {
	var f Flattener
	inner := slices.DeleteFunc(slices.Clone(p.Relations), func(r *Relation) bool { return !r.Type.Inner })
	ShareParts(inner, shapeParts, func(r *Relation, parts int) bool {
		f.Begin(parts)
		f.AddRelation(r)
		if f.OpenAll(); f.Left() >= 0 {
			r.Shape = shapeOf(&f.Union)
		}
		return f.Left() >= 0
	})
}

func shapeOf(u *Union) Shape {
	s := Shape{Relations: u.Relations, Steps: u.Leads(), IsUnion: len(u.Gates) == 0}
	for _, k := range u.Direct {
		if k.Held {
			s.Held = append(s.Held, k)
		} else {
			s.Listed, s.IsUnion = append(s.Listed, k), s.IsUnion && k.Wildcard
		}
	}
	for _, step := range u.Steps {
		s.Listed = append(s.Listed, step.Kind)
	}
	slices.SortFunc(s.Listed, func(a, b *Kind) int { return int(a.Index) - int(b.Index) })
	s.Listed = slices.Compact(s.Listed)
	return s
}
