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

// operands calls visit for each name, arrow and self in an expression that has the given role.
// cover chooses which operand of an intersection stands for it.
func operands(e *schema.Expr, r role, cover func(*schema.Expr) int, visit func(*schema.Expr, role)) {
	switch e.Op {
	case schema.OpNil:
	case schema.OpUnion:
		for _, arg := range e.Args {
			operands(arg, r, cover, visit)
		}
	case schema.OpIntersect:
		chosen := cover(e)
		for i, arg := range e.Args {
			if i == chosen {
				operands(arg, r&^sufficient, cover, visit)
			} else {
				operands(arg, r&(helps|hinders), cover, visit)
			}
		}
	case schema.OpExclude:
		operands(e.Args[0], r&^sufficient, cover, visit)
		operands(e.Args[1], (r&helps)<<1|(r&hinders)>>1, cover, visit)
	case schema.OpArrowAll:
		visit(e, r&^sufficient)
	default:
		visit(e, r)
	}
}

func firstOperand(*schema.Expr) int { return 0 }
