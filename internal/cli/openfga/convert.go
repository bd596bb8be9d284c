package openfga

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/scenario"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// maxRefusals is how many faults are named at once.
const maxRefusals = 20

// Store is an OpenFGA store in Pemba's terms.
type Store struct {
	Schema string
	Tuples []tuple.Tuple
	// Notes say how names were mapped, and what else an application must change.
	Notes []string
	// Assertions counts those of the store's tests, all of which hold.
	Assertions int
}

// Convert translates a model or a store, and runs its tests on the result.
func Convert(path string) (*Store, error) {
	file, err := readStore(path)
	if err != nil {
		return nil, err
	}
	dir := filepath.Dir(path)
	model, err := file.model(dir)
	if err != nil {
		return nil, fmt.Errorf("the model: %w", err)
	}
	t, err := translate(model)
	if err != nil {
		return nil, err
	}
	s := &Store{Notes: t.notes}
	if s.Tuples, err = t.tuples(dir, file.tupleSources, nil); err != nil {
		return nil, err
	}
	whole, err := t.evaluator(s.Tuples)
	if err != nil {
		return nil, err
	}
	s.Schema = whole.Schema.Text
	var failures []error
	for _, test := range file.Tests {
		r := &testRun{translation: t, Evaluator: whole, name: test.Name}
		if r.rows, err = t.tuples(dir, test.tupleSources, s.Tuples); err == nil && len(r.rows) > len(s.Tuples) {
			r.Evaluator, err = t.evaluator(r.rows)
		}
		if err != nil {
			return nil, fmt.Errorf("test %q: %w", test.Name, err)
		}
		r.run(test)
		if !whole.Schema.ExtendedIDs && (r.Schema.ExtendedIDs || r.sendsExtendedIDs) { // The application sends such ids, even if it stores none.
			s.Schema = useExtendedIDs + whole.Schema.Text
		}
		s.Assertions, failures = s.Assertions+r.assertions, append(failures, r.failures...)
	}
	return s, joinFirst(failures)
}

func joinFirst(faults []error) error {
	if len(faults) > maxRefusals {
		faults = append(faults[:maxRefusals:maxRefusals], fmt.Errorf("and %d more", len(faults)-maxRefusals))
	}
	return errors.Join(faults...)
}

// tuples adds to some relationships those that are not yet among them.
func (t *translation) tuples(dir string, sources tupleSources, earlier []tuple.Tuple) ([]tuple.Tuple, error) {
	given, err := sources.read(dir)
	if err != nil || len(given) == 0 {
		return earlier, err
	}
	rows, seen := slices.Clone(earlier), map[tuple.Tuple]bool{}
	for _, row := range earlier {
		seen[row] = true
	}
	var faults []error
	for _, from := range given {
		if row, err := t.tuple(from); err != nil {
			faults = append(faults, fmt.Errorf("the tuple %s: %w", from, err))
		} else if !seen[row] {
			seen[row], rows = true, append(rows, row)
		}
	}
	return rows, joinFirst(faults)
}

func (t *translation) tuple(from fgaTuple) (row tuple.Tuple, err error) {
	of, _, _ := strings.Cut(from.Object, ":")
	row.Key = tuple.Key{Resource: t.object(from.Object), Relation: t.stored[schema.Member{Type: of, Name: from.Relation}], Subject: t.subject(from.User)}
	row.Caveat = t.of(conditionName, from.Condition.Name)
	switch {
	case row.Relation == "":
		return row, fmt.Errorf("the model has no relation %s#%s that takes tuples", of, from.Relation)
	case len(from.Condition.Context) == 0:
		return row, row.Validate()
	case row.Caveat == "":
		return row, errors.New("it has a context, but no condition")
	}
	context, err := json.Marshal(t.parameters.inContext(from.Condition.Context))
	if err == nil {
		row.Context, err = tuple.ParseContext(context)
	}
	return row, cmp.Or(err, row.Validate(), archive.CheckLimits(row))
}

const useExtendedIDs = "use extended_ids\n\n"

func areExtended(resourceID, subjectID string) bool {
	return new(schema.Schema).CheckIDs(resourceID, subjectID) != nil
}

// evaluator compiles the schema, and refuses relationships that do not fit it or that OpenFGA would answer otherwise.
func (t *translation) evaluator(rows []tuple.Tuple) (reference.Evaluator, error) {
	text := strings.TrimSpace(t.text.String()) + "\n"
	if slices.ContainsFunc(rows, func(r tuple.Tuple) bool { return areExtended(r.Resource.ID, r.Subject.ID) }) {
		text = useExtendedIDs + text
	}
	compiled, err := schema.Compile(text)
	if err == nil {
		err = compiled.CheckArrows()
	}
	if err != nil {
		return reference.Evaluator{}, fmt.Errorf("%w, in this translation of the model:\n%s", err, text)
	}
	e, err := (&scenario.Scenario{Schema: text, Tuples: rows}).Evaluator(0)
	if err != nil {
		return e, err
	}
	return e, refuseSubtractedCycles(e, rows)
}
