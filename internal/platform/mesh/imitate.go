package mesh

import "time"

// initialWindowBytes is about what Linux lets a connection that has been idle have in flight, with jumbo frames.
const initialWindowBytes = 64 << 10

// ImitateTCP has each connection from one host to another gather speed as TCP does, so that a burst on one that has
// been quiet takes several round trips. And a reset no longer overtakes the bytes that were sent before it.
func (m *Memory) ImitateTCP(from, to string) {
	m.change(from, to, func(l *link) { l.imitatesTCP = true })
}

// resetIsOnItsWay is for a pipe whose writer has closed its connection.
func (p *pipe) resetIsOnItsWay() bool {
	return p.link.imitatesTCP && len(p.segments) > 0 && !passed(p.segments[len(p.segments)-1].arrives)
}

// congestionWindow lets a pipe send, in each round trip, twice what it did in the one before.
type congestionWindow struct {
	// began is when the latest round trip did, or will. In it, sentBytes <= sizeBytes.
	began                time.Time
	sentBytes, sizeBytes int
}

// send returns how many of some bytes leave next, and when.
func (w *congestionWindow) send(waitingBytes int, now time.Time, roundTrip time.Duration) (sizeBytes int, leaves time.Time) {
	switch ends := w.began.Add(roundTrip); {
	case now.After(ends.Add(roundTrip)):
		*w = congestionWindow{began: now, sizeBytes: initialWindowBytes}
	case now.After(ends), w.sentBytes == w.sizeBytes:
		*w = congestionWindow{began: ends, sizeBytes: max(2*w.sentBytes, initialWindowBytes)}
	}
	sizeBytes = min(waitingBytes, w.sizeBytes-w.sentBytes)
	w.sentBytes += sizeBytes
	return sizeBytes, now.Add(max(w.began.Sub(now), 0))
}
