package archive

import (
	"bytes"
	"encoding/json"
	"errors"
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
	case bytes.HasSuffix(line, []byte("}")) && json.Valid(line): // An id may end so too.
		return false
	case in.piped:
		return true
	default:
		return in.sizeBytes >= blockBytes && !closedRow.Match(line) && !psqlFooter.Match(line)
	}
}
