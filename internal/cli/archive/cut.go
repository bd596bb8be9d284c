package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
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
