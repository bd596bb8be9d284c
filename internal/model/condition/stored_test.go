package condition_test

import (
	"fmt"
	"testing"
)

// There are more contexts than are kept, so many share a place.
func TestEachStoredContextKeepsItsOwnValues(t *testing.T) {
	c := compile(t, "given int, stored int", "given == stored")
	for i := range 4000 {
		stored, request := contexts(t, fmt.Sprintf(`{"stored": %d}`, i), fmt.Sprintf(`{"given": %d}`, i))
		for range 32 {
			if outcome, err := c.Eval(stored, request); err != nil || !outcome.Holds {
				t.Fatalf("context %d gave %+v, %v", i, outcome, err)
			}
		}
	}
}

func TestOneStoredContextIsConvertedForEachCondition(t *testing.T) {
	stored, request := contexts(t, `{"n": "7", "wrong": 1}`, `{"n": 8}`)
	for parameters, expression := range map[string]string{"n int": "n == 7", "other bool, n string": `n == "7" || other`} {
		c := compile(t, parameters, expression)
		for range 200 {
			if outcome, err := c.Eval(stored, request); err != nil || !outcome.Holds {
				t.Fatalf("%s gave %+v, %v", expression, outcome, err)
			}
		}
	}
	c := compile(t, "wrong string", `wrong == ""`)
	for range 200 {
		if outcome, err := c.Eval(stored, request); err == nil {
			t.Fatalf("a number was taken for a string: %+v", outcome)
		}
	}
}
