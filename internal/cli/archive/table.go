package archive

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const delimiters = ",\t;|"

var errNoHeader = errors.New("a table needs a header above its first row; " + columnsRule)

// psqlFrame matches the lines that psql prints below a header and below the last row.
var psqlFrame = regexp.MustCompile(`^(-+(\+-+)+|\(\d+ rows?\))$`)

// table reads CSV, or its like with another delimiter.
type table struct {
	Columns
	lines     *lines
	delimiter rune
	header    []string
	parser    *csv.Reader
	// unread is what the parser has yet to be given of the current line, and rowBytes what it has had of this row.
	unread   bytes.Buffer
	rowBytes int
}

// tableAt returns the table whose header is the current line, or nil if that does not name two fields.
func (c Columns) tableAt(l *lines) *table {
	for _, delimiter := range delimiters {
		header, _ := newParser(strings.NewReader(l.text), delimiter).Read() // A header has no bad quotes.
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

func newParser(r io.Reader, delimiter rune) *csv.Reader {
	parser := csv.NewReader(r)
	parser.Comma, parser.FieldsPerRecord, parser.TrimLeadingSpace, parser.ReuseRecord = delimiter, -1, delimiter != '\t', true
	return parser
}

// isWide reports whether a line has enough cells to be a relationship, and so is no title.
func isWide(line string) bool {
	return len(strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(delimiters, r) })) >= int(subjectRelation)
}

func (t *table) read(titles []row, visit visitor) {
	if i := slices.IndexFunc(titles, func(r row) bool { return isWide(r.text) }); i >= 0 {
		visit(titles[i], errNoHeader)
		return
	}
	fields, err := t.fieldsOf(t.header)
	if err != nil {
		visit(t.lines.row, err)
		return
	}
	for more := true; more && t.lines.nextRow(); {
		r := t.lines.row
		cells, err := t.cells()
		switch {
		case t.lines.err != nil:
			return
		case err != nil:
			more = visit(r, err)
		case len(cells) == 1 && psqlFrame.MatchString(cells[0]):
		case !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }):
		case !slices.Equal(cells, t.header): // It comes again where files have been joined.
			r.text, err = t.relationship(fields, cells)
			more = visit(r, err)
		}
	}
}

// cells returns those of the row that starts on the current line.
func (t *table) cells() ([]string, error) {
	first := t.lines.row
	t.rowBytes = 0
	t.unread.WriteString(first.text + "\n")
	cells, err := t.parser.Read()
	if errors.Is(err, csv.ErrBareQuote) && t.lines.line == first.line {
		return strings.Split(first.text, string(t.delimiter)), nil // Databases write JSON so in their plain formats.
	}
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		return nil, bad.Err
	}
	return cells, err
}

// Read gives the parser a further line only when it asks, for a quoted cell that goes on there.
func (t *table) Read(into []byte) (int, error) {
	if t.unread.Len() == 0 {
		if t.rowBytes > maxLineBytes || !t.lines.next() {
			return 0, io.EOF
		}
		t.unread.WriteString(t.lines.text + "\n")
	}
	n, err := t.unread.Read(into)
	t.rowBytes += n
	return n, err
}

func (t *table) relationship(fields []field, cells []string) (string, error) {
	var r record
	for i := range max(len(fields), len(cells)) {
		var cell string
		if i < len(cells) {
			cell = strings.TrimSpace(cells[i])
		}
		switch named := i < len(fields) && fields[i] != unnamed; {
		case named && i >= len(cells), !named && i > 0 && cell != "": // A first column with no name numbers the rows.
			return "", fmt.Errorf("the row's %d cells do not fit the header's columns; quote any cell that holds %q", len(cells), t.delimiter)
		case !named:
		case cell != `\N` && cell != "NULL":
			r[fields[i]] = cell
		case fields[i] < subjectRelation:
			return "", fmt.Errorf("the %s is %s", fieldNames[fields[i]], cell)
		}
	}
	if t.delimiter == '\t' && strings.Contains(r[caveatContext], `\\`) {
		return "", errors.New("the backslashes in the context may have been doubled, as databases do between tabs; export the table as CSV")
	}
	return t.text(&r)
}
