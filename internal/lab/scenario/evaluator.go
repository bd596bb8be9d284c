package scenario

import (
	"fmt"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Updates returns the scenario's relationships as one write.
func (s *Scenario) Updates() []tuple.Update {
	updates := make([]tuple.Update, len(s.Tuples))
	for i, t := range s.Tuples {
		updates[i].Tuple = t
	}
	return updates
}

// Evaluator checks the schema and the relationships, and returns the reference evaluator over them.
func (s *Scenario) Evaluator(now tuple.Time) (reference.Evaluator, error) {
	compiled, err := schema.CompileWithImports(s.Schema, s.imports)
	if err != nil {
		return reference.Evaluator{}, err
	}
	updates, seen := s.Updates(), map[tuple.Key]bool{}
	for _, u := range updates {
		if err := compiled.CheckNewUpdate(u); err != nil {
			return reference.Evaluator{}, fmt.Errorf("relationship %s: %w", u.Tuple, err)
		}
		if seen[u.Key] {
			return reference.Evaluator{}, fmt.Errorf("relationship %s is listed twice, which a write or an import would refuse", u.Key)
		}
		seen[u.Key] = true
	}
	history := reference.New()
	history.SetSchema(1, compiled)
	history.Apply(1, updates)
	return history.At(1, now), nil
}
