package archive

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// padding may lay out a file. Any other space is a part of its value.
const padding = " \t"

// fraction matches what spreadsheets and pandas write for an integer that they hold as a fraction: 1E+14, 1e+16, 1.2E7 or 12345.0.
// Some locales have a comma for the point.
var fraction = regexp.MustCompile(`^-?(\d+[.,]0+|\d([.,]\d+)?[Ee][+-]\d{2,3}|\d[.,]\d+[Ee]\d+)$`)

// CheckTableIDs refuses the ids of a row from another kind of table, if either seems to have been rewritten as a fraction.
func CheckTableIDs(resource, subject string) error {
	if _, err := idIn(resource, resourceID, false); err != nil {
		return err
	}
	_, err := idIn(subject, subjectID, false)
	return err
}

// idIn returns the id in a cell. Spaces around it are padding only if its row's names have some too. Otherwise they stay, and are refused:
// a database may have both "admins" and "admins ".
func idIn(cell string, f field, rowIsPadded bool) (string, error) {
	if rowIsPadded {
		cell = strings.Trim(cell, padding)
	}
	if strings.ContainsAny(cell, ".,+-") && fraction.MatchString(cell) {
		return "", fmt.Errorf("invalid %s %q: a spreadsheet or pandas has probably rewritten this number; export the column again, as text. "+
			"If the id is really written so, import it from JSON Lines or zed's text", strings.ReplaceAll(fieldNames[f], "_", " "), cell)
	}
	return cell, nil
}

// isPadded reports whether there are spaces around a row's relation or one of its types.
func (t *table) isPadded(cells []string) bool {
	for i, f := range t.fields[:min(len(cells), len(t.fields))] {
		if f < subjectRelation && !f.isID() && strings.Trim(cells[i], padding) != cells[i] {
			return true
		}
	}
	return false
}

// restoreSpaces puts back those that the parser has passed over at the start of cells, in its search for a quote.
// It refuses an id that has spaces inside its quotes.
func (t *table) restoreSpaces(cells []string) error {
	firstLine, _ := t.parser.FieldPos(0)
	for i, f := range t.fields[:min(len(cells), len(t.fields))] {
		line, column := t.parser.FieldPos(i)
		text := t.span[line-firstLine].text
		before := text[:min(column-1, len(text))]
		switch quoted := strings.HasPrefix(text[len(before):], `"`); {
		case quoted && f.isID() && strings.TrimSpace(cells[i]) != cells[i]:
			return fmt.Errorf("the %s %.80q has a space inside its quotes", fieldNames[f], cells[i])
		case t.parser.TrimLeadingSpace:
			cells[i] = before[len(strings.TrimRightFunc(before, unicode.IsSpace)):] + cells[i]
		}
	}
	return nil
}

func errUnnamed(value string) error {
	return fmt.Errorf("a column with no name holds %.60q; give it one and, if it does not limit access, pass that to --ignore-columns", value)
}

// rowNumbers checks that a first column with no name only numbers the rows, as the index of pandas or R does.
// Those may be filtered and sorted. It holds the last two, since one of any three marks such as 0 and 1 is a repeat.
type rowNumbers []string

func (n *rowNumbers) check(cell string) error {
	last := *n
	*n = append(last[max(len(last)-1, 0):], cell)
	switch {
	case len(last) > 0 && last[0] != "" && cell == "":
		return errUnnamed(last[0])
	case cell == "":
	case strings.Trim(cell, "0123456789") != "", slices.Contains(last, cell), slices.Contains(last, ""):
		return errUnnamed(cell)
	}
	return nil
}
