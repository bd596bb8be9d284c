package openfga

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
)

// kind is what a name is of. Types and conditions share one space of names here, and relations and their direct parts another.
type kind string

const (
	typeName      kind = "type"
	conditionName kind = "condition"
	relationName  kind = "relation"
	// directName is for the tuples of a relation that is also computed.
	directName kind = "direct"
)

type name struct {
	kind kind
	text string
}

// names maps each name of a model to the schema's. A relation has the same name in every type, so that arrows still meet.
type names map[name]string

var (
	keywords  = []string{"definition", "caveat", "relation", "permission", "nil", "with", "expiration", "extended_ids"}
	wordBreak = regexp.MustCompile(`([a-z0-9])([A-Z])`)
	illegal   = regexp.MustCompile(`[^a-z0-9_]+`)
)

// add maps the names of one space. Those that are legal as they stand have the first claim.
func (n names) add(space []name) {
	taken := map[string]bool{}
	claim := func(from name, to string) {
		if n[from] == "" && !taken[to] && tuple.ValidRelation(to) && !slices.Contains(keywords, to) {
			n[from], taken[to] = to, true
		}
	}
	for _, from := range space {
		claim(from, from.text)
	}
	for _, from := range space {
		stem := from.stem()
		claim(from, stem)
		claim(from, stem+"_"+string(from.kind))
		for i := 2; n[from] == ""; i++ {
			claim(from, fmt.Sprintf("%s_%s%d", stem, from.kind, i))
		}
	}
}

// stem returns the name in lower case, starting with a letter and with room for a suffix.
func (n name) stem() string {
	const maxBytes = tuple.MaxRelationBytes - 16
	stem := illegal.ReplaceAllString(strings.ToLower(wordBreak.ReplaceAllString(n.text, "${1}_$2")), "_")
	if stem < "a" {
		stem = string(n.kind) + "_" + strings.TrimLeft(stem, "_")
	}
	return strings.TrimRight(stem[:min(len(stem), maxBytes)], "_")
}

// of gives a name that the model lacks a spelling that no schema has, so that it cannot pass for another.
func (n names) of(k kind, text string) string {
	if mapped := n[name{k, text}]; mapped != "" || text == "" {
		return mapped
	}
	return fmt.Sprintf("%q", text)
}

func (n names) subject(text string) tuple.Subject {
	object, relation, _ := strings.Cut(text, "#")
	return tuple.Subject{Object: n.object(object), Relation: n.of(relationName, relation)}
}

func (n names) object(text string) tuple.Object {
	of, id, _ := strings.Cut(text, ":")
	return tuple.Object{Type: n.of(typeName, of), ID: id}
}
