package schema

import (
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// Every node prepares a schema before it applies the next write, in time and memory that grow with its parts.
const (
	// MaxParts bounds a new schema.
	MaxParts = 300_000
	// MaxRestoredParts bounds one in a backup, which may be from a release that had no limit.
	MaxRestoredParts = 20_000_000
)

// CheckParts refuses a schema that has more parts than the limit.
func (s *Schema) CheckParts(limit int) error {
	parts := s.parts()
	if parts <= limit {
		return nil
	}
	return fault.New(codes.InvalidArgument, "SCHEMA_TYPE_ERROR",
		"the schema has %d parts, over the limit of %d. Each definition, relation, permission, allowed subject and operand is a part, "+
			"and an arrow has one for each subject that its relation allows; share definitions among tenants, or allow fewer types before arrows",
		parts, limit)
}

func (s *Schema) parts() int {
	parts := len(s.Definitions)
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			parts += 1 + len(r.Allowed) + d.partsOf(r.Expr)
		}
	}
	return parts
}

func (d *Definition) partsOf(body *Expr) (parts int) {
	body.Walk(func(e *Expr) {
		if via := d.Relation(e.Name); via != nil && e.Target != "" {
			parts += len(via.Allowed)
		} else if len(e.Args) == 0 {
			parts++
		}
	})
	return parts
}
