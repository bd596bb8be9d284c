package router

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// A packet costs each end as much as ten checks. If a batch's checks were divided among all the cells, each node would get
// a packet for a few of them. So the cells take turns, and a batch of the usual size goes whole to one cell. No check waits for that.
//
// But a node that lacks some of what its checks need does better with a fixed share of the subjects or resources, since
// its copies of those then go further. So cells take turns only while nearly all checks are answered as they are read.
const (
	// turnChecks is what each of a cell's nodes gets in a turn. A message of more would save little, and take long to answer.
	turnChecks = 32
	// Of each turnsWindow answers, one in mostWaited may have waited inside its node.
	turnsWindow, mostWaited = 4096, 50
	// Turns that end within trialWindows were probably the cause, so the rest before the next trial doubles.
	trialWindows        = 4
	leastRest, mostRest = time.Second, 10 * time.Minute
)

// turns decides whether the cells take turns. It does no I/O.
type turns struct {
	taken atomic.Bool

	mu              sync.Mutex // Guards the rest.
	answers, waited int
	// windows counts those that have passed since turns began.
	windows int
	rest    time.Duration
	retryAt time.Time
}

// note takes some answers, and how many of them came later than the acknowledgement of their checks.
func (t *turns) note(answers, waited int, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.answers, t.waited = t.answers+answers, t.waited+waited; t.answers < turnsWindow {
		return
	}
	switch prompt, taken := t.waited*mostWaited <= t.answers, t.taken.Load(); {
	case prompt && taken:
		t.windows++
	case prompt && !now.Before(t.retryAt):
		t.windows = 0
		t.taken.Store(true)
	case taken:
		if t.rest = min(max(2*t.rest, leastRest), mostRest); t.windows >= trialWindows {
			t.rest = leastRest
		}
		t.retryAt = now.Add(t.rest)
		t.taken.Store(false)
	}
	t.answers, t.waited = 0, 0
}

// deal sends a check to the cell whose turn it is, unless that would leave it with no owner.
func (b *Batch) deal(t *target, r *routes) {
	width := 1
	if r.sharded {
		if !t.located {
			return
		}
		width = len(r.usual) / max(len(r.cells), 1)
	}
	if b.dealt >= width*turnChecks {
		b.turn, b.dealt = b.turn+1, 0
	}
	t.inTurn, t.turn = true, b.turn
	b.dealt++
}

// endTurn draws the next cell. In a fixed order, large and small batches that alternate would always go to the same ones.
func (b *Batch) endTurn() {
	if b.dealt > 0 {
		b.turn, b.dealt = uint16(rand.Uint32()), 0
	}
}
