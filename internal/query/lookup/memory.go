package lookup

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	maxParked = 64
	parkFor   = time.Minute
)

// memory accounts for what lookups hold, and keeps walks between the pages of an answer. Without
// them each page would replay the reads of all pages before it. They save only time, so they give
// way to running lookups.
type memory struct {
	mu        sync.Mutex // guards the fields below
	usedBytes int
	parked    []*parked // oldest first
}

type walkKey struct {
	revision         tuple.Revision
	typeName, action string
	subject          tuple.Subject
}

type parked struct {
	key       walkKey
	walk      *ascent
	sizeBytes int
	expiry    *time.Timer
}

// charge makes sizeBytes the memory granted to the lookup whose grant is at *granted.
func (e *Engine) charge(granted *int, sizeBytes int) error {
	m, limit := &e.memory, e.sizes.memoryBytes
	if sizeBytes > limit {
		return fault.New(codes.ResourceExhausted, "",
			"the lookup passes through more groups and folders than fit in %d MiB; look up a narrower permission", limit>>20)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.usedBytes-*granted+sizeBytes > limit {
		if len(m.parked) == 0 {
			return fault.Unavailable("other lookups are using this node's memory for lookups; resume from the last cursor")
		}
		m.remove(m.parked[0])
	}
	m.usedBytes += sizeBytes - *granted
	*granted = sizeBytes
	return nil
}

func (e *Engine) release(granted *int) {
	e.memory.mu.Lock()
	defer e.memory.mu.Unlock()
	e.memory.usedBytes -= *granted
	*granted = 0
}

// park keeps a copy of the walk and takes over its grant, unless replaying it would be cheap.
func (e *Engine) park(key walkKey, a *ascent) {
	if a.steps <= 3 && a.position <= uint64(e.sizes.firstRows) {
		return
	}
	m := &e.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.parked) == maxParked {
		m.remove(m.parked[0])
	}
	p := &parked{key: key, sizeBytes: a.charged}
	a.charged = 0
	p.walk = new(*a)
	p.expiry = time.AfterFunc(parkFor, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.remove(p)
	})
	m.parked = append(m.parked, p)
}

// unpark takes the walk that is nearest before the position, if there is one.
func (e *Engine) unpark(key walkKey, position uint64) *ascent {
	m := &e.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	var best *parked
	for _, p := range m.parked {
		if p.key == key && p.walk.position <= position && (best == nil || p.walk.position > best.walk.position) {
			best = p
		}
	}
	if best == nil {
		return nil
	}
	best.walk.charged, best.sizeBytes = best.sizeBytes, 0
	m.remove(best)
	return best.walk
}

func (m *memory) remove(p *parked) {
	if i := slices.Index(m.parked, p); i >= 0 {
		p.expiry.Stop()
		m.usedBytes -= p.sizeBytes
		m.parked = slices.Delete(m.parked, i, i+1)
	}
}
