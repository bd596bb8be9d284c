package front

import (
	"container/list"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// keyedSockets bounds the connections that have shown a key. Clients leak connections, so a new one takes the
// place of one that has long been idle, whose client connects again when it next has a call.
type keyedSockets struct {
	limit int

	mu    sync.Mutex // Guards order, and the place of every socket.
	order list.List
}

// admit counts a connection, or returns the refusal of its call if every other has a call open.
func (k *keyedSockets) admit(s *socket) *status.Status {
	k.mu.Lock()
	defer k.mu.Unlock()
	// A socket that has been read since the last round is spared in the first round, but not in the second.
	for tries := 2 * k.order.Len(); k.order.Len() >= k.limit; tries-- {
		if tries == 0 {
			return status.Newf(codes.Unavailable, "this node has %d busy connections, which is all that its limit on open files allows; "+
				"try another node, or raise the limit", k.limit)
		}
		next := k.order.Front()
		k.order.MoveToBack(next)
		other := next.Value.(*socket)
		spared := other.used.Swap(false) && tries > k.order.Len()
		if !spared && other.closeIfIdle() {
			k.order.Remove(next)
		}
	}
	s.place = k.order.PushBack(s)
	return nil
}

func (k *keyedSockets) remove(s *socket) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if s.place != nil {
		k.order.Remove(s.place) // It does nothing the second time.
	}
}
