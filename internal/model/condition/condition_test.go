package condition_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

func compile(t testing.TB, parameters, expression string) *condition.Compiled {
	t.Helper()
	s, err := schema.Compile(fmt.Sprintf("caveat test(%s) { %s }", parameters, expression))
	if err != nil {
		t.Fatal(err)
	}
	return s.Caveats[0].Compiled
}

func contexts(t testing.TB, storedJSON, requestJSON string) (stored string, request map[string]any) {
	t.Helper()
	var fields structpb.Struct
	if err := fields.UnmarshalJSON([]byte(storedJSON)); err != nil {
		t.Fatal(err)
	}
	stored, err := tuple.EncodeContext(&fields)
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal([]byte(requestJSON), &request); err != nil {
		t.Fatal(err)
	}
	return stored, request
}

func TestEval(t *testing.T) {
	const badType, failed = "CAVEAT_PARAMETER_TYPE_ERROR", "CAVEAT_EVALUATION_ERROR"
	for _, c := range []struct{ parameters, expression, stored, request, want string }{
		{"v any", "v.a[0] == 1", `{}`, `{"v": {"a": [1]}}`, "true"},
		{"v any", "v == null", `{}`, `{"v": null}`, "true"},
		{"v bool", "!v", `{}`, `{"v": true}`, "false"},
		{"v bytes", "v == b'hi'", `{}`, `{"v": "aGk="}`, "true"},
		{"v double", "v > 1.25", `{}`, `{"v": "1.5"}`, "true"},
		{"v duration", "v > duration('1h')", `{}`, `{"v": "61m"}`, "true"},
		{"v int", "v == 9223372036854775807", `{}`, `{"v": "9223372036854775807"}`, "true"},
		{"v uint", "v == 18446744073709551615u && v > 5", `{}`, `{"v": "18446744073709551615"}`, "true"},
		{"v int", "v == 9223372036854775807", `{}`, `{"v": 9223372036854775807}`, "true"},
		{"v uint", "v == 18446744073709551615u", `{}`, `{"v": 18446744073709551615}`, "true"},
		{"v string", "v.matches('^a+$')", `{}`, `{"v": "aa"}`, "true"},
		{"v string, p string", "matches(v, p)", `{"p": "\\bé$"}`, `{"v": "aé"}`, "true"},
		{"v list<string>", "v.exists(x, x.matches('^b'))", `{}`, `{"v": ["ab", "ba"]}`, "true"},
		{"v timestamp", "v.getHours() == 1", `{}`, `{"v": "2030-01-01T03:00:00+02:00"}`, "true"},
		{"v ipaddress", "v.in_cidr('10.0.0.0/8')", `{}`, `{"v": "::ffff:10.1.2.3"}`, "true"},
		{"v ipaddress", "v.in_cidr('::ffff:10.0.0.0/104')", `{}`, `{"v": "::ffff:10.1.2.3"}`, "true"},
		{"v ipaddress", "v.in_cidr('::ffff:a00:0/104')", `{}`, `{"v": "10.1.2.3"}`, "true"},
		{"v ipaddress", "v.in_cidr('::ffff:10.0.0.0/104')", `{}`, `{"v": "11.1.2.3"}`, "false"},
		{"v ipaddress", "v.in_cidr('::ffff:0:0/96')", `{}`, `{"v": "11.1.2.3"}`, "true"},
		{"v ipaddress", "v.in_cidr('::ffff:10.0.0.0/8')", `{}`, `{"v": "10.1.2.3"}`, failed},
		{"v ipaddress", "v.in_cidr('::/0')", `{}`, `{"v": "10.1.2.3"}`, "false"},
		{"v ipaddress", "v.in_cidr('fe80::/10')", `{}`, `{"v": "fe80::1%eth0"}`, "true"},
		{"v list<ipaddress>, w ipaddress", "w in v", `{"v": ["fe80::1"]}`, `{"w": "fe80::1%eth0"}`, "true"},
		{"v list<ipaddress>, w ipaddress", "w in v", `{"v": ["::1"]}`, `{"w": "0::1"}`, "true"},
		{"v map<any>, w map<any>", "v.isSubtreeOf(w)", `{"v": {"a": {"b": [1]}}}`, `{"w": {"a": {"b": [1], "c": 2}}}`, "true"},
		{"v map<int>, w map<int>", "v.isSubtreeOf(w)", `{"v": {"a": 1}}`, `{"w": {"a": 2}}`, "false"},

		{"v int", "v == 1", `{"v": 1}`, `{"v": "ignored", "other": 2}`, "true"},
		{"b int, a int", "b == 1 && a == 1", `{}`, `{}`, "missing [a b]"},
		{"a int, b int", "a == 1 && b == 1", `{}`, `{"b": 2}`, "false"},
		{"a int, b int", "a == 1 || b == 1", `{"a": 2}`, `{}`, "missing [b]"},
		{"a bool, b int, c int", "(a ? b : c) == 1", `{}`, `{"a": true}`, "missing [b]"},
		{"v map<int>", "has(v.a)", `{}`, `{}`, "missing [v]"},
		{"v map<int>", "!('a' in v)", `{}`, `{}`, "missing [v]"},
		{"v map<int>", "v.?a.orValue(1) == 1", `{}`, `{}`, "missing [v]"},
		{"v map<int>, k string", "v[k] == 1", `{"v": {"a": 1}}`, `{}`, "missing [k]"},
		{"v map<int>, k string", "v[?k].orValue(1) == 1", `{"v": {"a": 1}}`, `{}`, "missing [k]"},
		{"v map<int>, k string", "v[k] == 1", `{}`, `{}`, "missing [k v]"},
		{"v map<int>, k string", "v[?k].orValue(1) == 1", `{}`, `{}`, "missing [k v]"},
		{"v map<list<int>>, k string, n int", "v[k][n + 1] == 1", `{}`, `{}`, "missing [k n v]"},
		{"v map<int>, w map<string>, k string", "v[w[k]] == 1", `{}`, `{}`, "missing [k v w]"},
		{"b bool, v map<int>, k string", "b ? v[k] == 1 : k == 'a'", `{}`, `{"b": false}`, "missing [k]"},
		{"v list<int>, n int", "v.exists(x, x == n)", `{"v": [1]}`, `{}`, "missing [n]"},
		{"v list<int>", "v.all(x, x > 0)", `{}`, `{}`, "missing [v]"},
		{"n int", "!(1 in [n])", `{}`, `{}`, "missing [n]"},
		{"n int", "{'a': n}.a != 1", `{}`, `{}`, "missing [n]"},
		{"v string", "!v.matches('a')", `{}`, `{}`, "missing [v]"},
		{"v ipaddress", "!v.in_cidr('::/0')", `{}`, `{}`, "missing [v]"},

		{"v int", "v == 1", `{}`, `{"v": 1.5}`, badType},
		{"v int", "v == 1", `{}`, `{"v": "1.5"}`, badType},
		{"v int", "v == 1", `{}`, `{"v": 1e19}`, badType},
		{"v uint", "v == 1", `{}`, `{"v": "-1"}`, badType},
		{"v string", "v == ''", `{}`, `{"v": null}`, badType},
		{"v list<timestamp>", "size(v) == 1", `{}`, `{"v": ["today"]}`, badType},
		{"v int", "1 / v == 1", `{}`, `{"v": 0}`, failed},
		{"v ipaddress", "v.in_cidr('nowhere')", `{}`, `{"v": "::1"}`, failed},
		{"v string", "v.matches('(')", `{}`, `{"v": "a"}`, failed},
		{"v any", "v.matches('a')", `{}`, `{"v": 1}`, failed},
		{"v string", "v.matches(v)", `{}`, `{"v": "` + strings.Repeat("a", 8000) + `"}`, failed},
		{"v any", "v.in_cidr('::/0')", `{}`, `{"v": "::1"}`, failed},
		{"v list<int>", "v.all(a, v.all(b, v.all(c, v.all(d, a+b+c+d > 0))))", `{}`, `{"v": [1` + strings.Repeat(",1", 500) + `]}`, failed},
	} {
		outcome, err := compile(t, c.parameters, c.expression).Eval(contexts(t, c.stored, c.request))
		got := fmt.Sprint(outcome.Holds)
		if err != nil {
			got = fault.From(err).Reason
		} else if len(outcome.Missing) > 0 {
			got = fmt.Sprint("missing ", outcome.Missing)
		}
		if got != c.want {
			t.Errorf("(%s) %s on %s and %.50s gave %s (%v); want %s", c.parameters, c.expression, c.stored, c.request, got, err, c.want)
		}
	}
}

