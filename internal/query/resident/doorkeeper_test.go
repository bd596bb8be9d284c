package resident

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/storage/list"
)

// A key that is admitted is copied, and so is not shown again.
func TestEveryKeyThatIsShownInTurnIsSoonAdmitted(t *testing.T) {
	d, random, keys := new(doorkeeper), rand.New(rand.NewPCG(1, 2)), make([]list.Key, 100_000)
	for i := range keys {
		keys[i].Lo = random.Uint64()
	}
	if keys = slices.DeleteFunc(keys, d.admits); len(keys) < 99_990 {
		t.Fatalf("only %d keys were turned away at first", len(keys))
	}
	if keys = slices.DeleteFunc(keys, d.admits); len(keys) > 33_000 {
		t.Errorf("%d keys were turned away a second time", len(keys))
	}
	for range 100 {
		keys = slices.DeleteFunc(keys, d.admits)
	}
	if len(keys) > 0 {
		t.Errorf("%d keys are never admitted", len(keys))
	}
}
