package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// Backslashes says what a file's backslashes are. PostgreSQL's COPY, unless it writes CSV, doubles each one, and
// the result is often valid JSON that means something else.
type Backslashes string

// The ways to read them.
const (
	// Unstated reads them as they are, but refuses a row that would also be sound if they had been doubled.
	Unstated Backslashes = ""
	Literal  Backslashes = "literal"
	Copy     Backslashes = "copy"
)

var errDoubled = errors.New("the backslashes here may have been doubled, as PostgreSQL's COPY does unless it writes CSV; " +
	"pass --backslashes copy if they were, or --backslashes literal if they were not")

// check refuses a piece of JSON that may have been doubled.
func (b Backslashes) check(text string) error {
	if b != Unstated || !strings.Contains(text, `\\`) || strings.Contains(strings.ReplaceAll(text, `\\`, ""), `\`) {
		return nil
	}
	if json.Valid([]byte(strings.ReplaceAll(text, `\\`, `\`))) {
		return errDoubled
	}
	return nil
}

// decode returns a line that is one value, as it was before it was written.
func (b Backslashes) decode(line string) string {
	if b != Copy {
		return line
	}
	return strings.Join(splitCopy(line, '\t'), "\t")
}

// splitCopy returns the cells of a line in COPY's text format. A null stays `\N`.
func splitCopy(line string, delimiter rune) (cells []string) {
	const escaped, meant = "bfnrtv", "\b\f\n\r\t\v"
	var cell []byte
	for i := 0; i < len(line); i++ {
		switch c := line[i]; {
		case c == '\\' && i+1 < len(line) && line[i+1] != 'N':
			i++
			c = line[i]
			if at := strings.IndexByte(escaped, c); at >= 0 {
				c = meant[at]
			}
			cell = append(cell, c)
		case rune(c) == delimiter:
			cells, cell = append(cells, string(cell)), cell[:0]
		default:
			cell = append(cell, c)
		}
	}
	return append(cells, string(cell))
}

var manyDigits = regexp.MustCompile(`\d{16}`)

// checkIntegers refuses a context with an integer that would be rounded, since the API keeps numbers as doubles.
func checkIntegers(context string) error {
	if !manyDigits.MatchString(context) {
		return nil
	}
	decoder := json.NewDecoder(strings.NewReader(context))
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		number, _ := token.(json.Number)
		written, isInteger := new(big.Int).SetString(string(number), 10)
		if !isInteger {
			continue
		}
		// An export prints a double with the fewest digits that tell it from the next.
		if kept, accuracy := written.Float64(); accuracy != big.Exact && strconv.FormatFloat(kept, 'f', -1, 64) != string(number) {
			return fmt.Errorf("the context's integer %.40s would be rounded; write it as a string, which a condition reads exactly", number)
		}
	}
	return nil
}
