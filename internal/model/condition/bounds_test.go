package condition_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/schema"
)

func nested(depth int, inner string) string {
	return strings.Repeat("[", depth) + inner + strings.Repeat("]", depth)
}

// evaluate gives the outcome, or the error's text.
func evaluate(t *testing.T, parameters, expression, request string) string {
	t.Helper()
	outcome, err := compile(t, parameters, expression).Eval(contexts(t, `{}`, request))
	switch {
	case err != nil:
		return err.Error()
	case len(outcome.Missing) > 0:
		return fmt.Sprint("missing ", outcome.Missing)
	}
	return fmt.Sprint(outcome.Holds)
}

// Each of these takes the type checker a second or more, and far longer with a little more of the same.
var complexExpressions = map[string]string{
	"doubled types": "[x]" + strings.Repeat(".map(a, {a: a})", 13) + ".size() > 0",
	"in options":    "optional.of(x)" + strings.Repeat(".optMap(a, {a: a})", 12) + ".hasValue()",
	"inferred":      "[x]" + strings.Repeat(".map(a, [{}].filter(m, m[a] == a || true))", 10) + ".size() > 0",
	"deep types":    "size([x]" + strings.Repeat(".map(a, "+nested(100, "a")+")", 2) + ") > 0",
	"comparisons":   strings.Repeat("x == 2 || ", 2000) + "x == 1",
}

func TestACaveatThatWouldTakeLongToCheckIsRefused(t *testing.T) {
	for name, expression := range complexExpressions {
		if _, err := schema.Compile("caveat test(x int) {" + expression + "}"); err == nil || !strings.Contains(err.Error(), "complexity is over the limit") {
			t.Errorf("%s gave %v", name, err)
		}
	}
	for _, expression := range []string{
		strings.Repeat("x == 2 || ", 300) + "x == 1",
		"x in " + listOf("1", 5000),
		"[x]" + strings.Repeat(".map(a, {'k': [a]}).filter(a, a != {})", 6) + ".size() > 0",
		strings.Repeat("{'a': {'b': [x]}}.?a.orValue({}).all(k, k != '') && ", 20) + "true",
	} {
		if got := evaluate(t, "x int", expression, `{"x": 1}`); got != "true" {
			t.Errorf("%.80s gave %s", expression, got)
		}
	}
}

func TestAValueCannotOutgrowTheLimit(t *testing.T) {
	doubled := func(step string) string { return strings.Repeat(".map(a, "+step+")", 23) }
	for _, c := range []struct{ parameter, expression, value string }{
		{"string", "[x]" + doubled("a + a") + "[0] != ''", `"abcd"`},
		{"any", "[x]" + doubled("a + a") + "[0] != ''", `"abcd"`},
		{"int", "[[x]]" + doubled("[a, a]") + ".all(a, a == a)", "1"},
		{"int", "[dyn(x)]" + doubled("{'l': a, 'r': a}") + ".all(a, a == a)", "1"},
		{"int", "[[x]]" + doubled("a + a") + ".all(a, 0 in a)", "1"},
		{"list<int>", "[x]" + doubled("x.map(i, a)") + ".all(a, a == a)", "[1, 2]"},
		{"any", "optional.of(x)" + strings.Repeat(".optMap(a, a + a + a + a)", 12) + ".hasValue()", `"abcd"`},
		{"any", "size(x.items.map(i, x.text + x.text)) > 0", `{"items": ` + listOf("1", 1000) + `, "text": ` + textOf(12_000) + `}`},
		{"any", "x.items.all(i, x.text + x.text != '')", `{"items": ` + listOf("1", 1000) + `, "text": ` + textOf(12_000) + `}`},
	} {
		if got := evaluate(t, "x "+c.parameter, c.expression, `{"x": `+c.value+`}`); !strings.Contains(got, "cost limit exceeded") {
			t.Errorf("%.80s gave %.200s", c.expression, got)
		}
	}
}

func TestANamedEmptyListIsNotChangedInPlace(t *testing.T) {
	for _, expression := range []string{
		"optional.of(x).optMap(a, size(a + [1]) + size(a)).value() == 1",
		"optional.of(x).optMap(a, a + [a] == [[]]).value()",
		"optional.of(x).optFlatMap(a, optional.of(a + [a] == a + [a])).value()",
	} {
		if got := evaluate(t, "x list<any>", expression, `{"x": []}`); got != "true" {
			t.Errorf("%s gave %s", expression, got)
		}
	}
}

