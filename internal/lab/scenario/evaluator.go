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
	compiled, err := schema.Compile(s.Schema)
	if err != nil {
		return reference.Evaluator{}, err
	}
	updates, seen := s.Updates(), map[tuple.Key]tuple.Payload{}
	for _, u := range updates {
		if err := compiled.CheckUpdate(u); err != nil {
			return reference.Evaluator{}, fmt.Errorf("relationship %s: %w", u.Tuple, err)
		}
		if earlier, found := seen[u.Key]; found && earlier != u.Payload {
			return reference.Evaluator{}, fmt.Errorf("relationship %s is given twice, with different caveats or expiry", u.Key)
		}
		seen[u.Key] = u.Payload
	}
	history := reference.New()
	history.SetSchema(1, compiled)
	history.Apply(1, updates)
	return history.At(1, now), nil
}
