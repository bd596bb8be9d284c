package token

import (
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
)

func TestTheMarkOfAForkIsNoEpoch(t *testing.T) {
	epochs := Epochs("").ThenFork(Epoch{10, 111}, 0).Then(Epoch{20, 222}).ThenFork(Epoch{30, 333}, 4)
	for id, want := range map[EpochID]tuple.Revision{0: 0, 111: 10, 222: 20, 333: 30} {
		if got, found := epochs.Beginning(id); got != want || !found {
			t.Errorf("epoch %d began at %d, %v; want %d", id, got, found, want)
		}
	}
	if _, found := epochs.Beginning(4); found {
		t.Error("a count of doubted records is taken for an epoch")
	}
	for after, want := range map[tuple.Revision][]Epoch{9: {{10, 111}, {30, 333}}, 10: {{30, 333}}, 29: {{30, 333}}, 30: nil} {
		if got := epochs.ForksAfter(after); !slices.Equal(got, want) {
			t.Errorf("the forks after %d are %v; want %v", after, got, want)
		}
	}
}
