package pause

import (
	"sync/atomic"
	"time"
)

// slowSpell is the least time for which a Slowest remembers.
const slowSpell = 5 * time.Second

// Slowest is about the longest that calls have lately taken, for as long as calls of that kind stay
// slow. So a standing queue counts, and a pause that has ended does not. It is safe for concurrent use.
type Slowest[Kind comparable] struct {
	last atomic.Pointer[slowCall[Kind]]
}

type slowCall[Kind comparable] struct {
	kind  Kind
	took  time.Duration
	ended time.Time
}

// Note takes a call that has just ended, which counts as slow if it took longer than quick.
// One that was nearly as slow as the last takes its place.
func (s *Slowest[Kind]) Note(kind Kind, took, quick time.Duration) {
	if took <= quick {
		if c := s.last.Load(); c != nil && c.kind == kind {
			s.last.CompareAndSwap(c, nil)
		}
	} else if took >= s.Get()*3/4 {
		s.last.Store(&slowCall[Kind]{kind, took, time.Now()})
	}
}

// Get returns zero if no call has been slow lately.
func (s *Slowest[Kind]) Get() time.Duration {
	if c := s.last.Load(); c != nil && time.Since(c.ended) < slowSpell+c.took {
		return c.took
	}
	return 0
}
