package archive

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// jsonLines reads JSON Lines.
type jsonLines struct {
	Columns
	// names and fields are those of the last object, which the next is likely to share.
	names  []string
	fields []field
	// awaitsLast is set if the last line was the HTTP API's, and had the tab that says that another follows.
	awaitsLast bool
}

var errCutExport = errors.New("the export or read ends here, and the tab before this line's last brace says that more followed; add the rest, " +
	"from this line's cursor. If you mean to import only a part, pass it through jq -c . first")

// read visits the rows of a line: an object of named columns, or a line of the HTTP API's export or read.
func (j *jsonLines) read(r row, visit visitor) (more bool) {
	var object map[string]json.RawMessage
	if !utf8.ValidString(r.text) {
		return visit(r, errors.New("the line is not UTF-8"))
	}
	if err := json.Unmarshal([]byte(r.text), &object); err != nil {
		return visit(r, cmp.Or(j.Backslashes.check(r.text), fmt.Errorf("the line is not one whole JSON object: %w", err)))
	}
	j.awaitsLast = object["result"] != nil && strings.HasSuffix(r.text, "\t}")
	switch {
	case len(object) == 1 && object["result"] != nil:
		return readPage(r, object["result"], visit)
	case len(object) == 1 && object["error"] != nil:
		return visit(r, fmt.Errorf("the export failed here, so it lacks relationships: %.300s", object["error"]))
	}
	text, err := j.relationshipIn(object)
	if err == nil && strings.Contains(text, `\`) {
		err = j.Backslashes.check(r.text)
	}
	if err == nil {
		err = j.checkRepeats(r.text)
	}
	r.text = text
	return visit(r, err)
}

// checkRepeats refuses a line with two values for one column, as row_to_json of a join has. Only the last would be read.
func (j *jsonLines) checkRepeats(line string) error {
	mayEscapeName := strings.Contains(line, `\`)
	if !mayEscapeName && !slices.ContainsFunc(j.names, func(name string) bool { return strings.Count(line, `"`+name+`"`) > 1 }) {
		return nil
	}
	decoder, seen := json.NewDecoder(strings.NewReader(line)), map[string]bool{}
	_, _ = decoder.Token() // The line is known to be a sound object.
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		if f := j.fields[slices.Index(j.names, name)]; seen[name] && f < ignored {
			return fmt.Errorf("two columns hold the %s", fieldNames[f])
		}
		seen[name] = true
		_ = decoder.Decode(new(json.RawMessage))
	}
	return nil
}

func (j *jsonLines) relationshipIn(object map[string]json.RawMessage) (string, error) {
	if j.fields == nil || len(object) != len(j.names) || slices.ContainsFunc(j.names, func(name string) bool { return object[name] == nil }) {
		var err error
		j.names = slices.Sorted(maps.Keys(object))
		if j.fields, err = j.fieldsOf(j.names); err != nil {
			return "", err
		}
	}
	var r record
	for i, f := range j.fields {
		value := object[j.names[i]]
		if f == unnamed && string(value) != "null" && string(value) != `""` {
			return "", errUnnamed(strings.Trim(string(value), `"`))
		}
		if f >= ignored || string(value) == "null" || (value[0] == '"' && json.Unmarshal(value, &r[f]) == nil) {
			continue
		}
		isID := f.isID() && strings.Trim(string(value), "-0123456789") == ""
		if r[f] = string(value); !isID && f != caveatContext {
			return "", fmt.Errorf("the %s must be a string, and is %.60s", fieldNames[f], value)
		}
	}
	return j.text(&r)
}

func readPage(r row, result json.RawMessage, visit visitor) (more bool) {
	var page struct {
		Relationships []json.RawMessage
		Relationship  json.RawMessage
	}
	if err := json.Unmarshal(result, &page); err != nil || (page.Relationships == nil && page.Relationship == nil) {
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
