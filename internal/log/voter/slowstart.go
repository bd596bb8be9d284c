package voter

import (
	"math"
	"time"
)

// A new leader finds a second of writes waiting. Its links to the other regions have been idle, so TCP needs several round
// trips to carry a megabyte on each. Appended at once, those writes would be acknowledged long before the far regions had
// them, and the far voters would seem dead meanwhile. So the leader starts slowly too, and gathers speed more gently than
// TCP, which doubles in each round trip. journal/voter-failover.md has the figures.
const (
	// SlowStartTime is how long that lasts.
	SlowStartTime      = 3 * time.Second
	initialWindowBytes = 128 << 10
	// Past about gentleWindowBytes, the limit is how fast busy nodes apply records, and so the window grows more slowly.
	gentleWindowBytes = 384 << 10
)

// slowStart paces the first batches of a term. It does no I/O, and its zero value holds nothing back.
type slowStart struct {
	// roundTrip is to the farthest node. The other times are uptimes.
	roundTrip, creditedAt, until time.Duration
	// -windowBytes() <= creditBytes <= windowBytes()/2.
	appendedBytes, creditBytes int
	// weightBytes is what the requests in those batches weighed. The log packs them into far less.
	weightBytes int
}

func newSlowStart(now, roundTrip time.Duration) slowStart {
	if roundTrip < farReach {
		return slowStart{}
	}
	return slowStart{roundTrip: roundTrip, creditedAt: now, until: now + SlowStartTime, creditBytes: initialWindowBytes / 2}
}

// windowBytes is what may be appended in a round trip.
func (s *slowStart) windowBytes() int {
	return initialWindowBytes + min(s.appendedBytes/2, gentleWindowBytes+s.appendedBytes/8)
}

// roomBytes returns the weight of the requests that may be appended now.
func (s *slowStart) roomBytes(now time.Duration) int {
	if now >= s.until {
		return math.MaxInt
	}
	packing := max(float64(s.weightBytes)/float64(max(s.appendedBytes, 1)), 1)
	return int(packing * float64(max(s.creditAt(now), 0)))
}

func (s *slowStart) creditAt(now time.Duration) int {
	earned := float64(s.windowBytes()) * float64(now-s.creditedAt) / float64(s.roundTrip)
	return min(s.creditBytes+int(earned), s.windowBytes()/2)
}

// appended counts a batch. However large that is, it holds up the next for one round trip at most.
func (s *slowStart) appended(now time.Duration, sizeBytes int) {
	if now < s.until {
		s.creditBytes, s.creditedAt = max(s.creditAt(now)-sizeBytes, -s.windowBytes()), now
		s.appendedBytes += sizeBytes
	}
}
