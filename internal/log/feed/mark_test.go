package feed

import "testing"

// A leader of an earlier release tells no timing, and a log that has its first members is seated at a small index.
func TestNoProbesNumbersPassForADisownedRecord(t *testing.T) {
	for seatedAt := range uint64(4) {
		if (reply{Encoded: encodeNumbers(0, 0, 0, 0, seatedAt)}).disowns() {
			t.Errorf("a voter that was seated at %d seems to disown a record", seatedAt)
		}
	}
	if r := (reply{Encoded: disowned}); !r.disowns() || r.numbers() != (reply{}).numbers() {
		t.Errorf("a reply that disowns a record has the numbers %v", r.numbers())
	}
}
