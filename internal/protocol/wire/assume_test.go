package wire

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

var assumeHeaders = map[string]string{
	" ":                              "[]",
	"group:eng, ops#member@user:ana": "[group:eng#member@user:ana group:ops#member@user:ana]",
	"doc:a#viewer@team:x#member , doc:b#viewer@user:*":              "[doc:a#viewer@team:x#member doc:b#viewer@user:*]",
	"doc:a#viewer@user:ana,bo":                                      `relationship "bo"`,
	"doc:a#viewer@user:ana,":                                        `relationship ""`,
	"doc:a,doc:b#viewer@user:ana":                                   `"doc:b"`,
	"doc:a,,b#viewer@user:ana":                                      `id ""`,
	"doc:a,*#viewer@user:ana":                                       `id "*"`,
	"doc:a#viewer@user:ana doc:b#banned@user:ana":                   `relationship "`,
	"doc:a#viewer@user:ana[office]":                                 "no caveat",
	"doc:" + strings.Repeat("a,", MaxAssumed) + "a#viewer@user:ana": "maximum of 1000",
}

func TestTheHeaderOfAssumedRelationships(t *testing.T) {
	for text, want := range assumeHeaders {
		keys, err := ParseAssumed([]string{text})
		if isList := want[0] == '['; isList != (err == nil) || !strings.Contains(fmt.Sprint(keys, err), want) {
			t.Errorf("%.80q gives %.200s; want %s", text, fmt.Sprint(keys, err), want)
		}
	}
}

func FuzzParseAssumed(f *testing.F) {
	for text := range assumeHeaders {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		keys, err := ParseAssumed([]string{text})
		if err != nil || len(keys) == 0 {
			return
		}
		again, err := ParseAssumed([]string{FormatAssumed(keys)})
		if err != nil || !slices.Equal(keys, again) || len(keys) != strings.Count(text, ",")+1 {
			t.Errorf("%q gives %v, and then %v, %v", text, keys, again, err)
		}
	})
}
