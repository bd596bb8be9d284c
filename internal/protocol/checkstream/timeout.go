package checkstream

import (
	"math/bits"
	"time"
)

// Timeout is the most that a query's caller will still wait. Zero means no limit. It takes six bits that a query had to
// spare: four of exponent and two of mantissa, which give from 5 ms to over three minutes.
type Timeout uint8

const maxTimeout Timeout = 1<<6 - 1

// TimeoutOf rounds a time up, by at most a quarter unless it is very short or very long.
func TimeoutOf(left time.Duration) Timeout {
	if left >= maxTimeout.Duration() {
		return 0
	}
	millis := uint(max(left.Milliseconds(), 4))
	exponent := bits.Len(millis) - 3
	return Timeout(4*exponent + int(millis>>exponent) - 3)
}

// Duration is for a timeout that is not zero.
func (t Timeout) Duration() time.Duration {
	return (4 + time.Duration(t%4)) << (t / 4) * time.Millisecond
}
