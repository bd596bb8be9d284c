package plan

import (
	"math/rand/v2"
	"testing"
)

// Tags are stored, so they must be those that trying each in turn gives.
func TestATagIsTheFirstFreeOne(t *testing.T) {
	random, taken, naive := rand.New(rand.NewPCG(1, 1)), takenTags{}, map[Tag]bool{}
	for range 2000 {
		from := leastTag + Tag(random.IntN(1000))
		want := from
		for naive[want] {
			want++
		}
		naive[want] = true
		if got := taken.take(from); got != want {
			t.Fatalf("from %d, the tag is %d, not %d", from, got, want)
		}
	}
}
