package condition

import (
	"regexp"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestPatternsThatRepeatLargeClassesAreCompiledOnce(t *testing.T) {
	cache := patternCache{kept: map[string]compiledPattern{}}
	first := map[string]*regexp.Regexp{}
	for _, pattern := range []string{
		`^[\pL\pN._-]{1,64}@[\pL\pN.-]{1,255}$`, `^\pL{1,255}$`, `^[\pL ]{1,255}$`, `^[\pL\pN]{2,400}$`,
		`^\pL{1,255}$|b`, `(?i)^\pL{0,255}\Q)`, `^\pL{1,255}$|`,
	} {
		first[pattern] = must.Get(cache.compile(pattern))
		plain := regexp.MustCompile(pattern)
		for _, text := range []string{"", "zoë", "zoë@acme.com", "zoë@", "1b", "\nzoë", "ZOË)", "1)"} {
			if got, want := first[pattern].MatchString(text), plain.MatchString(text); got != want {
				t.Errorf("that %s matches %q is %v", pattern, text, got)
			}
		}
	}
	for pattern, compiled := range first {
		if must.Get(cache.compile(pattern)) != compiled {
			t.Errorf("%s was compiled again", pattern)
		}
	}
}
