package target

import (
	"fmt"
	"slices"
	"testing"
)

func TestAStreamIsCutIntoPartsOfWhichOnlyTheFirstMayBeEmpty(t *testing.T) {
	for length, want := range []string{"[[]]", "[[1]]", "[[1 2]]", "[[1 2] [3]]", "[[1 2] [3 4]]"} {
		var got [][]int
		for part := range cut(slices.Values([]int{1, 2, 3, 4}[:length]), 2) {
			got = append(got, slices.Collect(part))
		}
		if fmt.Sprint(got) != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}
