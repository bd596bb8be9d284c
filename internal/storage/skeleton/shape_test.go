package skeleton

import "testing"

func TestTheShapeIsTheNarrowestThatHasTheNumbersAndTheLanes(t *testing.T) {
	for _, c := range []struct {
		numbers, laneBits, maxBytes int
		want                        shape
		width                       width
	}{
		{0, 3, 1 << 20, shape{16, 16, 0}, 4},
		{0, 3, 500 << 30, shape{29, 3, 0}, 4},
		{500e6, 3, 500 << 30, shape{29, 3, 0}, 4},
		{500e6, 4, 500 << 30, shape{32, 8, 0}, 5},
		{2800e6, 3, 500 << 30, shape{32, 8, 0}, 5},
		{2800e6, 9, 500 << 30, shape{32, 16, 0}, 6},
		{2e6, 12, 1 << 30, shape{26, 14, 0}, 5},
		{1 << 40, 30, 500 << 30, shape{32, 22, 0}, 7},
	} {
		if got := shapeFor(c.numbers, c.laneBits, c.maxBytes); got != c.want || got.width() != c.width || !got.isSound() {
			t.Errorf("%+v has %+v, and %d bytes", c, got, got.width())
		}
	}
}
