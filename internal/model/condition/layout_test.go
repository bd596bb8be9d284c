package condition

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestALayoutKeepsTheParenthesesThatMatter(t *testing.T) {
	env := must.Get(baseEnv())
	for source, want := range map[string]string{
		"-(a.b) > 0":                      "-a.b > 0",
		"(-a).b > 0":                      "(-a).b > 0",
		"(-a)[0] > (-(-a).b).c":           "(-a)[0] > (-(-a).b).c",
		"(!a).size() > -(a.size())":       "(!a).size() > -a.size()",
		"has((-a).b)":                     "has((-a).b)",
		"(-a).all(x, (-x).b.exists(y,y))": "(-a).all(x, (-x).b.exists(y, y))",
		"(-a.map(x, x))[0]":               "(-a.map(x, x))[0]",
	} {
		tree, issues := env.Parse(source)
		must.Do(issues.Err())
		for range 2 { // It leaves the tree as it was.
			if got := must.Get(layOut(tree)); got != want {
				t.Errorf("%s is laid out as %s, want %s", source, got, want)
			}
		}
	}
}
