package voter

import (
	"fmt"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// maxOffset is the staleness that is promised for an expiry. Sound clocks differ by far less.
const maxOffset = 5 * time.Second

// Offset is how many microseconds the log's time is ahead of the voters' clocks. It is positive after they have gone
// back, and negative while the log does not follow a step ahead. Nobody can tell which of the two is then right.
// It is also slightly negative while a clock, or an earlier setting of it, that may be the right one is ahead of the log's time.
type Offset int64

// Disputed is the offset while the voters' clocks disagree, and nothing shows which is right.
const Disputed Offset = -1 << 62

// SetBack is the offset once a lone voter's clock has gone back, and has reached the log's time again.
const SetBack Offset = 1 << 62

// Unset is the offset after a lone voter's machine has booted, until its time service has set the clock.
const Unset = SetBack + 1

// Stopped is the offset once hardware clocks have shown that so many voters' machines were paused,
// with their other clocks, that no majority is left.
const Stopped = SetBack + 2

// isFarBehind reports whether the log's time may be behind by any amount, and is not ahead.
func (o Offset) isFarBehind() bool { return o == Unset || o == Stopped }

func (o Offset) size() int64 { return max(int64(o), -int64(o)) }

// TooLarge reports whether expiry cannot be judged.
func (o Offset) TooLarge() bool { return o.size() > maxOffset.Microseconds() }

// latest returns the change.Record.Latest for a record that is made at a time with this offset.
func (o Offset) latest(now tuple.Time) tuple.Time {
	switch {
	case !o.TooLarge():
		return 0
	case o == Disputed, o.isFarBehind():
		return change.Unbounded
	case o > 0:
		return change.Ahead
	}
	return now - tuple.Time(o) + micros(maxStepBack) // The offset is a sum of steps, of which some may have gone back.
}

// Behind returns how far the log's time may be behind, if that is little enough to allow for.
func (o Offset) Behind() time.Duration {
	if o.TooLarge() {
		return 0
	}
	return time.Duration(max(-o, 0)) * time.Microsecond
}

// OfOneClock says what is wrong with a voter whose clock has this offset from the log's time, or returns "".
func (o Offset) OfOneClock() string {
	switch {
	case o.size() <= 2*agreeTime.Microseconds():
		return ""
	case o > 0:
		return fmt.Sprintf("is %s ahead of the other voters'", o)
	}
	return fmt.Sprintf("is %s behind the other voters'", o)
}

// String gives the offset's size, without its sign.
func (o Offset) String() string {
	const day = int64(24 * time.Hour / time.Microsecond)
	if o.size() < 2*day {
		return (time.Duration(o.size()) * time.Microsecond).Round(time.Second).String()
	}
	return fmt.Sprintf("%d days", (o.size()+day/2)/day) // A time.Duration cannot hold every offset.
}

// Problem says why expiry cannot be judged, and what to do, or returns "".
func (o Offset) Problem() string {
	if !o.TooLarge() {
		return ""
	}
	if o == Disputed {
		return "the voters' clocks disagree, and too few voters answer to show which is right. Correct the one that is wrong, or start another voter"
	}
	if o == Unset {
		return "the voter's machine has booted, and its time service has not yet set the clock. " +
			"Mend that service, or check the clock yourself and run `pemba accept-clock`"
	}
	if o == Stopped {
		return "a voter's hardware clock shows that its machine was paused, and that its system clock stood still. " +
			"Set the system clock of each such voter right, and run `pemba accept-clock`"
	}
	if o == SetBack {
		return "the voter's clock has been set back by over 3.5 s. If it is wrong, correct it before the machine next restarts. If it is right, run `pemba accept-clock`"
	}
	if o < 0 {
		return fmt.Sprintf("the voter's clock has jumped %s ahead of the log's time, which has not followed it. "+
			"If the clock is wrong, correct it before the machine next restarts. If it is right, run `pemba accept-clock`", o)
	}
	return fmt.Sprintf("the log's time is %s ahead of the voters' clocks, and stands still until they reach it. If they are wrong, correct them. "+
		"If they are right, wait that long, or restore a backup from before they were wrong into a new cluster", o)
}
