package token

import (
	"slices"
	"testing"
)

func TestEarlierEpochsLeaveOutTheLastAndTheCountsOfDoubts(t *testing.T) {
	epochs := Epochs("").Then(Epoch{10, 111}).ThenDoubting(Epoch{20, 222}, 3).ThenDoubting(Epoch{30, 333}, 4)
	all := []EpochID{222, 111, 0}
	for limit := range 5 {
		if got := epochs.Earlier(limit); !slices.Equal(got, all[:min(limit, len(all))]) {
			t.Errorf("with a limit of %d, got %v", limit, got)
		}
	}
	if got := Epochs("").Earlier(5); got != nil {
		t.Errorf("a log with no cold start has had %v", got)
	}
}
