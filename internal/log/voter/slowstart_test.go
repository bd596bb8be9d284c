package voter

import (
	"math"
	"testing"
	"time"
)

func TestASlowStartHoldsNothingBackInOneRegionOrForLong(t *testing.T) {
	near, far := newSlowStart(time.Hour, time.Millisecond), newSlowStart(time.Hour, 150*time.Millisecond)
	if room := near.roomBytes(time.Hour); room != math.MaxInt {
		t.Errorf("in one region there is room for %d bytes", room)
	}
	if room := far.roomBytes(time.Hour + SlowStartTime - 1); room > initialWindowBytes {
		t.Errorf("an idle leader has saved up %d bytes", room)
	}
	if room := far.roomBytes(time.Hour + SlowStartTime); room != math.MaxInt {
		t.Errorf("at its end there is room for %d bytes", room)
	}
}

func TestALargeRecordStopsASlowStartForOneRoundTrip(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	s := newSlowStart(0, roundTrip)
	s.appended(0, 16<<20)
	if before, after := s.roomBytes(0), s.roomBytes(roundTrip); before != 0 || after == 0 {
		t.Errorf("there is room for %d bytes, and a round trip later for %d", before, after)
	}
}
