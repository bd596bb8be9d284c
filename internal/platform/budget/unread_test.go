package budget

import (
	"testing"
	"time"
)

func TestASilentReaderHasTimeOnlyWhileMemoryIsPlentiful(t *testing.T) {
	b := New(0, 0)
	reader, other := b.Open("app", Reads), b.Open("app", Reads)
	const sent = 4 << 20
	if !reader.Abandoned(firstBytes, Patience) || reader.Abandoned(sent, time.Hour) || !reader.Abandoned(1<<40, maxPatience) {
		t.Error("with memory to spare, the time given does not follow what was sent")
	}
	if err := other.Spare(leastBytes * 2 / 5); err != nil {
		t.Fatal(err)
	}
	if reader.Abandoned(sent, Patience-1) || !reader.Abandoned(sent, Patience) || b.Open("another", Reads).Abandoned(sent, Patience) {
		t.Error("when one key's reads are short of memory, its silent ones alone should end")
	}
}
