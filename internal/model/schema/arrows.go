package schema

import (
	"iter"

	"quillhouse.example/pemba/internal/model/fault"
)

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
	x := s.indexArrows()
	excluders := x.excluders()
	for _, m := range x.members {
		s.Member(m).Expr.walkSigned(false, func(e *Expr, negated bool) {
			if e.Target == "" || x.leadsAnywhere(hopOf(m, e)) {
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

// hop is an arrow apart from where it is written.
type hop struct {
	left   Member
	target string
}

func hopOf(in Member, arrow *Expr) hop { return hop{Member{in.Type, arrow.Name}, arrow.Target} }

// arrowIndex follows all of a schema's arrows. Asking Targets of each would be quadratic, and a schema
// may have thousands of arrows over a relation of thousands of types.
type arrowIndex struct {
	*Schema
	// members holds every relation and permission, in source order.
	members []Member
	// holders has the types that have each name, and allowed the types that each relation allows.
	holders map[string]map[string]bool
	allowed map[Member]map[string]bool
	leads   map[hop]bool
}

func (s *Schema) indexArrows() *arrowIndex {
	x := &arrowIndex{Schema: s, holders: map[string]map[string]bool{}, allowed: map[Member]map[string]bool{}, leads: map[hop]bool{}}
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			m := Member{d.Name, r.Name}
			x.members, x.allowed[m] = append(x.members, m), map[string]bool{}
			for _, a := range r.Allowed {
				x.allowed[m][a.Type] = true
			}
			if x.holders[r.Name] == nil {
				x.holders[r.Name] = map[string]bool{}
			}
			x.holders[r.Name][d.Name] = true
		}
	}
	return x
}

// targets yields what Targets returns, in any order.
func (x *arrowIndex) targets(h hop) iter.Seq[Member] {
	fewer, more := x.allowed[h.left], x.holders[h.target]
	if len(more) < len(fewer) {
		fewer, more = more, fewer
	}
	return func(yield func(Member) bool) {
		for typeName := range fewer {
			if more[typeName] && !yield(Member{typeName, h.target}) {
				return
			}
		}
	}
}

func (x *arrowIndex) leadsAnywhere(h hop) bool {
	if _, known := x.leads[h]; !known {
		x.leads[h] = false
		for range x.targets(h) {
			x.leads[h] = true
			break
		}
	}
	return x.leads[h]
}

// excluders maps each member to the first permission that can lose a subject when the member gains one, if there is any.
func (x *arrowIndex) excluders() map[Member]Member {
	excluders, followed := map[Member]Member{}, map[hop]bool{}
	for _, root := range x.members {
		var queue []Member
		exclude := func(m Member) {
			if _, known := excluders[m]; !known {
				excluders[m], queue = root, append(queue, m)
			}
		}
		// spread excludes the operands of m that count against root, given whether m itself does.
		spread := func(m Member, negated bool) {
			x.Member(m).Expr.walkSigned(negated, func(e *Expr, negated bool) {
				switch h := hopOf(m, e); {
				case negated && e.Op == OpRef:
					exclude(Member{m.Type, e.Name})
				case negated && e.Target != "" && !followed[h]:
					followed[h] = true
					for target := range x.targets(h) {
						exclude(target)
					}
				}
			})
		}
		spread(root, false)
		for i := 0; i < len(queue); i++ {
			spread(queue[i], true)
			for _, a := range x.Member(queue[i]).Allowed {
				if a.Relation != "" {
					exclude(Member{a.Type, a.Relation})
				}
			}
		}
	}
	return excluders
}
