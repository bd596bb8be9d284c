package paged

import "testing"

func TestValuesKeepTheirPlacesAndAResetKeepsThePages(t *testing.T) {
	var s Slice[int]
	s.Append(0)
	first := s.At(0)
	for round, length := range []int{3*pageLen + 1, pageLen, 4 * pageLen} {
		s.Reset()
		for i := range length {
			s.Append(i + round)
		}
		if s.Len() != length || s.At(0) != first || len(s.pages) != 4 {
			t.Fatalf("%d values in %d pages from %p, want %d in 4 from %p", s.Len(), len(s.pages), s.At(0), length, first)
		}
		for i := range length {
			if *s.At(i) != i+round {
				t.Fatalf("value %d is %d, want %d", i, *s.At(i), i+round)
			}
		}
	}
}
