package front

import "time"

// A caller's timeout runs while its request waits in the socket, as it does when this process is paused. So the timeout
// of a change counts from the last moment at which its request was known not to have arrived, plus lookEvery.
// The kernel's own timestamps would not do: they tell of the newest bytes, which a busy client is always adding to.

// lookEvery is how long the poller goes without a look at the sockets, in a process that is not held up.
const lookEvery = 50 * time.Millisecond

// arrival tells how early the bytes of a connection's reads may have reached the machine. It belongs to the connection's worker.
type arrival struct {
	// earliest is that time for the last read.
	earliest time.Time
	// The bytes from the position mark on arrived after markedAt. drained says that all before them had been read by then.
	mark     uint64
	markedAt time.Time
	drained  bool
}

// note follows a read that began at a time and took sizeBytes. quietAt is the poller's last look that found the socket quiet.
func (a *arrival) note(s *socket, began, quietAt time.Time, sizeBytes int, fed bool) {
	if s.taken-uint64(sizeBytes) >= a.mark {
		if fed { // The poller does not watch this socket.
			quietAt = began.Add(-s.sinceLastArrival())
		}
		if a.earliest = a.markedAt; a.drained && quietAt.After(a.markedAt) {
			a.earliest = quietAt
		}
	}
	if mayHaveMore := fed || sizeBytes == readBytes; !mayHaveMore {
		a.mark, a.markedAt, a.drained = s.taken, began, true
	} else if s.taken >= a.mark {
		a.mark, _ = s.arrived()
		a.markedAt, a.drained = began, a.mark == s.taken
	}
}

// waited returns how long the bytes of the last read may have waited for it, beyond lookEvery.
func (a *arrival) waited(readAt time.Time) time.Duration {
	return max(readAt.Sub(a.earliest)-lookEvery, 0)
}
