package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Expectation lists everyone who should be in a userset. It is one key of a file's `validation`.
type Expectation struct {
	Userset tuple.Subject
	Holders []Holder
}

// Holder is one subject of a userset, written as in
//
//	[user:ana] is <doc:plan#viewer>/<group:eng#member>
//	[user:*[...] - {user:bo, user:cy[...]}] is <doc:plan#viewer>
//
// where [...] marks what depends on a caveat.
type Holder struct {
	marked
	// Except lists the exceptions to a wildcard.
	Except []marked
	// Through lists the relations that name the subject.
	Through []tuple.Subject
}

type marked struct {
	tuple.Subject
	caveated bool
}

const caveatMark = "[...]"

func (m marked) String() string {
	if m.caveated {
		return m.Subject.String() + caveatMark
	}
	return m.Subject.String()
}

// String returns the holder as a file writes it, with its lists sorted.
func (h Holder) String() string {
	text := h.marked.String()
	if len(h.Except) > 0 {
		text += " - {" + strings.Join(sortedTexts(h.Except), ", ") + "}"
	}
	return "[" + text + "] is <" + strings.Join(sortedTexts(h.Through), ">/<") + ">"
}

func sortedTexts[T fmt.Stringer](items []T) []string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = item.String()
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

var (
	holderForm = regexp.MustCompile(`^\s*\[\s*(\S+?)\s*(?:\s-\s*\{(.*)\})?\s*\]\s+is\s+<(.*)>\s*$`)
	throughGap = regexp.MustCompile(`>\s*/\s*<`)
)

func parseExpectations(validation map[string][]yaml.Node) ([]Expectation, error) {
	var expectations []Expectation
	for _, key := range slices.Sorted(maps.Keys(validation)) {
		set, err := tuple.ParseSubject(strings.TrimSpace(key))
		if err != nil || set.Relation == "" {
			return nil, fmt.Errorf("validation key %q is not of the form type:id#permission", key)
		}
		e := Expectation{Userset: set}
		for _, node := range validation[key] {
			holder, err := parseHolder(node.Value)
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", node.Line, err)
			}
			e.Holders = append(e.Holders, holder)
		}
		expectations = append(expectations, e)
	}
	return expectations, nil
}

func parseHolder(text string) (h Holder, err error) {
	parts := holderForm.FindStringSubmatch(text)
	if parts == nil {
		return h, fmt.Errorf(`%q is not of the form "[user:ana] is <doc:plan#viewer>", in quotes`, text)
	}
	subject := func(text string) marked {
		text, caveated := strings.CutSuffix(strings.TrimSpace(text), caveatMark)
		s, cause := tuple.ParseSubject(text)
		err = cmp.Or(err, cause)
		return marked{s, caveated}
	}
	h.marked = subject(parts[1])
	for except := range strings.FieldsFuncSeq(parts[2], func(r rune) bool { return r == ',' }) {
		h.Except = append(h.Except, subject(except))
	}
	for _, through := range throughGap.Split(parts[3], -1) {
		h.Through = append(h.Through, subject(through).Subject)
	}
	return h, err
}

// holders returns those of the subjects that are in the userset, other than by a wildcard alone. One that no grant names, as
// with self or an exemption from a ban, is there through the userset itself.
func holders(e reference.Evaluator, set tuple.Subject, subjects []tuple.Subject) ([]Holder, error) {
	answers := map[tuple.Subject]reference.Answer{}
	var found []Holder
	for _, subject := range subjects {
		q := reference.Query{Resource: set.Object, Permission: set.Relation, Subject: subject}
		result, err := e.Check(q)
		if err != nil {
			return nil, err
		}
		answers[subject] = result.Answer
	}
	for _, subject := range subjects {
		answer := answers[subject]
		h := Holder{marked: marked{subject, answer == reference.Conditional}}
		for _, grant := range e.Grants(reference.Query{Resource: set.Object, Permission: set.Relation, Subject: subject}) {
			if grant.Subject == subject {
				h.Through = append(h.Through, tuple.Subject{Object: grant.Resource, Relation: grant.Relation})
			}
		}
		public := answers[tuple.Subject{Object: tuple.Object{Type: subject.Type, ID: tuple.Wildcard}}]
		if hasMore := answer != public && answer != reference.No && public != reference.Yes; hasMore && h.Through == nil && subject.Relation == "" {
			h.Through = []tuple.Subject{set}
		}
		if h.Through != nil {
			found = append(found, h)
		}
	}
	for i, h := range found {
		for _, other := range subjects {
			less := answers[other] != answers[h.Subject] && answers[other] != reference.Yes
			if h.ID == tuple.Wildcard && other.Type == h.Type && other.Relation == "" && less {
				found[i].Except = append(found[i].Except, marked{other, answers[other] == reference.Conditional})
			}
		}
	}
	return found, nil
}
