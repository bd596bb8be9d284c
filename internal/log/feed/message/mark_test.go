package message

import (
	"testing"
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
