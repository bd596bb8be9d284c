package schema

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/fault"
)

// AffectsOthers is the reason for which a Part is refused if it would break or alter a declaration outside it.
const AffectsOthers = "SCHEMA_AFFECTS_OTHERS"

func affectsOthers(format string, args ...any) *fault.Error {
	return fault.New(codes.FailedPrecondition, AffectsOthers, format, args...)
}

// keepsMeanings refuses a change unless each relation and permission outside a part, and all that it depends on, is
// defined as before. So it holds for the same subjects whatever is stored, now or later.
//
// It follows both schemas, because an arrow can lose a target, and can gain one that it did not match before.
func keepsMeanings(old, next *Schema, owns func(name string) bool) error {
	for _, s := range []*Schema{old, next} {
		var queue []Member
		dependent := map[Member]Member{} // for each member in the queue, one outside the part that depends on it
		for _, d := range s.Definitions {
			if owns(d.Name) {
				continue
			}
			for _, r := range d.Relations {
				m := Member{d.Name, r.Name}
				queue, dependent[m] = append(queue, m), m
			}
		}
		for i := 0; i < len(queue); i++ {
			m := queue[i]
			if edit := editOf(old, next, m); edit != "" {
				outside := dependent[m]
				return affectsOthers("the change would alter `%s#%s`, which is outside its part, because it %s; "+
					"declare a new relation or permission instead, or make the change with a key that has both types", outside.Type, outside.Name, edit).
					With("definition_name", outside.Type).With("relation_or_permission_name", outside.Name)
			}
			for _, input := range append(s.Inputs(m), s.followed(m)...) {
				if _, queued := dependent[input]; !queued {
					queue, dependent[input] = append(queue, input), dependent[m]
				}
			}
		}
	}
	return nil
}

// followed returns the relations on the left of a permission's arrows.
func (s *Schema) followed(m Member) (relations []Member) {
	s.Member(m).Expr.Walk(func(e *Expr) {
		if e.Target != "" {
			relations = append(relations, Member{m.Type, e.Name})
		}
	})
	return relations
}

// editOf says what a change does to one member's own definition, or returns "" if that differs at most in its order.
func editOf(old, next *Schema, m Member) string {
	before, after := old.Member(m), next.Member(m)
	switch {
	case before == nil:
		return fmt.Sprintf("adds `%s#%s`", m.Type, m.Name)
	case after == nil:
		return fmt.Sprintf("removes `%s#%s`", m.Type, m.Name)
	case !sameBody(before, after):
		return fmt.Sprintf("redefines `%s#%s`", m.Type, m.Name)
	}
	for _, a := range before.Allowed {
		if a.Caveat != "" && !old.Caveat(a.Caveat).equal(next.Caveat(a.Caveat)) {
			return fmt.Sprintf("redefines the caveat `%s`", a.Caveat)
		}
	}
	return ""
}

func sameBody(a, b *Relation) bool {
	if a.Expr != nil && b.Expr != nil {
		return a.Expr.Equal(b.Expr) || a.Expr.sorted() == b.Expr.sorted()
	}
	return slices.Equal(a.Allowed, b.Allowed) || slices.Equal(sortedTexts(a.Allowed, Allowed.String), sortedTexts(b.Allowed, Allowed.String))
}

// sorted returns a text that is the same for expressions that differ only in the order of unions and intersections.
func (e *Expr) sorted() string {
	switch e.Op {
	case OpExclude:
		return "(" + e.Args[0].sorted() + " - " + e.Args[1].sorted() + ")"
	case OpUnion, OpIntersect:
		return fmt.Sprintf("%d(%s)", e.Op, strings.Join(sortedTexts(e.Args, (*Expr).sorted), ","))
	default:
		return e.String()
	}
}

func sortedTexts[T any](items []T, textOf func(T) string) []string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = textOf(item)
	}
	slices.Sort(texts)
	return texts
}

func (c *Caveat) equal(other *Caveat) bool {
	return c.Compiled.SameExpression(other.Compiled) && slices.EqualFunc(c.Parameters, other.Parameters, func(a, b condition.Parameter) bool {
		return a.Name == b.Name && a.Type.String() == b.Type.String()
	})
}
