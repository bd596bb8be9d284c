package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// StandardInput is the name of the file that is standard input.
	StandardInput = "-"

	// maxTitleLines is how far into a file a table's header is looked for.
	maxTitleLines = 20
)

// File is a source of relationships: in their text form, as a table with a header, or as JSON Lines. Its first lines
// say which. A name that ends in .gz means gzip. If its reader can seek, it may be read more than once.
type File struct {
	Name string
	io.Reader
}

// row is a relationship in its text form, which may yet turn out to be bad, and where it came from.
type row struct {
	file *File
	line int
	text string
}

func (r row) wrap(err error) error { return fmt.Errorf("%s:%d: %w", r.file.Name, r.line, err) }

// key returns the text of a sound row without its caveat and expiration.
func (r row) key() string {
	key, _, _ := strings.Cut(r.text, "[")
	return strings.TrimSuffix(key, "#...")
}

// repeats returns the error of a row that is the same relationship as an earlier one.
func (r row) repeats(earlier row) error {
	if earlier.file == r.file {
		return r.wrap(fmt.Errorf("%s repeats line %d; %s", r.key(), earlier.line, overwriteRemedy))
	}
	return r.wrap(fmt.Errorf("%s repeats %s:%d; %s", r.key(), earlier.file.Name, earlier.line, overwriteRemedy))
}

const overwriteRemedy = "remove it, or pass --overwrite"

// visitor takes a row, or why there is none on its line, and reports whether to go on.
type visitor func(row, error) bool

// rows reads the files by the run's columns and schema.
func (r *run) rows(files []File) iter.Seq2[row, error] {
	c := r.Columns
	c.schema = r.schema
	return c.rows(files)
}

// rows yields the rows of the files. After an error it goes on with the next row or, if it cannot, the next file.
func (c Columns) rows(files []File) iter.Seq2[row, error] {
	return func(yield func(row, error) bool) {
		more := true
		visit := func(r row, err error) bool {
			if err != nil {
				err = r.wrap(err)
			}
			more = more && yield(r, err)
			return more
		}
		for i := 0; i < len(files) && more; i++ {
			l := openLines(&files[i], c.LastLineWhole)
			if c.read(l, visit); l.err != nil {
				visit(l.row, l.err)
			}
		}
	}
}

func (c Columns) read(l *lines, visit visitor) {
	var before []row // They are titles if a header follows, and otherwise bad rows.
	isJSON, found := false, l.nextRow()
	for ; found && len(before) < maxTitleLines; found = l.nextRow() {
		_, err := tuple.Parse(c.Backslashes.decode(l.text))
		if isJSON = strings.HasPrefix(l.trimmed().text, "{"); isJSON || err == nil {
			break
		}
		if t, titles := c.tableAt(l, before); t != nil {
			t.read(titles, visit)
			return
		}
		before = append(before, l.row)
	}
	for _, r := range before {
		r.text = strings.Trim(r.text, padding)
		if err := hintAtForm(r.text); err != nil {
			visit(r, err)
			return
		}
		visit(r, c.checkText(r.text))
	}
	objects, more := jsonLines{Columns: c}, true
	var r row
	for ; found && more; found = more && l.nextRow() {
		r = l.trimmed()
		r.text = c.Backslashes.decode(r.text)
		if isJSON {
			more = objects.read(r, visit)
		} else {
			more = visit(r, c.checkText(r.text))
		}
	}
	if more && objects.awaitsLast && l.err == nil {
		visit(r, errCutExport)
	}
}

// checkText refuses a row in the text form whose context would be read as another.
func (c Columns) checkText(text string) error {
	_, text, _ = strings.Cut(text, "[") // An id may have braces too.
	start := strings.IndexByte(text, '{')
	if start < 0 {
		return nil
	}
	context := text[start:max(start, strings.LastIndexByte(text, '}')+1)]
	return cmp.Or(c.Backslashes.check(context), checkIntegers(context))
}

// hintAtForm says so if a file that starts with the line is in a form that no mending of rows would help.
func hintAtForm(line string) error {
	switch {
	case strings.ContainsRune(line, 0):
		return errors.New("the file is not text in UTF-8, or in UTF-16 with a byte order mark; save it as CSV, or end its name in .gz if it is zipped")
	case strings.HasPrefix(line, "["):
		return errors.New("the file is a JSON array; put one object on each line, as jq -c '.[]' does")
	case !strings.Contains(line, "[") && isWide(line):
		return errNoHeader
	}
	return nil
}
