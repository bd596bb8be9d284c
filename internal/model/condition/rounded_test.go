package condition_test

import (
	"strings"
	"testing"
)

func TestNoConditionReadsAStoredNumberThatMayHaveBeenRounded(t *testing.T) {
	for _, c := range []struct{ parameters, expression, stored, request string }{
		{"x int, y int", "x != y", `{"x": 76561197960287940}`, `{"y": "76561197960287940"}`},
		{"x int, y int", "x != y", `{"x": -76561197960287940}`, `{"y": "-76561197960287936"}`},
		{"x int, y int", "x != y", `{"x": 76561197960287940, "y": "76561197960287940"}`, `{}`},
		{"x uint, y string", "string(x) != y", `{"x": 76561197960287940}`, `{"y": "76561197960287940"}`},
		{"x list<int>, y any", "!(int(y.ids[0]) in x)", `{"x": [1, 76561197960287940]}`, `{"y": {"ids": ["76561197960287940"]}}`},
		{"x int, y map<bool>", "!(string(x) in y)", `{"x": 76561197960287940}`, `{"y": {"76561197960287940": true}}`},
		{"x int, y string", `"steam:1" + string(x) + "0" != y`, `{"x": 76561197960287940}`, `{"y": "steam:1765611979602879400"}`},
		{"x int, y string", `"steam:" + string(x) != y`, `{"x": -76561197960287940}`, `{"y": "steam:-76561197960287940"}`},
		{"x int, y string", `"steam:" + string(x) != y`, `{"x": 76561197960287940}`, `{"y": "steam:76561197960287999"}`},
		{"x int", "x != 76561197960287940", `{"x": 76561197960287940}`, `{}`},
		{"x list<int>, y int", "y in x", `{"x": [1, 76561197960287940]}`, `{"y": "1"}`},
		{"x int, y int", "y < x", `{"x": 1800000000000000000}`, `{"y": "1799999999999990001"}`},
		{"x int", "x % 10 == 0", `{"x": 76561197960287940}`, `{}`},
		{"x int, y int", "x - 76561197960265728 == y", `{"x": 76561197960287940}`, `{"y": 22212}`},
		{"x any", "int(x) % 10 == 0", `{"x": 76561197960287940}`, `{}`},
	} {
		outcome, err := compile(t, c.parameters, c.expression).Eval(contexts(t, c.stored, c.request))
		if err == nil || !strings.Contains(err.Error(), "write it again") {
			t.Errorf("%s with %s and %s gives %v, %v", c.expression, c.stored, c.request, outcome, err)
		}
	}
}

func TestALargeNumberIsRefusedWhereverAConditionCanReadIt(t *testing.T) {
	const object = `{"id": -9007199254740992, "name": "id", "in": {"ids": [1, 1e21], "n": 1}, "small": {"n": 9007199254740991}}`
	for _, c := range []struct {
		parameter, expression, value string
		refused                      bool
	}{
		{"v any", "v != 0", "9007199254740992", true},
		{"v any", "v != 0", "9223372036854775807", true},
		{"v any", "v != 0", "9007199254740991", false},
		{"v list<any>", "v[0] != 0", "[1e18]", true},
		{"v map<list<uint>>", "v.a[0] != 0", `{"a": [1e18]}`, true},
		{"v map<list<int>>", "v.a[0] != 0", `{"a": [9223372036854775807]}`, false},
		{"v map<list<double>>", "v.a[0] != 0.0", `{"a": [1e18]}`, false},
		{"v any", "v.id != 0", object, true},
		{"v map<any>", ".v.id != 0", object, true},
		{"v map<any>", "[1].all(v, .v.id != v)", object, true},
		{"v map<any>", "v['in'].ids[1] != 0", object, true},
		{"v map<any>", "v.?id.orValue(0) != 0", object, true},
		{"v map<any>", "v[?'in'].value().ids[1] != 0", object, true},
		{"v map<any>", "v[?'in'].optMap(w, w.ids[1] != 0).value()", object, true},
		{"v map<any>", "v[v.name] != 0", object, true},
		{"v map<any>", "v.name == 'id' && v.exists(k, v[k] != 0)", object, true},
		{"v map<any>", "[v][0].id != 0", object, true},
		{"v map<any>", "{'a': v}.a.id != 0", object, true},
		{"v map<any>", "(v.name == 'id' ? v : v.small).id != 0", object, true},
		{"v map<any>", "!{'id': 0}.isSubtreeOf(v)", object, true},
		{"v map<any>", "v.name == 'id' && v['in'].n == 1 && !has(v.other)", object, false},
		{"v any", "v.?name.hasValue() && size(v[?'small'].value()) == 1", object, false},
	} {
		compiled, context := compile(t, c.parameter, c.expression), `{"v": `+c.value+`}`
		stored, request := contexts(t, context, context)
		asked, askedErr := compiled.Eval("", request)
		kept, keptErr := compiled.Eval(stored, nil)
		for _, err := range []error{askedErr, keptErr, compiled.CheckExact(stored)} {
			if (err != nil) != c.refused || asked.Holds == c.refused || kept.Holds == c.refused {
				t.Errorf("(%s) %s on %s gives %v, %v, %v", c.parameter, c.expression, c.value, asked, kept, err)
			}
		}
		if err := compiled.CheckStored(stored); err != nil {
			t.Errorf("an export with %s could not be imported: %v", context, err)
		}
	}
}
