package tuple

import (
	"fmt"
	"regexp"
	"strings"
)

// The longest names, in bytes.
const (
	MaxIDBytes       = 1024
	MaxTypeBytes     = 128
	MaxRelationBytes = 64
	MaxCaveatBytes   = 128
)

// A class is a set of the roles that a byte may play.
type class uint8

const (
	nameStart class = 1 << iota
	nameMiddle
	nameEnd
	plainIDByte
	extendedIDByte

	idByte = plainIDByte | extendedIDByte
)

// neverFirst would sort an id before the wildcard. A spreadsheet also puts ' before a cell's text.
const neverFirst = "%'"

// mangledNumber is what a spreadsheet makes of a long number.
var mangledNumber = regexp.MustCompile(`^\d\.\d+[Ee]\+\d+$`)

var classes = func() (table [256]class) {
	mark := func(c class, chars string) {
		for i := range len(chars) {
			table[chars[i]] |= c
		}
	}
	mark(nameStart|nameMiddle|nameEnd|idByte, "abcdefghijklmnopqrstuvwxyz")
	mark(nameMiddle|nameEnd|idByte, "0123456789")
	mark(nameMiddle|idByte, "_")
	mark(idByte, "ABCDEFGHIJKLMNOPQRSTUVWXYZ/|-=+")
	mark(extendedIDByte, "@.~{}"+neverFirst)
	return table
}()

// allOf reports whether every byte may play a role. Nearly all names are valid, so it never stops early.
func allOf(role class, s string) bool {
	i := len(s)
	for ; i >= 4; i -= 4 {
		role &= classes[s[i-1]] & classes[s[i-2]] & classes[s[i-3]] & classes[s[i-4]]
	}
	for i--; i >= 0; i-- {
		role &= classes[s[i]]
	}
	return role != 0
}

// PlainID reports whether s is an object id under every schema. The wildcard is not one.
func PlainID(s string) bool { return s != "" && len(s) <= MaxIDBytes && allOf(plainIDByte, s) }

// ValidID reports whether s is an object id under a schema that uses extended ids.
func ValidID(s string) bool {
	if s == "" || len(s) > MaxIDBytes || !allOf(extendedIDByte, s) || s < Wildcard {
		return false
	}
	return len(s) < 2 || s[1] != '.' || !mangledNumber.MatchString(s)
}

// RefuseExtended refuses an id that is valid only under a schema that uses extended ids.
func RefuseExtended(field, id string) error {
	return require(id == Wildcard || allOf(plainIDByte, id), field, id, extendedRule)
}

// ValidRelation reports whether s is the name of a relation or a permission.
func ValidRelation(s string) bool {
	return len(s) >= 3 && len(s) <= MaxRelationBytes &&
		classes[s[0]]&nameStart != 0 && classes[s[len(s)-1]]&nameEnd != 0 && allOf(nameMiddle, s)
}

// ValidType reports whether s is the name of a type, with or without prefixes.
func ValidType(s string) bool {
	if len(s) > MaxTypeBytes {
		return false
	}
	for !ValidRelation(s) {
		prefix, rest, found := strings.Cut(s, "/")
		if !found || len(prefix) == MaxRelationBytes || !ValidRelation(prefix) {
			return false
		}
		s = rest
	}
	return true
}

// ValidCaveat reports whether s is the name of a caveat.
func ValidCaveat(s string) bool {
	return PlainID(s) && len(s) <= MaxCaveatBytes && !strings.ContainsAny(s, "=+") && !strings.ContainsAny(s[:1], "/|-")
}

// SyntaxError reports a field whose text breaks its rule.
type SyntaxError struct {
	Field string
	Value string
	Rule  string
}

const (
	plainIDRule  = "use 1 to 1024 of the characters a-z A-Z 0-9 / _ | - = +"
	idRule       = plainIDRule + ", and under `use extended_ids` also @ . ~ { } and, after the first, % '"
	mangledRule  = "a spreadsheet has probably cut this number's digits; export the column again, as text"
	extendedRule = plainIDRule + ", or put `use extended_ids` at the top of the schema"
	relationRule = "use 3 to 64 of the characters a-z 0-9 _, starting with a letter and not ending with _"
	typeRule     = relationRule + ", after optional prefix/ parts of the same form, up to 128 in all"
	caveatRule   = "use 1 to 128 of the characters a-z A-Z 0-9 / _ | -, not starting with / | or -"
)

func (e *SyntaxError) Error() string {
	rule := e.Rule
	if rule == idRule && mangledNumber.MatchString(e.Value) {
		rule = mangledRule
	}
	return fmt.Sprintf("invalid %s %.80q: %s", e.Field, e.Value, rule)
}

// ValidateType checks a type's name. The field says what to call it in the error.
func ValidateType(field, s string) error { return require(ValidType(s), field, s, typeRule) }

// ValidateRelation checks the name of a relation or a permission.
func ValidateRelation(field, s string) error {
	return require(ValidRelation(s), field, s, relationRule)
}

// ValidateID checks an object id.
func ValidateID(field, s string) error { return require(ValidID(s), field, s, idRule) }

func require(valid bool, field, value, rule string) error {
	if valid {
		return nil
	}
	return &SyntaxError{Field: field, Value: value, Rule: rule}
}

func first(errs ...error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// Validate checks the syntax of a resource.
func (o Object) Validate() error {
	return first(ValidateType("resource type", o.Type), ValidateID("resource id", o.ID))
}

// Validate checks the syntax of a subject, which may be a wildcard if it has no relation.
func (s Subject) Validate() error {
	return first(
		ValidateType("subject type", s.Type),
		require(s.ID == Wildcard || ValidID(s.ID), "subject id", s.ID, idRule),
		require(s.Relation == "" || ValidRelation(s.Relation), "subject relation", s.Relation, relationRule),
		require(s.Relation == "" || s.ID != Wildcard, "subject relation", s.Relation, "a wildcard takes no relation"),
	)
}

// Validate checks the syntax of every part.
func (k Key) Validate() error {
	return first(k.Resource.Validate(), ValidateRelation("relation", k.Relation), k.Subject.Validate())
}

// Validate checks the syntax of the key and of the caveat's name.
func (t Tuple) Validate() error {
	return first(t.Key.Validate(), require(t.Caveat == "" || ValidCaveat(t.Caveat), "caveat name", t.Caveat, caveatRule))
}

// Validate checks the syntax of the fields that are set.
func (f Filter) Validate() error {
	return first(
		require(f.ResourceType == "" || ValidType(f.ResourceType), "resource type", f.ResourceType, typeRule),
		require(f.ResourceID == "" || ValidID(f.ResourceID), "resource id", f.ResourceID, idRule),
		require(f.ResourceIDPrefix == "" || ValidID(f.ResourceIDPrefix), "resource id prefix", f.ResourceIDPrefix, idRule),
		require(f.Relation == "" || ValidRelation(f.Relation), "relation", f.Relation, relationRule),
		require(f.SubjectType == "" || ValidType(f.SubjectType), "subject type", f.SubjectType, typeRule),
		require(f.SubjectID == "" || f.SubjectID == Wildcard || ValidID(f.SubjectID), "subject id", f.SubjectID, idRule),
		require(f.SubjectRelation == "" || ValidRelation(f.SubjectRelation), "subject relation", f.SubjectRelation, relationRule),
	)
}
