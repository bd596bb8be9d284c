package archive

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
)

const delimiters = ",\t;|"

var errNoHeader = errors.New("a table needs a header above its first row; " + columnsRule)

const csvRemedy = "export the table with psql --csv"

// The lines that psql prints below a header and below the last row.
var psqlRuler, psqlFooter = regexp.MustCompile(`^-+(\+-+)+$`), regexp.MustCompile(`^\((\d+) rows?\)$`)

// table reads CSV, or its like with another delimiter.
type table struct {
	Columns
	lines     *lines
	delimiter rune
	header    []string
	fields    []field
	parser    *csv.Reader
	// unread is what the parser has yet to be given of the current line, and rowBytes what it has had of this row.
	unread   bytes.Buffer
	rowBytes int
	// span holds the lines of this row.
	span []row
	// inRow is set while the parser reads a row, whose further lines are no rows by themselves.
	inRow bool
}

// tableAt returns the table whose header ends with the current line, or nil, and the lines above that header.
// A header begins on one of the lines before if a quoted heading has a line break.
func (c Columns) tableAt(l *lines, before []row) (_ *table, titles []row) {
	text := l.text
	for first := len(before); ; first-- {
		if t := c.tableOf(l, text); t != nil || first == 0 {
			return t, before[:first]
		}
		text = before[first-1].text + "\n" + text
	}
}

// tableOf returns nil unless the text is one record that names two fields.
func (c Columns) tableOf(l *lines, text string) *table {
	for _, delimiter := range delimiters {
		parser := newParser(strings.NewReader(text), delimiter)
		header, err := parser.Read()
		if errors.Is(err, csv.ErrQuote) || parser.InputOffset() < int64(len(text)) || slices.ContainsFunc(header, holdsRow) {
			continue
		}
		named := 0
		for _, name := range header {
			if _, known := fieldsByName[fold(name)]; known {
				named++
			}
		}
		if named >= 2 {
			t := &table{Columns: c, lines: l, delimiter: delimiter, header: header}
			t.parser = newParser(t, delimiter)
			return t
		}
	}
	return nil
}

// holdsRow reports whether a heading has a line that may be a row, as it does between two stray quotes.
func holdsRow(heading string) bool {
	return slices.ContainsFunc(strings.Split(heading, "\n")[1:], isWide)
}

func newParser(r io.Reader, delimiter rune) *csv.Reader {
	parser := csv.NewReader(r)
	parser.Comma, parser.FieldsPerRecord, parser.TrimLeadingSpace, parser.ReuseRecord = delimiter, -1, delimiter != '\t', true
	return parser
}

// isWide reports whether a line has enough cells to be a relationship, and so is no title.
func isWide(line string) bool {
	return len(strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(delimiters, r) })) >= int(subjectRelation)
}

// read takes every line for a row. A table has no comments, since an id may begin with two slashes.
func (t *table) read(titles []row, visit visitor) {
	if comment := t.lines.wideComment; comment != nil && strings.Count(comment.text, string(t.delimiter)) >= len(t.header)-1 {
		titles = append(titles, *comment)
	}
	if i := slices.IndexFunc(titles, func(r row) bool { return isWide(r.text) }); i >= 0 {
		visit(titles[i], errNoHeader)
		return
	}
	var err error
	if t.fields, err = t.fieldsOf(t.header); err != nil {
		visit(t.lines.row, err)
		return
	}
	t.lines.isWhole = t.isWhole
	// open is set from psql's ruler to its footer or, where that is turned off, to the blank line that it ends with.
	more, open, rows := true, false, 0
	var numbers rowNumbers
	for more && t.lines.next() {
		r := t.lines.row
		text := strings.TrimSpace(r.text)
		if text == "" || psqlRuler.MatchString(text) {
			open = text != "" || (open && r.text != "")
			continue
		}
		if footer := psqlFooter.FindStringSubmatch(text); footer != nil {
			open = false
			if footer[1] != strconv.Itoa(rows) {
				more = visit(r, fmt.Errorf("psql wrote %s rows, but the table reads as %d, so some are cut, or a value holds a quote or a line break; %s", footer[1], rows, csvRemedy))
			}
			continue
		}
		cells, err := t.cells()
		rows++
		switch {
		case t.lines.err != nil:
			return
		case err != nil:
			more = visit(r, err)
		case !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }):
		case slices.EqualFunc(cells, t.header, equalButForSpaces): // It comes again where files have been joined.
			rows, numbers = 0, nil
		default:
			if r.text, err = t.relationship(cells); err == nil && t.fields[0] == unnamed {
				err = numbers.check(strings.TrimSpace(cells[0]))
			}
			more = visit(r, err)
		}
	}
	if more && open && t.lines.err == nil {
		visit(t.lines.row, errors.New("psql's table ends before its footer, so the file may have been cut short; if it is whole, add a blank line at its end"))
	}
}

