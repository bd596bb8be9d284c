package store

import (
	"context"
	"runtime"
)

// siftedRows is how many rows a scan passes over in one turn, which is about a quarter of a millisecond.
const siftedRows = 2048

// siftingTurns keeps scans that examine many more rows than they find to half of the cores, however many they are.
// Whoever asks for a scan can pace only the pages that it returns.
type siftingTurns chan struct{}

func newSiftingTurns() siftingTurns { return make(siftingTurns, max(1, runtime.GOMAXPROCS(0)/2)) }

// sifter is one scan's use of the turns.
type sifter struct {
	turns   siftingTurns
	passed  int
	hasTurn bool
}

// pass counts a row that did not match. It may wait for a turn, or for the end of the context.
func (s *sifter) pass(ctx context.Context) {
	s.passed++
	if s.passed%siftedRows != 0 {
		return
	}
	s.yield()
	select {
	case s.turns <- struct{}{}:
		s.hasTurn = true
		runtime.Gosched() // Scans that hand the turn to each other would keep their core from all else.
	case <-ctx.Done():
	}
}

// yield gives up the turn, if the scan has one.
func (s *sifter) yield() {
	if s.hasTurn {
		<-s.turns
		s.hasTurn = false
	}
}
