package condition_test

import (
	"fmt"
	"testing"
)

// There are more contexts than are kept decoded, so many share a place.
func TestEachStoredContextKeepsItsOwnValues(t *testing.T) {
	c := compile(t, "given int, stored int", "given == stored")
	for i := range 600 {
		stored, request := contexts(t, fmt.Sprintf(`{"stored": %d}`, i), fmt.Sprintf(`{"given": %d}`, i))
		for range 32 {
			if outcome, err := c.Eval(stored, request); err != nil || !outcome.Holds {
				t.Fatalf("context %d gave %+v, %v", i, outcome, err)
			}
		}
	}
}
