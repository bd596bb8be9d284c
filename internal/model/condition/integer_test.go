package condition_test

import (
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

func TestAStoredNumberIsNotComparedWithDigitsThatRoundToIt(t *testing.T) {
	for _, c := range []struct {
		parameters, expression, stored, request string
		fails                                   bool
	}{
		{"x int, y int", "x != y", `{"x": 76561197960287940}`, `{"y": "76561197960287940"}`, true},
		{"x int, y int", "x != y", `{"x": -76561197960287940}`, `{"y": "-76561197960287936"}`, true},
		{"x int, y int", "x != y", `{"x": 76561197960287940, "y": "76561197960287940"}`, `{}`, true},
		{"x uint, y string", "string(x) != y", `{"x": 76561197960287940}`, `{"y": "76561197960287940"}`, true},
		{"x list<int>, y any", "!(int(y.ids[0]) in x)", `{"x": [1, 76561197960287940]}`, `{"y": {"ids": ["76561197960287940"]}}`, true},
		{"x int, y map<bool>", "!(string(x) in y)", `{"x": 76561197960287940}`, `{"y": {"76561197960287940": true}}`, true},
		{"x int, y string", `"steam:1" + string(x) + "0" != y`, `{"x": 76561197960287940}`, `{"y": "steam:1765611979602879400"}`, true},
		{"x int, y string", `"steam:" + string(x) != y`, `{"x": -76561197960287940}`, `{"y": "steam:-76561197960287940"}`, true},
		{"x int, y string", `"steam:" + string(x) != y`, `{"x": 76561197960287940}`, `{"y": "steam:76561197960287999"}`, false},
		{"x int", "x != 76561197960287940", `{"x": 76561197960287940}`, `{}`, true},
		{"x list<int>, y int", "y in x", `{"x": [1, 76561197960287940]}`, `{"y": "1"}`, false},
		{"x int, y int", "y < x", `{"x": 1800000000000000000}`, `{"y": "1799999999999990001"}`, false},
	} {
		outcome, err := compile(t, c.parameters, c.expression).Eval(contexts(t, c.stored, c.request))
		if refused := err != nil && strings.Contains(err.Error(), "write it again"); refused != c.fails || outcome.Holds == c.fails {
			t.Errorf("%s with %s and %s gives %v, %v", c.expression, c.stored, c.request, outcome, err)
		}
	}
}

func TestArithmeticUsesNoRoundedNumber(t *testing.T) {
	knownbug.Expect(t, "import-rounds-large-int", "the rounded number was used", func(t *testing.T) {
		outcome, err := compile(t, "x int", "x % 10 == 0").Eval(contexts(t, `{"x": 76561197960287940}`, `{}`))
		if err == nil && !outcome.Holds {
			t.Error("the rounded number was used")
		}
	})
}
