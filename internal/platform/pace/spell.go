package pace

import (
	"runtime"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// A spell's turns last a turnShare of its work so far, within these bounds. So a burst leaves checks most of the
// thread, and a backlog soon gets over half of it.
const (
	leastTurn, mostTurn = 2 * slice, 8 * slice
	turnShare           = 32
	// spellGap is longer than preparing the next piece of work takes.
	spellGap = 200 * time.Microsecond
)

// pipes has one for each spell that is yielding. The collector closes those that it drops.
var pipes = sync.Pool{New: func() any { return new(pause.Pipe) }}

// Spell is a stretch of work that cannot wait for spare time, such as following the log. In a process that has one
// thread it takes turns with checks, which would otherwise not be read until its end. The zero value is ready for use.
type Spell struct {
	turnBegan time.Time
	worked    time.Duration
	// pausedAt is zero unless Pause was called last.
	pausedAt time.Time
}

// Pause is for work that comes in pieces, and follows each. If the next Step is not soon, it begins a new spell.
func (s *Spell) Pause() { s.pausedAt = time.Now() }

// Step is called between steps of up to 100 µs. The caller should hold nothing that a check needs.
func (s *Spell) Step() {
	if !s.endsTurn(time.Now()) {
		return
	}
	if runtime.GOMAXPROCS(0) == 1 {
		pipe := pipes.Get().(*pause.Pipe)
		_ = pipe.Yield() // Only speed depends on it.
		pipes.Put(pipe)
	}
	s.turnBegan = time.Now()
}

func (s *Spell) endsTurn(now time.Time) bool {
	if s.turnBegan.IsZero() || (!s.pausedAt.IsZero() && now.Sub(s.pausedAt) > spellGap) {
		s.turnBegan, s.worked = now, 0
	}
	s.pausedAt = time.Time{}
	took := now.Sub(s.turnBegan)
	if took < min(max(s.worked/turnShare, leastTurn), mostTurn) {
		return false
	}
	s.worked, s.turnBegan = s.worked+took, now
	return true
}
