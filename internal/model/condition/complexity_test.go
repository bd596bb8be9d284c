package condition_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/condition"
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

func TestAFirstEvaluationsWorkGrowsNoFasterThanItsCaveat(t *testing.T) {
	knownbug.Expect(t, "diffschema-takes-all-memory", "times the work", func(t *testing.T) {
		allocatedBytes := func(comparisons int) uint64 {
			loaded := condition.Load("test", []condition.Parameter{{Name: "x", Type: condition.Type{Name: "int"}}}, numbered("x == %d || ", comparisons)+"false")
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			must.Get(loaded.Eval("", map[string]any{"x": 0.0}))
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		allocatedBytes(2) // The process's first caveat also builds CEL's library.
		if ratio := allocatedBytes(400) / allocatedBytes(50); ratio > 16 {
			t.Errorf("8 times the comparisons take %d times the work", ratio)
		}
	})
}
