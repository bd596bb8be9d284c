package condition_test

import (
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/schema"
)

// numbered writes a format out with each number below the count.
func numbered(format string, count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, format, i)
	}
	return text.String()
}

func TestEmptyListsAndMapsDoNotMakeACaveatComplex(t *testing.T) {
	for _, expression := range []string{
		"{" + numbered("'r%d': {}, ", 200) + "'admin': {'read': true}}[x].exists(k, k in m)",
		"{" + numbered("'r%d': [], ", 200) + "'admin': ['read']}[x].exists(k, k in m)",
		"{" + numbered("'r%d': {'docs': {}}, ", 100) + "'admin': {'docs': m}}[x].docs.exists(k, k in m)",
		"[" + strings.Repeat("{}, ", 50) + "m].exists(each, 'read' in each && x != '')",
		numbered("(has(m.k%[1]d) ? m.k%[1]d : {}).all(k, k != x) && ", 40) + "true",
		"m.all(name, " + numbered("m[?'k%d'].orValue({}).all(k, k != name) && ", 40) + "x != '')",
	} {
		if got := evaluate(t, "m map<any>, x string", expression, `{"m": {"read": true}, "x": "admin"}`); got != "true" {
			t.Errorf("%.80s gave %s", expression, got)
		}
	}
}

func TestTypesThatDoubleByInferenceAreRefused(t *testing.T) {
	for _, step := range []string{
		"[{}, {}].filter(m, m[a] == a || true)",
		"[undeclared, {}].filter(m, m[a] == a || true)",
		"[true ? {} : undeclared].filter(m, m[a] == a || true)",
		"[dyn(x).orValue({})].filter(m, m[a] == a || true)",
		"[{}].filter(m, [1].all(i, m[a] == a) && true)",
		"optional.of({}).optMap(m, m[a] == a ? m : m)",
	} {
		_, err := schema.Compile("caveat test(x int) { [x]" + strings.Repeat(".map(a, "+step+")", 10) + ".size() > 0 }")
		if err == nil || !strings.Contains(err.Error(), "complexity is over the limit") {
			t.Errorf("%s gave %.200v", step, err)
		}
	}
}
