package lookup

import "quillhouse.example/pemba/internal/model/schema"

// role says how being in a userset bears on having the permission that is looked up.
type role uint8

const (
	// sufficient: everyone in the userset has the permission.
	sufficient role = 1 << iota
	// covering: the covering usersets together hold everyone who has the permission.
	covering
	// helps and hinders: the userset is under an even, or an odd, number of exclusions.
	helps
	hinders

	wholeAnswer = sufficient | covering | helps
)

// negated returns the role of what is excluded from a userset of this role.
func (r role) negated() role { return (r&helps)<<1 | (r&hinders)>>1 }

// operands calls visit for each name, arrow and self that covers an expression of the given role.
// cover chooses which operand of an intersection stands for it.
func operands(e *schema.Expr, r role, cover func(*schema.Expr) int, visit func(*schema.Expr, role)) {
	switch e.Op {
	case schema.OpNil:
	case schema.OpUnion:
		for _, arg := range e.Args {
			operands(arg, r, cover, visit)
		}
	case schema.OpIntersect:
		operands(e.Args[cover(e)], r&^sufficient, cover, visit)
	case schema.OpExclude:
		operands(e.Args[0], r&^sufficient, cover, visit)
	case schema.OpArrowAll:
		visit(e, r&^sufficient)
	default:
		visit(e, r)
	}
}
