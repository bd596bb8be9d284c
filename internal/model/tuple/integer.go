package tuple

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// MaxExactInteger is the largest integer that a context can hold as a number. That is a double, and
// beyond this each double stands for several integers.
const MaxExactInteger = 1<<53 - 1

// IntegerKey is the only key of an object that stands for a larger integer in a context. Its value is the digits.
// A bare string would do for a parameter of type int, but would stay a string in one of type any.
const IntegerKey = "\x00integer"

// CheckIntegers refuses JSON with an integer whose digits would change if it were read as a double. It lets through
// whatever a double prints as, and the largest int and uint, which a caveat reads as they were meant.
func CheckIntegers(text []byte) error {
	if start, end := nextRounded(text); end > 0 {
		return fmt.Errorf("%.40s would be rounded, as a number keeps only 53 bits; send it as a string", text[start:end])
	}
	return nil
}

// WrapIntegers puts each integer of up to 64 bits that CheckIntegers would refuse under an IntegerKey. The JSON must be valid.
func WrapIntegers(text []byte) (wrapped []byte) {
	for start, end := nextRounded(text); end > 0; start, end = nextRounded(text) {
		if start > 0 && text[start-1] == '-' {
			start--
		}
		_, notInt := strconv.ParseInt(string(text[start:end]), 10, 64)
		if _, notUint := strconv.ParseUint(string(text[start:end]), 10, 64); notInt != nil && notUint != nil {
			break
		}
		object, _ := json.Marshal(map[string]string{IntegerKey: string(text[start:end])}) // Strings cannot fail.
		wrapped, text = append(append(wrapped, text[:start]...), object...), text[end:]
	}
	if wrapped == nil {
		return text
	}
	return append(wrapped, text...)
}

// nextRounded finds the digits of the first such integer, or returns zeros.
func nextRounded(text []byte) (start, end int) {
	const safeDigits = 15
	for i := 0; i < len(text); i++ {
		start := i
		if text[i] == '"' {
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		} else if '0' <= text[i] && text[i] <= '9' {
			for i+1 < len(text) && strings.IndexByte("0123456789.eE+-", text[i+1]) >= 0 {
				i++
			}
			if number := text[start : i+1]; len(number) > safeDigits && !bytes.ContainsAny(number, ".eE") && isRounded(string(number)) {
				return start, i + 1
			}
		}
	}
	return 0, 0
}

func isRounded(digits string) bool {
	n, _ := strconv.ParseFloat(digits, 64) // One that is out of range prints as infinite.
	return !slices.Contains([]string{
		strconv.FormatFloat(n, 'f', -1, 64), strconv.FormatFloat(n, 'f', 0, 64),
		strconv.FormatInt(math.MaxInt64, 10), strconv.FormatUint(math.MaxUint64, 10),
	}, digits)
}