func BenchmarkEval(b *testing.B) {
	compiled := compile(b, "ip ipaddress, network string", "ip.in_cidr(network)")
	stored, request := contexts(b, `{"network": "10.0.0.0/8"}`, `{"ip": "10.1.2.3"}`)
	for b.Loop() {
		if outcome, err := compiled.Eval(stored, request); err != nil || !outcome.Holds {
			b.Fatal(outcome, err)
		}
	}
}

func TestTwoLongListsCanBeCompared(t *testing.T) {
	list := func(name string, from, to int) string {
		var items []string
		for i := from; i < to; i++ {
			items = append(items, fmt.Sprintf(`"%d"`, i))
		}
		return fmt.Sprintf(`{%q: [%s]}`, name, strings.Join(items, ","))
	}
	for expression, asked := range map[string]int{"a.exists(x, x in b)": 500, "a.exists(x, b.exists(y, x == y))": 20} {
		stored, request := contexts(t, list("b", 0, 3000), list("a", -asked, 1))
		if outcome, err := compile(t, "a list<string>, b list<string>", expression).Eval(stored, request); err != nil || !outcome.Holds {
			t.Errorf("%s gave %v, %v", expression, outcome, err)
		}
	}
}

func TestAChecksErrorQuotesNoStoredArgument(t *testing.T) {
	_, err := compile(t, "v int, w int", "v == w").Eval(contexts(t, `{"v": 1152921504606846976}`, `{"w": {`+string(must.Get(json.Marshal(tuple.IntegerKey)))+`: "9007199254740993"}}`))
	if err == nil || strings.Contains(err.Error(), "1152921504") {
		t.Errorf("got %v", err)
	}
}

func TestABadArgumentIsQuotedAsItWasTyped(t *testing.T) {
	if _, err := compile(t, "v int", "v == 1").Eval(contexts(t, `{}`, `{"v": "<1>"}`)); err == nil || !strings.Contains(err.Error(), `"<1>"`) {
		t.Errorf("got %v", err)
	}
}
