package pace

import (
	"testing"
	"time"
)

func TestWorkThatHasPausedBeginsANewSpell(t *testing.T) {
	start := time.Unix(1, 0)
	for gap, want := range map[time.Duration]bool{spellGap: true, 2 * spellGap: false} {
		var s Spell
		s.endsTurn(start)
		s.pausedAt = start.Add(leastTurn)
		if got := s.endsTurn(s.pausedAt.Add(gap)); got != want {
			t.Errorf("after a whole turn's work and a gap of %v, the turn ends: %v", gap, got)
		}
	}
}

func TestASpellsTurnsLengthenWithItsWork(t *testing.T) {
	const step = 50 * time.Microsecond
	var s Spell
	var turns []time.Duration
	start := time.Unix(1, 0)
	for at, last := time.Duration(0), time.Duration(0); at < time.Second; at += step {
		if s.endsTurn(start.Add(at)) {
			turns, last = append(turns, at-last), at
		}
	}
	if turns[0] != leastTurn || turns[turnShare-1] != leastTurn || turns[len(turns)-1] != mostTurn {
		t.Errorf("its turns took %v", turns)
	}
}
