package schema

import (
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// MaxParts bounds the work of preparing a schema, which every node does before it applies the next write.
const MaxParts = 100_000

// CheckNew refuses a schema that is too large, or in which a dead arrow widens access. Compile does not, since
// stored schemas may be either.
func (s *Schema) CheckNew() error {
	if parts := s.parts(); parts > MaxParts {
		return fault.New(codes.InvalidArgument, "SCHEMA_TYPE_ERROR",
			"the schema has %d parts, but the maximum is %d. Each definition, relation, permission, allowed subject and operand is a part, "+
				"and an arrow has one for each subject that its relation allows; share definitions among tenants, or allow fewer types before arrows",
			parts, MaxParts)
	}
	return s.checkArrows()
}

func (s *Schema) parts() int {
	parts := len(s.Definitions)
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			parts += 1 + len(r.Allowed)
			r.Expr.Walk(func(e *Expr) {
				if e.Target != "" {
					parts += len(d.Relation(e.Name).Allowed)
				} else if len(e.Args) == 0 {
					parts++
				}
			})
		}
	}
	return parts
}
