package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
)

var errCut = errors.New("the input ends inside this line, so whatever wrote it may have failed, and user:12 may be what is left of user:12345; " +
	"write it again or, if it is whole, end it with a newline")

// closedRow matches a line that no further text could make another row. It ends in a quoted cell, or in an expiry,
// which comes last in the text form. A table's row that lacks later cells is refused for that.
var closedRow = regexp.MustCompile(`("|\[expiration:[^\]]*\])$`)

// mayBeCut reports whether the last line of some input, which has no end, may be the start of a longer one.
// A sound end of gzip proves nothing, since gzip finishes its file even if the program that fed it has failed.
func mayBeCut(line []byte, piped bool) bool {
	return !isWholeJSON(line) && (piped || (!closedRow.Match(line) && !psqlFooter.Match(line)))
}

// isWhole reports whether a last line with no end is a row that the schema admits, and the start of no other such row.
func (t *table) isWhole(line string) bool {
	cells, err := newParser(strings.NewReader(line), t.delimiter).Read()
	if err != nil || t.inRow || t.schema == nil || t.Backslashes == Copy || len(cells) != len(t.fields) || !t.admits(cells) {
		return false
	}
	last := len(cells) - 1
	begun := strings.TrimSpace(cells[last])
	var longer []string
	switch t.fields[last] {
	case resourceID, subjectID, caveatContext:
		return false
	case ignored, unnamed:
		return t.delimiter != '|' // An id may hold a bar, so a row that lacks its end may have as many cells.
	case expiry:
		if begun != "" {
			return strings.HasSuffix(begun, "Z") || strings.HasSuffix(begun, "UTC") || begun == "NULL" || begun == `\N` || begun == "infinity"
		}
		longer = []string{"2100-01-01T00:00:00Z"}
	default:
		longer = t.names()
	}
	return !slices.ContainsFunc(longer, func(value string) bool {
		cells[last] = value
		return value != begun && strings.HasPrefix(value, begun) && t.admits(cells)
	})
}

func (t *table) admits(cells []string) bool {
	text, err := t.relationship(cells)
	if err != nil {
		return false
	}
	parsed, err := tuple.Parse(text)
	return err == nil && t.schema.CheckUpdate(tuple.Update{Tuple: parsed}) == nil
}

// names returns those of the schema's types, relations, permissions and caveats.
func (t *table) names() (names []string) {
	for _, definition := range t.schema.Definitions {
		names = append(names, definition.Name)
		for _, relation := range definition.Relations {
			names = append(names, relation.Name)
		}
	}
	for _, caveat := range t.schema.Caveats {
		names = append(names, caveat.Name)
	}
	return names
}

// isWholeJSON looks at more than the end, since an id may end in a brace too.
func isWholeJSON(text []byte) bool {
	return bytes.ContainsAny(text[max(len(text)-1, 0):], "}]") && json.Valid(text)
}

// CheckEnd refuses the text of a file in another form, if that may have been cut inside its last line.
func CheckEnd(text []byte) error {
	line := text[bytes.LastIndexAny(text, "\r\n")+1:]
	if len(line) == 0 || isWholeJSON(line) || isWholeJSON(text) {
		return nil
	}
	return fmt.Errorf("line %d: %w", bytes.Count(text, []byte("\n"))+1, errCut)
}
