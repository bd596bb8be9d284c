package scenario

import (
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Run returns a line for each assertion or expected relation that does not hold at the given time, and for
// each arrow that WriteSchema would refuse. It fails if the schema or a relationship is invalid.
func (s *Scenario) Run(now tuple.Time) (failures []string, err error) {
	evaluator, err := s.Evaluator(now)
	if err != nil {
		return nil, err
	}
	failures = deadArrows(evaluator.Schema, true)
	for _, a := range s.Assertions {
		switch got, err := evaluator.Check(a.Query); {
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
	for i, t := range undecided.Tuples {
		if undecided.Tuples[i].Context = ""; !seen[t.Subject] {
			seen[t.Subject] = true
			subjects = append(subjects, t.Subject)
		}
	}
	evaluator, err := undecided.Evaluator(now)
	if err != nil {
		return nil, err
	}
	for _, e := range s.Expected {
		if err := evaluator.Schema.CheckName(e.Userset.Type, e.Userset.Relation); err != nil {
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
