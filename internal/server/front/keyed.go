package front

import (
	"container/list"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/budget"
)

// What an idle connection holds: its goroutines, and the buffers that have grown to a frame or a record.
const (
	http1Bytes = 24 << 10
	http2Bytes = 96 << 10
	tlsBytes   = 48 << 10
)

// keyedSockets bounds the connections that have shown a key, in number and in memory. Clients leak connections, so
// a new one, or a large call, takes the place of one that has long been idle, whose client connects again when it next has a call.
type keyedSockets struct {
	limit  int
	budget *budget.Budget

	mu    sync.Mutex // Guards order, and the place and removed of every socket.
	order list.List
}

// admit counts a connection, or returns the refusal of its call if every other has a call open.
func (k *keyedSockets) admit(s *socket) *status.Status {
	k.mu.Lock()
	defer k.mu.Unlock()
	if s.removed { // It has been closed since its request was read, and nothing would remove it.
		return nil
	}
	if !k.closeIdleUntil(func() bool { return k.order.Len() < k.limit && k.budget.Connect(s.idleBytes) }) {
		return status.Newf(codes.Unavailable, "this node has %d busy connections, which is all that its memory or its limit on open files allows; "+
			"try another node, or raise the limit", k.order.Len())
	}
	s.place = k.order.PushBack(s)
	return nil
}

// yield closes idle connections for the sake of a large call.
func (k *keyedSockets) yield(enough func() bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closeIdleUntil(enough)
}

// closeIdleUntil reports false if it runs out of idle connections first. The caller holds the lock.
func (k *keyedSockets) closeIdleUntil(enough func() bool) bool {
	// A socket that has been read since the last round is spared in the first round, but not in the second.
	for tries := 2 * k.order.Len(); !enough(); tries-- {
		if tries == 0 || k.order.Len() == 0 {
			return false
		}
		next := k.order.Front()
		k.order.MoveToBack(next)
		other := next.Value.(*socket)
		spared := other.used.Swap(false) && tries > k.order.Len()
		if !spared && other.closeIfIdle() {
			k.forget(other)
		}
	}
	return true
}

func (k *keyedSockets) remove(s *socket) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.forget(s)
	s.removed = true
}

func (k *keyedSockets) forget(s *socket) {
	if s.place != nil {
		k.order.Remove(s.place)
		k.budget.Disconnect(s.idleBytes)
		s.place = nil
	}
}
