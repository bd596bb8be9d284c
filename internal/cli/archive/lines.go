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
	// maxLineBytes has room for a page of the HTTP export.
	maxLineBytes = 32 << 20
	// shownBytes is how much of a line that may have been cut is shown.
	shownBytes = 200
	// otherLineEnds are shown as line ends by some editors. They are ordinary text in a caveat's context.
	otherLineEnds = "\v\f\u0085\u2028\u2029"
)

// lines reads the whole lines of a file.
type lines struct {
	// row is the current line, as it is written.
	row
	// err is why there are no more, unless the file has ended.
	err error
	// wideComment is the first comment that may be a table's row, whose first id begins with two slashes.
	wideComment *row
	// isWhole, if set, may vouch for a last line that has no end.
	isWhole func(line string) bool
	scanner *bufio.Scanner
}

// openLines refuses a last line that may have been cut, unless that is confirmed to be whole.
func openLines(f *File, confirmed bool) *lines {
	l, text := &lines{row: row{file: f}}, f.Reader
	zipped := strings.HasSuffix(f.Name, ".gz")
	_, seekErr := seek(text, io.SeekCurrent)
	if zipped {
		if text, l.err = gzip.NewReader(text); l.err != nil {
			l.line = 1
			return l
		}
	}
	piped := seekErr != nil && !zipped
	l.scanner = bufio.NewScanner(transform.NewReader(text, unicode.BOMOverride(encoding.Nop.NewDecoder())))
	l.scanner.Buffer(make([]byte, 64<<10), maxLineBytes)
	l.scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		advance, line, err := scanLines(data, atEOF)
		unended := advance > 0 && advance == len(line)
		if unended && !confirmed && mayBeCut(line, piped) && (l.isWhole == nil || !l.isWhole(string(line))) {
			return 0, nil, fmt.Errorf("%w, or pass --accept-last-line; the line ends in %q", errCut, line[max(len(line)-shownBytes, 0):])
		}
		return advance, line, err
	})
	return l
}

// seek moves a reader to its start or leaves it where it is, and returns its offset. It fails for a pipe.
func seek(r io.Reader, whence int) (int64, error) {
	seeker, ok := r.(io.Seeker)
	if !ok {
		return 0, errors.ErrUnsupported
	}
	return seeker.Seek(0, whence)
}

func (l *lines) trimmed() row { return row{l.file, l.line, strings.Trim(l.text, padding)} }

// next moves to the next line, if there is one.
func (l *lines) next() bool {
	if l.err != nil {
		return false
	}
	l.line++
	// After an error the scanner still yields what it holds, whose last line may be cut short.
	found := l.scanner.Scan()
	switch err := l.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		l.err = fmt.Errorf("the line is longer than %d MiB; put one relationship on each line", maxLineBytes>>20)
	case errors.Is(err, errCut):
		l.err = err
	case err != nil:
		l.err = fmt.Errorf("the file cannot be read further: %w", err)
	}
	l.text = strings.TrimPrefix(l.scanner.Text(), "\ufeff") // as where files have been joined
	return found && l.err == nil
}

// nextRow moves to the next line that is neither blank nor a comment.
func (l *lines) nextRow() bool {
	for l.next() {
		switch text := strings.TrimSpace(l.text); {
		case text == "":
		case !strings.HasPrefix(text, "//"):
			return true
		case strings.ContainsAny(text, otherLineEnds):
			l.err = errors.New("the comment holds a line break that is not LF or CR, and would hide what follows; save the file with LF line ends")
		case l.wideComment == nil && isWide(text):
			l.wideComment = new(l.trimmed())
		}
	}
	return false
}

// indexLineEnd returns the place of the first CR or LF, or -1. It looks a little way at a time, since a file may lack either.
func indexLineEnd(data []byte) int {
	const stepBytes = 256
	for start := 0; start < len(data); start += stepBytes {
		some := data[start:min(start+stepBytes, len(data))]
		line, _, hasLF := bytes.Cut(some, []byte("\n"))
		if cr := bytes.IndexByte(line, '\r'); cr >= 0 {
			return start + cr
		} else if hasLF {
			return start + len(line)
		}
	}
	return -1
}

// scanLines is bufio.ScanLines, but a CR alone ends a line too.
func scanLines(data []byte, atEOF bool) (advance int, line []byte, _ error) {
	switch end := indexLineEnd(data); {
	case end < 0 || data[end] == '\n' || bytes.HasPrefix(data[end:], []byte("\r\n")):
		return bufio.ScanLines(data, atEOF)
	case end == len(data)-1 && !atEOF:
		return 0, nil, nil // An LF may follow.
	default:
		return end + 1, data[:end], nil
	}
}
