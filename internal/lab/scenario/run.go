package scenario

import (
	"cmp"
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// Run returns a line for each assertion or expected relation that does not hold at the given time, and for
// each arrow that WriteSchema would refuse. It fails if the schema or a relationship is invalid.
func (s *Scenario) Run(now tuple.Time) (failures []string, err error) {
	evaluator, err := s.Evaluator(now)
	if err != nil {
		return nil, err
	}
	for _, t := range s.Tuples {
		if err := checkWritable(t); err != nil {
			return nil, fmt.Errorf("relationship %s: %w", t.Key, err)
		}
	}
	failures = deadArrows(evaluator.Schema, true)
	for _, a := range s.Assertions {
		switch got, err := checkAsServer(evaluator, a.Query); {
		case err != nil:
			failures = append(failures, fmt.Sprintf("line %d: %v: %v", a.Line, a.Query, err))
		case got.Answer == a.Want:
		case got.Answer == reference.Conditional:
			failures = append(failures, fmt.Sprintf("line %d: %v is conditional on %v, not %v", a.Line, a.Query, got.Missing, a.Want))
		default:
			failures = append(failures, fmt.Sprintf("line %d: %v is %v, not %v", a.Line, a.Query, got.Answer, a.Want))
		}
	}
	if len(s.Expected) == 0 {
		return failures, nil
	}
	unmet, err := s.runExpected(now)
	return append(failures, unmet...), err
}

// checkWritable refuses a context or an expiry that a write could not carry.
func checkWritable(t tuple.Tuple) error {
	if len(t.Context) > tuple.MaxContextBytes {
		return fmt.Errorf("its context is %d bytes, but the maximum is %d", len(t.Context), tuple.MaxContextBytes)
	}
	r, err := wire.Relationship(t)
	return cmp.Or(err, wire.CheckNesting("its context", r.GetOptionalCaveat().GetContext()), wire.CheckExpiry(t))
}

// checkAsServer refuses the ids that a server would.
func checkAsServer(e reference.Evaluator, q reference.Query) (reference.Result, error) {
	if err := e.Schema.CheckIDs(q.Resource.ID, q.Subject.ID); err != nil {
		return reference.Result{}, err
	}
	return e.Check(q)
}

// Warnings returns a line for each arrow that matches nothing, yet widens no access.
func (s *Scenario) Warnings() []string {
	compiled, err := schema.CompileWithImports(s.Schema, s.imports)
	if err != nil {
		return nil // Run reports it.
	}
	return deadArrows(compiled, false)
}

func deadArrows(s *schema.Schema, widening bool) (lines []string) {
	for _, d := range s.DeadArrows() {
		if d.Widening() == widening {
			lines = append(lines, d.Err().Error())
		}
	}
	return lines
}

// runExpected takes every caveat as undecided, whatever context is stored with it, as zed does.
func (s *Scenario) runExpected(now tuple.Time) (failures []string, err error) {
	undecided := Scenario{Schema: s.Schema, imports: s.imports, Tuples: slices.Clone(s.Tuples)}
	var subjects []tuple.Subject
	seen := map[tuple.Subject]bool{}
	consider := func(some ...tuple.Subject) {
		for _, subject := range some {
			if !seen[subject] {
				seen[subject], subjects = true, append(subjects, subject)
			}
		}
	}
	for i, t := range undecided.Tuples {
		undecided.Tuples[i].Context = ""
		consider(t.Subject, tuple.Subject{Object: t.Subject.Object}, tuple.Subject{Object: t.Resource}) // Any object may be a self.
	}
	for _, e := range s.Expected {
		consider(tuple.Subject{Object: e.Userset.Object})
	}
	evaluator, err := undecided.Evaluator(now)
	if err != nil {
		return nil, err
	}
	for _, e := range s.Expected {
		if err := cmp.Or(evaluator.Schema.CheckIDs(e.Userset.ID, ""), evaluator.Schema.CheckName(e.Userset.Type, e.Userset.Relation)); err != nil {
			return failures, fmt.Errorf("%v: %w", e.Userset, err)
		}
		found, err := holders(evaluator, e.Userset, subjects)
		if err != nil {
			return failures, fmt.Errorf("%v: %w", e.Userset, err)
		}
		got, want := sortedTexts(found), sortedTexts(e.Holders)
		for _, line := range without(want, got) {
			failures = append(failures, fmt.Sprintf("%v: expected, but not found: %q", e.Userset, line))
		}
		for _, line := range without(got, want) {
			failures = append(failures, fmt.Sprintf("%v: found, but not expected: %q", e.Userset, line))
		}
	}
	return failures, nil
}

func without(lines, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool {
		_, found := slices.BinarySearch(sorted, line)
		return found
	})
}
