package condition

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Compiling a pattern cannot be stopped, so these limits hold it to about a fifth of a second.
const (
	maxPatternBytes = maxValueSize
	// maxPatternLetters bounds the letters that the parser may go through one by one.
	maxPatternLetters = 4_000_000
	// classLetters is what a class such as \pL counts for.
	classLetters = 5000
	// maxPatternSteps bounds the program, in which each repetition is written out.
	maxPatternSteps = 100_000
)

// foldingFlag finds whatever may turn on (?i).
var foldingFlag = regexp.MustCompile(`\(\?[imsU]*i`)

func parsePattern(pattern string) (*syntax.Regexp, error) {
	if len(pattern) > maxPatternBytes {
		return nil, fmt.Errorf("the pattern is over the limit of %d bytes", maxPatternBytes)
	}
	if lettersOf(pattern) > maxPatternLetters {
		return nil, fmt.Errorf("the pattern's classes are over the limit of %d letters", maxPatternLetters)
	}
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	if stepsOf(tree) > maxPatternSteps {
		return nil, fmt.Errorf("with its repetitions written out, the pattern is over the limit of %d steps", maxPatternSteps)
	}
	return tree, nil
}

// lettersOf errs on the high side: it takes each dash for a range that begins at zero. Without regard to case, the
// parser looks up every letter of a range, up to the last that has cases.
func lettersOf(pattern string) int {
	letters := classLetters * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	if !foldingFlag.MatchString(pattern) {
		return letters
	}
	lastWithCases := int(unicode.CaseRanges[len(unicode.CaseRanges)-1].Hi)
	for _, after := range strings.Split(pattern, "-")[1:] {
		switch end, _ := utf8.DecodeRuneInString(after + "-"); {
		case strings.HasPrefix(after, `\x{`):
			letters += lastWithCases
		case end == '\\':
			letters += 0o777
		default:
			letters += min(int(end), lastWithCases)
		}
	}
	return letters
}

// stepsOf cannot overflow, since the parser bounds the product of nested repetitions.
func stepsOf(re *syntax.Regexp) int {
	steps := 1
	if re.Op == syntax.OpLiteral {
		steps = len(re.Rune)
	}
	for _, part := range re.Sub {
		steps += stepsOf(part)
	}
	if re.Op == syntax.OpRepeat {
		steps *= max(re.Min, re.Max, 1)
	}
	return steps
}
