package pace

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortTakesSteps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, number := range map[string]func(i uint64) uint64{
		"random": func(uint64) uint64 { return random.Uint64() }, "few": func(uint64) uint64 { return random.Uint64N(3) },
		"equal": func(uint64) uint64 { return 7 }, "rising": func(i uint64) uint64 { return i }, "falling": func(i uint64) uint64 { return ^i },
	} {
		for _, n := range []int{0, 1, sortedAtOnce + 1, 50 * sortedAtOnce} {
			s, steps := make([]uint64, n), 0
			for i := range s {
				s[i] = number(uint64(i))
			}
			want := slices.Sorted(slices.Values(s))
			if Sort(s, func() { steps++ }); !slices.Equal(s, want) || steps < n/sortedAtOnce/2 {
				t.Errorf("%d %s numbers: sorted is %v, after %d steps", n, name, slices.Equal(s, want), steps)
			}
		}
	}
}
