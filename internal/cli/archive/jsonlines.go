package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/internal/model/wire"
)

// readJSON visits the rows of a line: an object of named columns, or a line of the HTTP API's export or read.
func (c Columns) readJSON(r row, visit visitor) (more bool) {
	var object map[string]json.RawMessage
	if !utf8.ValidString(r.text) {
		return visit(r, errors.New("the line is not UTF-8"))
	}
	if err := json.Unmarshal([]byte(r.text), &object); err != nil {
		return visit(r, fmt.Errorf("the line is not one whole JSON object: %w", err))
	}
	switch {
	case len(object) == 1 && object["result"] != nil:
		return readPage(r, object["result"], visit)
	case len(object) == 1 && object["error"] != nil:
		return visit(r, fmt.Errorf("the export failed here, so it lacks relationships: %.300s", object["error"]))
	}
	var err error
	r.text, err = c.relationshipIn(object)
	return visit(r, err)
}

func (c Columns) relationshipIn(object map[string]json.RawMessage) (string, error) {
	names := slices.Sorted(maps.Keys(object))
	fields, err := c.fieldsOf(names)
	if err != nil {
		return "", err
	}
	var r record
	for i, f := range fields {
		value := object[names[i]]
		if json.Unmarshal(value, &r[f]) == nil { // a string or null
			continue
		}
		isID := (f == resourceID || f == subjectID) && strings.Trim(string(value), "-0123456789") == ""
		if r[f] = string(value); !isID && f != caveatContext && f != ignored {
			return "", fmt.Errorf("the %s must be a string, and is %.60s", fieldNames[f], value)
		}
	}
	return c.text(&r)
}

func readPage(r row, result json.RawMessage, visit visitor) (more bool) {
	var page struct {
		Relationships []json.RawMessage
		Relationship  json.RawMessage
	}
	if err := json.Unmarshal(result, &page); err != nil || page.Relationships == nil && page.Relationship == nil {
		return visit(r, errors.New("the line is a result of neither ExportBulkRelationships nor ReadRelationships"))
	}
	if page.Relationship != nil {
		page.Relationships = append(page.Relationships, page.Relationship)
	}
	return !slices.ContainsFunc(page.Relationships, func(text json.RawMessage) bool {
		var relationship v1.Relationship
		if err := protojson.Unmarshal(text, &relationship); err != nil {
			return !visit(r, err)
		}
		t, err := wire.TupleOf(&relationship)
		r.text = t.String()
		return !visit(r, err)
	})
}
