package message

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
)

// A leader of an earlier release tells no timing, and a log that has its first members has a small membership index.
func TestNoProbesNumbersPassForADisownedRecord(t *testing.T) {
	for membershipIndex := range uint64(4) {
		if (Reply{Encoded: EncodeNumbers(0, 0, 0, 0, membershipIndex)}).Disowns() {
			t.Errorf("a voter with the membership index %d seems to disown a record", membershipIndex)
		}
	}
	if r := (Reply{Encoded: Disowned}); !r.Disowns() || r.numbers() != (Reply{}).numbers() {
		t.Errorf("a reply that disowns a record has the numbers %v", r.numbers())
	}
}

func TestNoExcuseOfRelaysPassesForADisownedRecord(t *testing.T) {
	for _, excused := range []time.Duration{1, time.Second} {
		if r := (Reply{Encoded: ProbeNumbers(voter.Timing{}, 0, 0, excused)}); r.Disowns() || r.RelayAllowance() != excused || r.Number() != 0 {
			t.Errorf("a reply that excuses relays for %v has the numbers %v", excused, r.numbers())
		}
	}
}
