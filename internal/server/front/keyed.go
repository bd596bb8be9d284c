package front

import (
	"cmp"
	"container/list"
	"slices"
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
// a new one, or a large call, takes the place of the one that has been idle longest, whose client connects again when it next has a call.
type keyedSockets struct {
	limit  int
	budget *budget.Budget

	mu    sync.Mutex // Guards the rest, and the place and removed of every socket.
	order list.List
	// candidates is what is left of the last ranking. Requests take no lock to keep it current: a socket that has
	// been used since then is passed over, as it ranks behind all those that have not.
	candidates []candidate
}

type candidate struct {
	place  *list.Element // Its value is nil once the socket is forgotten.
	usedAt int64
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
	s.noteUse()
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
	for fresh := false; !enough(); {
		if len(k.candidates) == 0 {
			if fresh {
				return false
			}
			k.rank()
			fresh = true
			continue
		}
		next := k.candidates[0]
		k.candidates = k.candidates[1:]
		s, counted := next.place.Value.(*socket)
		if counted && (fresh || s.usedAt.Load() == next.usedAt) && s.closeIfIdle() {
			k.forget(s)
		}
	}
	return true
}

// rank lists every socket, with the one that has been idle longest first.
func (k *keyedSockets) rank() {
	k.candidates = make([]candidate, 0, k.order.Len())
	for place := k.order.Front(); place != nil; place = place.Next() {
		k.candidates = append(k.candidates, candidate{place, place.Value.(*socket).usedAt.Load()})
	}
	slices.SortStableFunc(k.candidates, func(a, b candidate) int { return cmp.Compare(a.usedAt, b.usedAt) })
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
		s.place.Value = nil
		s.place = nil
	}
}