func TestAPatternThatWouldTakeLongToCompileIsRefused(t *testing.T) {
	for pattern, want := range map[string]string{
		"(?i)" + strings.Repeat("[B-\U0001e942]", 100):                   "limit of 4000000 letters",
		"(?s:(?mi:" + strings.Repeat(`[B-\x{1e942}]`, 100) + "))":        "limit of 4000000 letters",
		strings.Repeat(`\pL`, 2000):                                      "limit of 4000000 letters",
		strings.Repeat("a{1000}", 500):                                   "limit of 100000 steps",
		strings.Repeat("a", 40_000):                                      "limit of 32768 bytes",
		"(?i)^" + strings.Repeat(`[a-zа-я\x{4e00}-\x{9fff}\pN]?`, 20):    "true",
		"^(" + strings.Repeat(`host-[0-9]{1,3}\.example|`, 1000) + "a)$": "true",
	} {
		if got := evaluate(t, "p string", "'a'.matches(p)", `{"p": "`+strings.ReplaceAll(pattern, `\`, `\\`)+`"}`); !strings.Contains(got, want) {
			t.Errorf("%.40s gave %.200s; want %s", pattern, got, want)
		}
	}
}

func TestLoopsVisitAMapsKeysInOrder(t *testing.T) {
	const letters, inOrder = `{"e": 1, "b": 1, "d": 1, "a": 1, "c": 1}`, " == ['a', 'b', 'c', 'd', 'e']"
	for _, c := range []struct{ parameter, expression, value string }{
		{"map<int>", "x.map(k, k)" + inOrder, letters},
		{"any", "x.inner[0].filter(k, true)" + inOrder, `{"inner": [` + letters + `]}`},
		{"list<map<any>>", "x.all(m, (true ? m : {}).map(k, k)" + inOrder + ")", "[" + letters + "]"},
		{"int", "{3: x, 'a': x, 1: x, true: x, 2u: x}.map(k, k) == [true, 1, 3, 'a', 2u]", "1"},
	} {
		for range 20 {
			if got := evaluate(t, "x "+c.parameter, c.expression, `{"x": `+c.value+`}`); got != "true" {
				t.Fatalf("%s gave %s", c.expression, got)
			}
		}
	}
}

func TestTheProcessesZoneChangesNoAnswer(t *testing.T) {
	newYork, err := condition.LoadZone("America/New_York")
	if err != nil {
		t.Fatal(err)
	}
	defer func(own *time.Location) { time.Local = own }(time.Local)
	time.Local = newYork
	for expression, want := range map[string]string{
		"x.getHours('Local') == 5":                                          "unknown time zone",
		"x.getHours('posixrules') == 5":                                     "unknown time zone",
		"string(x + duration('4320h')).endsWith('-05:00')":                  "true",
		"string(timestamp(string(x)) + duration('4320h')).endsWith('5:00')": "true",
		"(x + duration('4320h')).getHours('America/New_York') == 6":         "true",
		"x.getMinutes('Asia/Kolkata') == 30 && x.getHours('') == 10":        "true",
		"x.getDate('-11:00') == 6 && dyn(x).getDayOfWeek('UTC') == 1":       "true",
		"dyn(string(x)).getHours('UTC') == 10":                              "no such overload",
	} {
		if got := evaluate(t, "x timestamp", expression, `{"x": "2030-01-07T05:00:00-05:00"}`); !strings.Contains(got, want) {
			t.Errorf("%s gave %s; want %s", expression, got, want)
		}
	}
	if got := evaluate(t, "x timestamp, zone string", "x.getHours(zone) == 1", `{}`); got != "missing [x zone]" {
		t.Errorf("without a context: %s", got)
	}
}

func TestOneBudgetPreparesAtMostOneShortCaveat(t *testing.T) {
	budget, request := 100_000, map[string]any{"x": 1.0}
	for _, c := range []struct {
		expression string
		costly     bool
	}{{"x in " + listOf("1", 1000), true}, {"x == 1", false}, {"x == 1", true}} {
		if _, err := compile(t, "x int", c.expression).EvalWithin(&budget, "", request); errors.Is(err, condition.ErrCostly) != c.costly {
			t.Errorf("%.20s gave %v", c.expression, err)
		}
		budget += 100
	}
}
