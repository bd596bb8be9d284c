package pace

import (
	"math/rand/v2"
	"slices"
)

// sortedAtOnce numbers take about 100 µs to sort.
const sortedAtOnce = 2048

// Sort is slices.Sort for numbers that may be many. It calls a Pacer between its steps.
func Sort(s []uint64, step func()) {
	for len(s) > sortedAtOnce {
		pivot, low, high := s[rand.IntN(len(s))], 0, len(s)-1
		for swaps := 1; low <= high; swaps++ {
			for s[low] < pivot {
				low++
			}
			for s[high] > pivot {
				high--
			}
			if low <= high {
				s[low], s[high], low, high = s[high], s[low], low+1, high-1
			}
			if swaps%sortedAtOnce == 0 {
				step()
			}
		}
		Sort(s[:high+1], step)
		s = s[low:]
		step()
	}
	slices.Sort(s)
}
