package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Columns says how to read the named columns of tables and of JSON Lines.
type Columns struct {
	// Ignored names those that are no part of a relationship. Any other unknown one is an error: it may be a
	// misspelt expiry, or a mark of deletion, and to pass over it would grant access.
	Ignored []string
	// Zone, if set, is that of the times that name none.
	Zone        *time.Location
	Backslashes Backslashes
	// LastLineWhole is the user's word that no file was cut inside its last line.
	LastLineWhole bool

	// schema, if set, tells a row from prose.
	schema *schema.Schema
}

// field is a part of a relationship. Those before subjectRelation are required.
type field int

const (
	resourceType field = iota
	resourceID
	relation
	subjectType
	subjectID
	subjectRelation
	caveat
	caveatContext
	expiry
	// These are for the columns that are not read.
	ignored
	unnamed
)

func (f field) isID() bool { return f == resourceID || f == subjectID }

var fieldNames = [ignored]string{"resource_type", "resource_id", "relation", "subject_type", "subject_id", "subject_relation", "caveat", "context", "expiry"}

// fieldsByName is keyed by folded names. It has the API's words too.
var fieldsByName = func() map[string]field {
	fields := map[string]field{"caveatname": caveat, "caveatcontext": caveatContext, "expiration": expiry, "expiresat": expiry}
	for f, name := range fieldNames {
		fields[fold(name)] = field(f)
	}
	return fields
}()

func isFieldName(folded string) bool {
	_, found := fieldsByName[folded]
	return found
}

// fold makes resource_id, resourceId and "Resource ID" one name.
func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// typable returns a name that folds to the same, and that a shell and a flag's list pass on unchanged.
func typable(name string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case unicode.IsLetter(r), unicode.IsDigit(r), r == '-':
			return r
		case unicode.IsSpace(r):
			return ' '
		}
		return '_'
	}, name)
}

// fieldsOf returns what each of the columns holds.
func (c Columns) fieldsOf(names []string) ([]field, error) {
	fields := make([]field, len(names))
	var unknown []string
	for i, name := range names {
		folded := fold(name)
		f, known := fieldsByName[folded]
		switch isIgnored, err := c.ignores(i, names); {
		case err != nil:
			return nil, err
		case folded == "" && (name == "" || !slices.Contains(c.Ignored, name)):
			f = unnamed
		case isIgnored:
			f = ignored
		case !known:
			f, unknown = ignored, append(unknown, typable(name))
		case slices.Contains(fields[:i], f):
			return nil, fmt.Errorf("two columns hold the %s; remove one, or give its exact name to --ignore-columns", fieldNames[f])
		}
		fields[i] = f
	}
	for f := range subjectRelation {
		if !slices.Contains(fields, f) {
			return nil, fmt.Errorf("there is no column %s; %s", fieldNames[f], columnsRule)
		}
	}
	if len(unknown) > 0 {
		return nil, fmt.Errorf("some columns are unknown; if they do not limit access, pass --ignore-columns %.4000q; %s", strings.Join(unknown, ","), columnsRule)
	}
	return fields, nil
}

// ignores reports whether the user has named a column. One that could hold a field needs its exact
// name, since to ignore the real expiry for a twin in this file or another would grant access.
func (c Columns) ignores(column int, names []string) (bool, error) {
	name, folded := names[column], fold(names[column])
	isLike := func(other string) bool { return fold(other) == folded }
	if isNamed := slices.ContainsFunc(c.Ignored, isLike); !isNamed || !isFieldName(folded) {
		return isNamed, nil
	}
	isSame := func(a string) func(string) bool {
		return func(b string) bool { return strings.TrimSpace(a) == strings.TrimSpace(b) }
	}
	others := slices.Concat(names[:column], names[column+1:])
	switch {
	case slices.ContainsFunc(c.Ignored, isSame(name)):
		return !slices.ContainsFunc(others, isSame(name)), nil
	case slices.ContainsFunc(others, func(twin string) bool { return isLike(twin) && slices.ContainsFunc(c.Ignored, isSame(twin)) }):
		return false, nil
	}
	return false, fmt.Errorf("--ignore-columns has a name like %q; to ignore this column, give its name exactly, and to read it, leave the other out", name)
}

var columnsRule = "the columns are " + strings.Join(fieldNames[:subjectRelation], ", ") + ", and optionally " + strings.Join(fieldNames[subjectRelation:], ", ")

var (
	earliestExpiry = tuple.TimeOf(time.Time{})
	latestExpiry   = tuple.TimeOf(time.Date(10000, time.January, 1, 0, 0, 0, 0, time.UTC)) - 1
)

// record holds the value of each field, or nothing.
type record [unnamed + 1]string

// text returns the relationship in its text form. Each part is checked first, so that none can pass for another.
func (c Columns) text(r *record) (_ string, err error) {
	t := tuple.Tuple{
		Key: tuple.Key{
			Resource: tuple.Object{Type: r[resourceType], ID: r[resourceID]}, Relation: r[relation],
			Subject: tuple.Subject{Object: tuple.Object{Type: r[subjectType], ID: r[subjectID]}, Relation: r[subjectRelation]},
		},
		Payload: tuple.Payload{Caveat: r[caveat]},
	}
	if t.Subject.Relation == "..." {
		t.Subject.Relation = ""
	}
	if err := t.Validate(); err != nil {
		return "", err
	}
	if text := r[caveatContext]; text != "" && text != "null" {
		if t.Context, err = tuple.ParseContext([]byte(text)); err != nil {
			return "", err
		}
		if err := checkIntegers(text); err != nil {
			return "", err
		}
		if t.Context != "" && t.Caveat == "" {
			return "", errors.New("there is a context, but no caveat")
		}
	}
	if text := r[expiry]; text != "" && text != "infinity" {
		expires, err := ParseTime(text, c.Zone)
		if errors.Is(err, errNoZone) {
			return "", fmt.Errorf("the expiry %w, or pass --time-zone", err)
		} else if err != nil {
			return "", fmt.Errorf("the expiry %w", err)
		}
		// Databases use the ends of their range for "always" and "never", and a zone can move those past the API's.
		t.Expires = min(max(tuple.Expiry(expires), earliestExpiry), latestExpiry)
	}
	return t.String(), nil
}
