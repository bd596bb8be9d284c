package pause

import (
	"sync/atomic"
	"time"
)

// slowSpell is the least time for which a Slowest remembers.
const slowSpell = 5 * time.Second

// Slowest is about the longest that some kind of call has lately taken. It is safe for concurrent use.
type Slowest struct{ last atomic.Pointer[slowCall] }

type slowCall struct {
	took  time.Duration
	ended time.Time
}

// Note takes a call that has just ended. One that was nearly as slow as the last takes its place.
func (s *Slowest) Note(took time.Duration) {
	if took >= s.Get()*3/4 {
		s.last.Store(&slowCall{took, time.Now()})
	}
}

// Get returns zero if no call has been noted lately.
func (s *Slowest) Get() time.Duration {
	if c := s.last.Load(); c != nil && time.Since(c.ended) < slowSpell+c.took {
		return c.took
	}
	return 0
}
