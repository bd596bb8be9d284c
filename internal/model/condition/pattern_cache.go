package condition

import (
	"regexp"
	"regexp/syntax"
	"sync"
)

// maxKeptPatternBytes bounds the compiled patterns that a process keeps. A pattern of a few bytes can compile to megabytes.
const maxKeptPatternBytes = 32 << 20

var patterns = patternCache{kept: map[string]compiledPattern{}}

// patternCache forgets patterns at random when it is full.
type patternCache struct {
	mu    sync.RWMutex
	kept  map[string]compiledPattern
	bytes int
}

type compiledPattern struct {
	expression *regexp.Regexp
	err        error
	bytes      int
}

func (c *patternCache) compile(pattern string) (*regexp.Regexp, error) {
	c.mu.RLock()
	found, ok := c.kept[pattern]
	c.mu.RUnlock()
	if ok {
		return found.expression, found.err
	}
	tree, err := parsePattern(pattern)
	found, bytes := compiledPattern{err: err}, 1024+len(pattern)
	if err == nil {
		source := pattern
		if copies := onePassBytes(tree); copies > mostOnePassBytes {
			source = notOnePass + pattern
		} else {
			bytes += copies
		}
		found.expression, found.err = regexp.Compile(source)
		bytes += stepsOf(tree)*stepBytes + rangesOf(tree)*rangeBytes
	}
	c.keep(pattern, found, bytes)
	return found.expression, found.err
}

func (c *patternCache) keep(pattern string, compiled compiledPattern, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, ok := c.kept[pattern]; ok || bytes > maxKeptPatternBytes {
		return
	}
	for other, dropped := range c.kept {
		if c.bytes+bytes <= maxKeptPatternBytes {
			break
		}
		delete(c.kept, other)
		c.bytes -= dropped.bytes
	}
	compiled.bytes = bytes
	c.kept[pattern] = compiled
	c.bytes += bytes
}

// Go compiles an anchored program of under 1,000 instructions a second time, in a one-pass form in
// which each may have its own copy of the ranges. That matches faster, but for `^\pL{1,255}$` it
// takes megabytes and milliseconds to make. Go does without it if the program begins with a group.
const (
	mostOnePassBytes = 1 << 20
	notOnePass       = "()"
)

// These estimates, and onePassBytes, err on the high side.
const stepBytes, rangeBytes = 160, 24

func onePassBytes(tree *syntax.Regexp) int {
	const shortSteps = 4000
	if steps := stepsOf(tree); steps < shortSteps {
		return min(2*steps, 1000) * rangesOf(tree) * rangeBytes
	}
	return 0
}

// rangesOf counts the ranges of the pattern's classes, and one for each other part.
func rangesOf(re *syntax.Regexp) int {
	ranges := 1
	if re.Op == syntax.OpCharClass {
		ranges += len(re.Rune) / 2
	}
	for _, part := range re.Sub {
		ranges += rangesOf(part)
	}
	return ranges
}
