package condition

import (
	"regexp"
	"regexp/syntax"
	"sync"
)

// maxKeptPatternBytes bounds the compiled patterns that a process keeps. A pattern of a few bytes can compile to megabytes.
const maxKeptPatternBytes = 32 << 20

var patterns = patternCache{kept: map[string]compiledPattern{}}

// patternCache forgets everything when it is full.
type patternCache struct {
	mu    sync.RWMutex
	kept  map[string]compiledPattern
	bytes int
}

type compiledPattern struct {
	expression *regexp.Regexp
	err        error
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
		found.expression, found.err = regexp.Compile(pattern)
		bytes += programBytes(tree)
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
	if c.bytes+bytes > maxKeptPatternBytes {
		clear(c.kept)
		c.bytes = 0
	}
	c.kept[pattern] = compiled
	c.bytes += bytes
}

// programBytes errs on the high side. Go compiles a program of under 1,000 instructions a second time, in a
// form in which each may have its own copy of the ranges.
func programBytes(tree *syntax.Regexp) int {
	const stepBytes, rangeBytes, shortSteps = 160, 24, 4000
	steps, copies := stepsOf(tree), 1
	if steps < shortSteps {
		copies += min(2*steps, 1000)
	}
	return steps*stepBytes + copies*rangesOf(tree)*rangeBytes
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
