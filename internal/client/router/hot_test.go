package router

import (
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
)

func TestAResourceIsHotOnlyWhileItWouldOverloadItsOwner(t *testing.T) {
	var h hotResources
	random := rand.New(rand.NewPCG(1, 1))
	anyID := func() ident.ID { return ident.ID{Lo: random.Uint64()} }
	folder := anyID()
	for _, c := range []struct {
		oneIn, width int
		want         bool
	}{{10, 48, true}, {200, 48, false}, {10, 4, true}, {30, 4, false}} {
		for i := range 3 * sampleEvery * hotWindow {
			if i%c.oneIn == 0 {
				h.note(folder, anyID(), c.width)
			} else if h.note(anyID(), anyID(), c.width) {
				t.Fatal("a resource is hot at its first check")
			}
		}
		if got := h.note(folder, anyID(), c.width); got != c.want {
			t.Errorf("with one check in %d among %d nodes, it is hot: %v", c.oneIn, c.width, got)
		}
	}
}
