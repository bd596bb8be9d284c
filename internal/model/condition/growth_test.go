package condition_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestALiteralInALoopIsNotCountedOnEveryTurn(t *testing.T) {
	var entries []string
	for i := range 1000 {
		entries = append(entries, fmt.Sprintf("%d: true", i))
	}
	table := "{" + strings.Join(entries, ", ") + "}"
	for _, expression := range []string{
		"x.all(i, i in " + listOf("1", 2000) + ")",
		"x.all(i, [i] in " + listOf("[1]", 1000) + ")",
		"x.all(i, " + table + "[i])",
		"x.map(i, " + table + "[i]).size() == 600",
		"x.all(i, 1 in [i, " + listOf("2", 2000)[1:] + ")",
	} {
		if got := evaluate(t, "x list<int>", expression, `{"x": `+listOf("1", 600)+`}`); got != "true" {
			t.Errorf("%.40s gave %.200s", expression, got)
		}
	}
}

// A loop's result is measured at its end, which is too late if it holds copies that were not counted.
func TestEveryCopyOfAListIsCounted(t *testing.T) {
	for _, copied := range []string{
		"optional.unwrap(options)",
		"options.unwrapOpt()",
		"google.protobuf.ListValue{values: [text]}",
		"google.protobuf.Struct{fields: {'k': text}}",
	} {
		expression := "text != '' && [x.map(i, optional.of(i))].all(options, x.map(i, " + copied + ").size() > 0)"
		got := evaluate(t, "x list<int>, text string", expression, `{"x": `+listOf("1", 1100)+`, "text": `+textOf(20_000)+`}`)
		if !strings.Contains(got, "the values that it builds take") {
			t.Errorf("%s gave %.200s", copied, got)
		}
	}
}
