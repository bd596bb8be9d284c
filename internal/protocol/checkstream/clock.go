package checkstream

import (
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Clock is a reading of one node's monotonic clock.
//
// A node whose clock has stopped with it cannot tell that its proof of freshness has lapsed, but its clients can.
// Each takes a reading at the greeting, advances it by its own clock, and sends it with every request.
// Delay on the way only makes a reading lower, so one that is ahead of the node shows that the node has lost time.
type Clock struct {
	// Incarnation names one run of one node.
	Incarnation string
	Millis      uint64
}

// maxLostMillis is what a proof of freshness leaves of the 5 s by which an answer may be stale.
const maxLostMillis = 300

// ParseClock reads a value of ClockHeader. It returns the zero Clock for any other text.
func ParseClock(text string) Clock {
	incarnation, number, found := strings.Cut(text, "/")
	if !found {
		return Clock{}
	}
	millis, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return Clock{}
	}
	return Clock{incarnation, millis}
}

func (c Clock) String() string { return c.Incarnation + "/" + strconv.FormatUint(c.Millis, 10) }

// Add returns what the clock should show some time later.
func (c Clock) Add(elapsed time.Duration) Clock {
	return Clock{c.Incarnation, c.Millis + uint64(max(elapsed.Milliseconds(), 0))}
}

// Trails reports whether the clock shows too much less than a client expects.
func (c Clock) Trails(expectedMillis uint64) bool { return expectedMillis > c.Millis+maxLostMillis }

// AppendClock begins a client's message on a stream of level 2.
func AppendClock(b []byte, c Clock) []byte { return binary.AppendUvarint(b, c.Millis) }

// CutClock splits such a message.
func CutClock(message string) (millis uint64, queries string, err error) {
	d := tuple.NewDecoder(message)
	millis = d.Uvarint()
	if d.Err() != nil {
		return 0, "", ErrMalformed
	}
	return millis, message[len(message)-d.Len():], nil
}
