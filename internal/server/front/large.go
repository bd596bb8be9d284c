package front

import (
	"container/list"

	"quillhouse.example/pemba/internal/platform/budget"
)

// A client can use a message, or charge for it, only once it has all of it. If a slow connection
// interleaved its large messages, the client would hold most of each at once. So only mostFlowing
// of those over largeBytes are sent at a time, and the others wait here, where they are charged.
// One that waits for its own stream's window does not count, so an unread stream holds up no other.
const largeBytes, mostFlowing = 64 << 10, 4

// largeMessages is a connection's account of them. Its lock guards this, and each largeMessage.
type largeMessages struct {
	flowing int
	// line holds those that are ready to begin, oldest first.
	line list.List
	// progress changes whenever one of them goes on.
	progress uint64
}

// largeMessage is the one that a stream is sending. The zero value stands for a small one.
type largeMessage struct {
	isLarge, begun, flowing bool
	// place is nil unless it is in the line.
	place *list.Element
	// seen is the connection's progress when the call was last looked at.
	seen uint64
}

// beginMessage leaves out streams of checks, whose answers must not wait behind other calls'.
func (s *stream) beginMessage(data []byte) {
	m := s.call.method
	s.call.unsent = data
	s.large = largeMessage{isLarge: len(data) > largeBytes && (m.kind != budget.Checks || m.stream == nil)}
}

// sendInTurn is sendData, unless a large message must wait to begin.
func (s *stream) sendInTurn() bool {
	call, m, all := s.call, &s.large, &s.call.conn.large
	if !m.isLarge {
		return call.sendData()
	}
	s.setInLine(call.window > 0 && !m.begun)
	if m.place != nil && m.place == all.line.Front() && all.flowing < mostFlowing {
		m.begun = true
		s.setInLine(false)
	}
	if s.setFlowing(call.window > 0 && m.begun); !m.flowing {
		call.awaitClient()
		return false
	}
	sent := call.sendData()
	if sent {
		all.progress++
	}
	return sent
}

// endTurn follows the sending of a message, however that has ended.
func (s *stream) endTurn() {
	s.setInLine(false)
	s.setFlowing(false)
}

func (s *stream) setInLine(inLine bool) {
	switch c, m := s.call.conn, &s.large; {
	case inLine && m.place == nil:
		m.place = c.large.line.PushBack(nil)
	case !inLine && m.place != nil:
		c.large.line.Remove(m.place)
		if m.place = nil; c.large.line.Len() > 0 {
			c.changed.Broadcast()
		}
	}
}

func (s *stream) setFlowing(flowing bool) {
	switch c := s.call.conn; {
	case flowing == s.large.flowing:
	case flowing:
		c.large.flowing++
	default:
		c.large.flowing--
		c.changed.Broadcast()
	}
	s.large.flowing = flowing
}

// waitsForOthers reports whether a large message waits only for others, which have gone on since
// this was last asked. Its client is then not idle.
func (s *stream) waitsForOthers() bool {
	progress := s.call.conn.large.progress
	hasMoved := s.large.seen != progress
	s.large.seen = progress
	return hasMoved && s.large.isLarge && len(s.call.unsent) > 0 && s.call.window > 0
}
