package schema

import "strings"

// String writes the expression as a schema would, with each inner operator in parentheses.
func (e *Expr) String() string {
	switch e.Op {
	case OpNil:
		return "nil"
	case OpSelf:
		return "self"
	case OpRef:
		return e.Name
	case OpArrow:
		return e.Name + "->" + e.Target
	case OpArrowAll:
		return e.Name + ".all(" + e.Target + ")"
	case OpUnion, OpIntersect, OpExclude:
	}
	args := make([]string, len(e.Args))
	for i, arg := range e.Args {
		if args[i] = arg.String(); len(arg.Args) > 0 {
			args[i] = "(" + args[i] + ")"
		}
	}
	return strings.Join(args, map[Op]string{OpUnion: " + ", OpIntersect: " & ", OpExclude: " - "}[e.Op])
}
