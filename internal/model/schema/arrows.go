package schema

import "quillhouse.example/pemba/internal/model/fault"

// DeadArrow is an arrow that matches nothing, because no type on its left has its target.
type DeadArrow struct {
	// In is the permission that the arrow is written in.
	In    Member
	Arrow *Expr
	// Widens is a permission that holds for more subjects than it would if the arrow matched, or is zero.
	Widens Member
}

// Widening reports whether the arrow widens access by matching nothing.
func (d DeadArrow) Widening() bool { return d.Widens != Member{} }

// DeadArrows returns the schema's dead arrows, in source order.
//
// Any permission can be asked for. So an arrow widens access if any way down to it passes an odd number of
// exclusions' right sides: through operands, the targets of arrows, and the usersets that relations allow.
// A dead .all() is false as a dead arrow is, so it needs no rule of its own.
func (s *Schema) DeadArrows() []DeadArrow {
	var dead []DeadArrow
	excluders := s.excluders()
	for m := range s.members() {
		s.Member(m).Expr.walkSigned(false, func(e *Expr, negated bool) {
			if e.Op != OpArrow && e.Op != OpArrowAll || len(s.Targets(m.Type, e)) > 0 {
				return
			}
			widens := excluders[m]
			if negated {
				widens = m
			}
			dead = append(dead, DeadArrow{In: m, Arrow: e, Widens: widens})
		})
	}
	return dead
}

// CheckArrows refuses a schema in which a dead arrow widens access. Compile does not, since
// stored schemas may have one.
func (s *Schema) CheckArrows() error {
	for _, d := range s.DeadArrows() {
		if d.Widening() {
			return d.Err()
		}
	}
	return nil
}

// Err describes the arrow and how to mend it.
func (d DeadArrow) Err() *fault.Error {
	effect := "it grants nothing"
	if d.Widening() {
		effect = "`" + d.Widens.Type + "#" + d.Widens.Name + "` excludes nobody by it"
	}
	return typeError(d.Arrow.at, d.Arrow.Target,
		"no type that `%s#%s` allows has a relation or permission `%s`, so the arrow in `%s` matches nothing and %s; "+
			"correct the name, or write `nil` in place of the arrow", d.In.Type, d.Arrow.Name, d.Arrow.Target, d.In.Name, effect).
		With("definition_name", d.In.Type).With("relation_or_permission_name", d.In.Name)
}

// excluders maps each member to a permission that can lose a subject when the member gains one, if there is any.
func (s *Schema) excluders() map[Member]Member {
	excluders := map[Member]Member{}
	var queue []Member
	// spread marks the inputs of m that count against root, given whether m itself does.
	spread := func(m, root Member, negated bool) {
		s.walkInputs(m, negated, func(input Member, negated bool) {
			if _, known := excluders[input]; negated && !known {
				excluders[input], queue = root, append(queue, input)
			}
		})
	}
	for m := range s.members() {
		spread(m, m, false)
	}
	for i := 0; i < len(queue); i++ {
		spread(queue[i], excluders[queue[i]], true)
	}
	return excluders
}