func equalButForSpaces(a, b string) bool { return strings.TrimSpace(a) == strings.TrimSpace(b) }

// cells returns those of the row that starts on the current line.
func (t *table) cells() ([]string, error) {
	first := t.lines.row
	if t.Backslashes == Copy {
		return splitCopy(first.text, t.delimiter), nil
	}
	t.rowBytes, t.span = 0, append(t.span[:0], first)
	t.unread.WriteString(first.text + "\n")
	t.inRow = true
	cells, err := t.parser.Read()
	t.inRow = false
	if errors.Is(err, csv.ErrBareQuote) && t.lines.line == first.line {
		cells = strings.Split(first.text, string(t.delimiter)) // Databases write JSON so in their plain formats.
		if i := slices.Index(t.fields, caveatContext); i >= 0 && i < len(cells) {
			return cells, t.Backslashes.check(cells[i])
		}
		return cells, nil
	}
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		return nil, bad.Err
	}
	if err == nil {
		err = t.restoreSpaces(cells)
	}
	if err != nil || len(t.span) == 1 {
		return cells, err
	}
	return cells, t.checkNoneHidden(cells)
}

// checkNoneHidden refuses a row of several lines if one of them is another row by itself, as it is between two stray
// quotes. The line that holds all of this row's values is no other, and neither is prose that names no type.
func (t *table) checkNoneHidden(cells []string) error {
	quoted, _ := t.relationship(cells) // The caller reports a bad row.
	plainRows, hidden := 0, 0
	for _, line := range t.span {
		plain, err := t.relationship(strings.Split(line.text, string(t.delimiter)))
		if err != nil || !t.namesAType(plain) {
			continue
		}
		if plainRows++; plain != quoted {
			hidden = line.line
		}
	}
	// The first and last lines hold real values, which a few words of prose and their punctuation may complete.
	atEdge := hidden == t.span[0].line || hidden == t.lines.line
	if hidden == 0 || (plainRows == 1 && atEdge && strings.ContainsRune(",;", t.delimiter)) {
		return nil
	}
	return fmt.Errorf("a quote opens here and takes in line %d, which is a row itself if quotes are plain text; %s, or leave the quoted column out", hidden, csvRemedy)
}

func (t *table) namesAType(text string) bool {
	parsed, err := tuple.Parse(text)
	return err != nil || t.schema == nil || t.schema.Definition(parsed.Resource.Type) != nil || t.schema.Definition(parsed.Subject.Type) != nil
}

// Read gives the parser a further line only when it asks, for a quoted cell that goes on there.
func (t *table) Read(into []byte) (int, error) {
	if t.unread.Len() == 0 {
		if t.rowBytes > maxLineBytes || !t.lines.next() {
			return 0, io.EOF
		}
		t.span = append(t.span, t.lines.row)
		t.unread.WriteString(t.lines.text + "\n")
	}
	n, err := t.unread.Read(into)
	t.rowBytes += n
	return n, err
}

// mayShift reports whether a value may hold the delimiter unquoted, as an id may hold a bar and an ignored column anything.
// The cells after it then move along, and only their number shows it.
func (t *table) mayShift() bool { return t.delimiter == '|' || slices.Contains(t.fields, ignored) }

func (t *table) relationship(cells []string) (_ string, err error) {
	var r record
	fields, padded := t.fields, t.isPadded(cells)
	for i := range max(len(fields), len(cells)) {
		var cell string
		if i < len(cells) {
			cell = strings.TrimSpace(cells[i])
		}
		switch named := i < len(fields) && fields[i] != unnamed; {
		case named && i >= len(cells), i >= len(fields) && (t.mayShift() || cell != ""):
			return "", fmt.Errorf("the row's %d cells do not fit the header's %d columns; quote any cell that holds %q, or %s", len(cells), len(fields), t.delimiter, csvRemedy)
		case !named && i > 0 && cell != "": // A first column with no name may number the rows.
			return "", errUnnamed(cell)
		case !named:
		case cell == `\N` || cell == "NULL":
			if fields[i] < subjectRelation {
				return "", fmt.Errorf("the %s is %s", fieldNames[fields[i]], cell)
			}
		case fields[i].isID():
			if r[fields[i]], err = idIn(cells[i], fields[i], padded); err != nil {
				return "", err
			}
		default:
			r[fields[i]] = cell
		}
	}
	return t.text(&r)
}
