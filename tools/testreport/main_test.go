package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func TestReport(t *testing.T) {
	says := func(test, text string) event { return event{"output", "p", test, text + "\n"} }
	ends := func(test, action string) event { return event{Action: action, Package: "p", Test: test} }
	for name, c := range map[string]struct {
		events           []event
		printed, problem string
	}{
		"a pass": {
			[]event{says("TestA", "noise"), ends("TestA", "pass"), says("", "PASS"), says("", "ok p"), ends("", "pass")},
			"ok p\n", "<nil>",
		},
		"a failure": {
			[]event{says("TestA", "noise"), says("TestB", "why"), ends("TestA", "pass"), ends("TestB", "fail"), ends("", "fail")},
			"why\n", "p failed",
		},
		"a crash, which ends no test": {[]event{says("TestA", "panic"), ends("", "fail")}, "panic\n", "p failed"},
		"a failed build":              {[]event{{Action: "build-output", Output: "typo\n"}, ends("", "fail")}, "typo\n", "p failed"},
		"an allowed skip":             {[]event{says("TestA", "a.go:1: it needs zed"), ends("TestA", "skip")}, "", "<nil>"},
		"a package without tests":     {[]event{says("", "? p"), ends("", "skip")}, "? p\n", "<nil>"},
		"long tests left out": {
			[]event{says("TestA", "it needs zed"), says("TestLongTestsRan", "left out"), ends("TestLongTestsRan", "skip")},
			"", "p: TestLongTestsRan was skipped for a reason that is not allowed",
		},
	} {
		var in, out bytes.Buffer
		for _, e := range c.events {
			if err := json.NewEncoder(&in).Encode(e); err != nil {
				t.Fatal(err)
			}
		}
		err := report(&in, parseSkips("# A comment\n\nneeds zed\n"), &out)
		if out.String() != c.printed || fmt.Sprint(err) != c.problem {
			t.Errorf("%s: printed %q and returned %v", name, &out, err)
		}
	}
}

func TestOutputThatIsNotJSONIsAFailure(t *testing.T) {
	if report(strings.NewReader("ok p\n"), nil, &bytes.Buffer{}) == nil {
		t.Error("it passed")
	}
}
