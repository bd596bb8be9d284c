package condition_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/condition"
)

func listOf(item string, n int) string { return "[" + item + strings.Repeat(","+item, n-1) + "]" }

func textOf(n int) string { return `"` + strings.Repeat("a", n) + `"` }

// Each case gives its one parameter, v, the value. All of them hold.
var efforts = []struct {
	name, parameter, expression, value string
	costly                             bool
}{
	{"network", "ipaddress", "v.in_cidr('10.0.0.0/8')", `"10.1.2.3"`, false},
	{"prefix", "string", "v.startsWith('a') && v != 'b'", textOf(200), false},
	{"member", "list<string>", "'a' in v", listOf(`"a"`, 50), false},
	{"short loop", "list<string>", "v.exists(x, x == 'a')", listOf(`"a"`, 5), false},
	{"subtree", "map<any>", "v.isSubtreeOf(v)", `{"a": {"b": [1]}}`, false},
	{"zone", "timestamp", "v.getHours('UTC') == 0", `"2030-01-01T00:00:00Z"`, false},

	{"pattern", "string", "!v.matches('a{1000}b')", textOf(2000), true},
	{"given pattern", "string", "!matches('b', v)", `"\\pL{1000}"`, true},
	{"long loop", "list<int>", "v.all(x, x > 0)", listOf("1", 1000), true},
	{"nested loops", "list<int>", "v.all(x, v.all(y, x == y))", listOf("1", 40), true},
	{"loops over literals", "int", fmt.Sprintf("%[1]s.all(x, %[1]s.all(y, x == v))", listOf("1", 40)), "1", true},
	{"zones in a loop", "timestamp", listOf("'UTC'", 20) + ".all(z, v.getHours(z) == 0)", `"2030-01-01T00:00:00Z"`, true},
	{"doubled in loops", "string", "[v]" + strings.Repeat(".map(x, x + x)", 16) + "[0] != ''", textOf(100), true},
	{"doubled in options", "string", "optional.of(v)" + strings.Repeat(".optMap(x, x + x + x + x)", 6) + ".value() != ''", textOf(100), true},
	{"large text", "string", "size(v + v + v) > 0", textOf(24_000), true},
	{"large value", "list<any>", "size(v) > 0", listOf("[1]", 2000), true},
}

func TestOnlyCheapConditionsFitASmallBudget(t *testing.T) {
	for _, c := range efforts {
		compiled, arguments := compile(t, "v "+c.parameter, c.expression), `{"v": `+c.value+`}`
		for _, sources := range [][2]string{{arguments, `{}`}, {`{}`, arguments}} {
			stored, request := contexts(t, sources[0], sources[1])
			const given = 1000
			budget := given
			outcome, err := compiled.EvalWithin(&budget, stored, request)
			if errors.Is(err, condition.ErrCostly) != c.costly || !c.costly && (!outcome.Holds || budget >= given) {
				t.Errorf("%s gave %v, %v, and left %d of the budget", c.name, outcome, err, budget)
			}
		}
	}
}

func TestAPauseThatFailsEndsTheEvaluation(t *testing.T) {
	gaveUp := errors.New("gave up")
	stored, request := contexts(t, `{}`, fmt.Sprintf(`{"text": %s, "items": %s}`, textOf(2000), listOf("1", 1000)))
	for _, expression := range []string{"text.matches('a{100}b')", "items.exists(x, x == 2)", "size(items.map(x, x)) == 0"} {
		compiled, pauses := compile(t, "text string, items list<int>", expression+" || text != '' || items == []"), 0
		outcome, err := compiled.EvalPausing(func() error {
			if pauses++; pauses < 100 {
				return nil
			}
			return gaveUp
		}, stored, request)
		if !errors.Is(err, gaveUp) || pauses != 100 {
			t.Errorf("%s gave %v, %v after %d pauses", expression, outcome, err, pauses)
		}
	}
}

// BenchmarkWork shows how long a unit of estimated work takes. It should not be far over 100 ns.
func BenchmarkWork(b *testing.B) {
	for _, c := range efforts {
		b.Run(c.name, func(b *testing.B) {
			compiled := compile(b, "v "+c.parameter, c.expression)
			stored, request := contexts(b, `{"v": `+c.value+`}`, `{}`)
			var budget condition.Work
			for b.Loop() {
				budget = math.MaxInt
				_, _ = compiled.EvalWithin(&budget, stored, request) // To pass the cost limit takes time too.
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(math.MaxInt-budget), "ns/unit")
		})
	}
}
