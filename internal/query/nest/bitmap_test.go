package nest

import (
	"math/rand/v2"
	"testing"
)

func TestBitmapAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var got bitmap
	want := map[int32]bool{}
	for range 20_000 {
		n := random.Int32N(40)*1000 + random.Int32N(100)
		if got.has(n) != want[n] {
			t.Fatalf("has(%d) is %v", n, !want[n])
		}
		if want[n] = random.IntN(2) == 0; want[n] {
			got.add(n)
		} else {
			got.remove(n)
		}
	}
}
