package front

// A connection's ring of calls has between these many places. Both are powers of two.
const leastRing, mostRing = 8, 1024

// callTable holds a connection's open calls by their streams. Most end in the order in which they began, so each has a
// place in a ring, which is quicker than a map. The zero value is empty.
type callTable struct {
	count int
	ring  []*Call
	// overtaken holds those whose place a later call has taken.
	overtaken map[uint32]*Call
}

// place needs the ring to exist. A client's streams have odd numbers.
func (t *callTable) place(stream uint32) **Call { return &t.ring[int(stream/2)&(len(t.ring)-1)] }

func (t *callTable) get(stream uint32) *Call {
	if t.count == 0 {
		return nil
	}
	if call := *t.place(stream); call != nil && call.id == stream {
		return call
	}
	return t.overtaken[stream]
}

// add takes a call whose stream is new.
func (t *callTable) add(call *Call) {
	if old := t.ring; t.count >= len(old) && len(old) < mostRing {
		t.ring = make([]*Call, max(2*len(old), leastRing))
		for _, each := range old {
			if each != nil {
				*t.place(each.id) = each
			}
		}
	}
	place := t.place(call.id)
	if earlier := *place; earlier != nil {
		if t.overtaken == nil {
			t.overtaken = map[uint32]*Call{}
		}
		t.overtaken[earlier.id] = earlier
	}
	*place = call
	t.count++
}

// remove ignores a call that has been removed before.
func (t *callTable) remove(call *Call) {
	switch place := t.place(call.id); call {
	case *place:
		*place = nil
		t.count--
	case t.overtaken[call.id]:
		delete(t.overtaken, call.id)
		t.count--
	}
}

// all yields the calls, which may be removed meanwhile.
func (t *callTable) all(yield func(*Call) bool) {
	for _, call := range t.ring {
		if call != nil && !yield(call) {
			return
		}
	}
	for _, call := range t.overtaken {
		if !yield(call) {
			return
		}
	}
}
