package schema

import (
	"errors"

	"quillhouse.example/pemba/internal/tuple"
)

var errPending = errors.New("schema: not built yet")

// Compile parses and checks a schema.
func Compile(text string) (*Schema, error) { return nil, errPending }

// CheckUpdate reports why the schema does not admit the update.
func (s *Schema) CheckUpdate(u tuple.Update) error { return errPending }

// CheckFilter reports a name in the filter that the schema lacks.
func (s *Schema) CheckFilter(f tuple.Filter) error { return errPending }

// CheckQuery reports a name in a check or lookup that the schema lacks.
func (s *Schema) CheckQuery(resourceType, permission, subjectType, subjectRelation string) error {
	return errPending
}

// Strand describes relationships that a schema change would leave without a meaning.
type Strand struct {
	// Filter selects a superset of them.
	Filter tuple.Filter
}

// Check returns the refusal of the change if t, which Filter selected, is stranded.
func (s Strand) Check(t tuple.Tuple) error { return errPending }

// Stranded returns what must not exist for old, which may be nil, to be replaced by next.
func Stranded(old, next *Schema) ([]Strand, error) { return nil, errPending }
