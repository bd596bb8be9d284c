package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
)

// blockBytes is the least that a buffered writer or a file system saves at once. A writer that fails leaves whole
// blocks, so a shorter file was not cut short. It was typed, and some editors save no last newline.
const blockBytes = 4 << 10

var errCut = errors.New("the input ends inside this line, so whatever wrote it may have failed, and user:12 may be what is left of user:12345; " +
	"write it again or, if it is whole, end it with a newline")

// closedRow matches a line that no further text could make another row. It ends in a quoted cell, or in an expiry,
// which comes last in the text form. A table's row that lacks later cells is refused for that.
var closedRow = regexp.MustCompile(`("|\[expiration:[^\]]*\])$`)

// input is the unzipped bytes of a file, with what shows whether they may have been cut short.
type input struct {
	io.Reader
	// sizeBytes is how far the file has been read.
	sizeBytes int64
	piped     bool
}

func (in *input) Read(into []byte) (int, error) {
	n, err := in.Reader.Read(into)
	in.sizeBytes += int64(n)
	return n, err
}

// mayBeCutIn reports whether the input's last line, which has no end, may be the start of a longer one.
// A sound end of gzip proves nothing, since gzip finishes its file even if the program that fed it has failed.
func (in *input) mayBeCutIn(line []byte) bool {
	switch {
	case isWholeJSON(line):
		return false
	case in.piped:
		return true
	default:
		return in.sizeBytes >= blockBytes && !closedRow.Match(line) && !psqlFooter.Match(line)
	}
}

// isWholeJSON looks at more than the end, since an id may end in a brace too.
func isWholeJSON(text []byte) bool {
	return bytes.ContainsAny(text[max(len(text)-1, 0):], "}]") && json.Valid(text)
}

// CheckEnd refuses the text of a file in another form, if that has a size at which it may have been cut inside its last line.
func CheckEnd(text []byte, sizeBytes int) error {
	line := text[bytes.LastIndexAny(text, "\r\n")+1:]
	if sizeBytes < blockBytes || len(line) == 0 || isWholeJSON(line) || isWholeJSON(text) {
		return nil
	}
	return fmt.Errorf("line %d: %w", bytes.Count(text, []byte("\n"))+1, errCut)
}
