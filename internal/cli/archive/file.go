package archive

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// StandardInput is the name of the file that is standard input.
	StandardInput = "-"

	maxLineBytes = 1 << 20
	// otherLineEnds are shown as line ends by some editors. They are ordinary text in a caveat's context.
	otherLineEnds = "\v\f\u0085\u2028\u2029"
)

// File is a source of relationships in their text form, one a line. A name that ends in .gz means gzip.
// If its reader can seek, it may be read more than once.
type File struct {
	Name string
	io.Reader
}

// row is a line that is neither blank nor a comment.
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

// readRows visits the rows of the files, until visit returns false.
func readRows(files []File, visit func(row) bool) error {
	for i := range files {
		if more, err := files[i].read(visit); !more {
			return err
		}
	}
	return nil
}

func (f *File) read(visit func(row) bool) (more bool, err error) {
	text := f.Reader
	if strings.HasSuffix(f.Name, ".gz") {
		if text, err = gzip.NewReader(text); err != nil {
			return false, fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	lines := bufio.NewScanner(transform.NewReader(text, unicode.BOMOverride(encoding.Nop.NewDecoder())))
	lines.Buffer(make([]byte, 64<<10), maxLineBytes)
	lines.Split(scanLines)
	r := row{file: f, line: 1}
	// After an error the scanner still yields what it holds, whose last line may be cut short.
	for ; lines.Scan() && lines.Err() == nil; r.line++ {
		r.text = strings.TrimSpace(lines.Text())
		switch isComment := strings.HasPrefix(r.text, "//"); {
		case isComment && strings.ContainsAny(r.text, otherLineEnds):
			return false, r.wrap(errors.New("the comment holds a line break that is not LF or CR, and would hide what follows; save the file with LF line ends"))
		case !isComment && r.text != "" && !visit(r):
			return false, nil
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return false, r.wrap(fmt.Errorf("the line is longer than %d MiB; put one relationship on each line", maxLineBytes>>20))
	case err != nil:
		return false, r.wrap(fmt.Errorf("the file cannot be read further: %w", err))
	}
	return true, nil
}

// scanLines is bufio.ScanLines, but a CR alone ends a line too.
func scanLines(data []byte, atEOF bool) (advance int, line []byte, _ error) {
	switch end := bytes.IndexAny(data, "\r\n"); {
	case end < 0 || data[end] == '\n' || bytes.HasPrefix(data[end:], []byte("\r\n")):
		return bufio.ScanLines(data, atEOF)
	case end == len(data)-1 && !atEOF:
		return 0, nil, nil // An LF may follow.
	default:
		return end + 1, data[:end], nil
	}
}
