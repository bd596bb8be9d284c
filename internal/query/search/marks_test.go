package search

import (
	"testing"

	"quillhouse.example/pemba/internal/storage/skeleton"
)

func TestMarksKeepTheirSidesAsTheTableGrows(t *testing.T) {
	const count = manyMarks + 1
	var m marks
	m.reset(nil)
	for _, want := range []markResult{unmarked, markedAlready} {
		for v := skeleton.Vertex(1); v <= count; v++ {
			if got := m.mark(skeleton.Userset{Vertex: v}, skeleton.Direction(v%2)); got != want {
				t.Fatalf("marking %d gave %d, want %d", v, got, want)
			}
		}
	}
	if m.size() > 4*count {
		t.Errorf("%d marks take %d cells", count, m.size())
	}
}
