package driver

import (
	"cmp"
	"math/rand/v2"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/target"
)

// choose returns one of the items that fit, at random, or nil if none does.
func choose[T any](random *rand.Rand, items []*T, fits func(*T) bool) (chosen *T) {
	const guesses = 4
	for range min(guesses, len(items)) {
		if item := items[random.IntN(len(items))]; fits(item) {
			return item
		}
	}
	fitting := 0
	for _, item := range items {
		if fits(item) {
			if fitting++; random.IntN(fitting) == 0 {
				chosen = item
			}
		}
	}
	return chosen
}

// pick chooses a line at random, and says which region's clients the call is from. As a standard client
// does, it passes over lines that are down.
func (s *sender) pick(now time.Duration) (l *line, region int) {
	first := s.home[s.random.IntN(len(s.home))]
	if first.open(now) {
		return first, first.region
	}
	if s.Failover {
		return cmp.Or(s.fallback(first.region, nil, now), first), first.region
	}
	l = cmp.Or(choose(s.random, s.home, func(l *line) bool { return l.open(now) }), first)
	return l, l.region
}

// fallback returns an open line in the region, or else in any other, or nil. A region's clients are
// spread over all the others, since the nearest alone would have its load doubled.
func (s *sender) fallback(region int, except *target.Node, now time.Duration) *line {
	fits := func(l *line) bool { return l.node != except && l.open(now) }
	if l := choose(s.random, s.byRegion[region], fits); l != nil {
		return l
	}
	return choose(s.random, s.lines, fits)
}

// lineTo returns a usable line to one node, or else one that is being replaced, or nil.
func (s *sender) lineTo(e *endpoint) *line {
	lines := s.byRegion[e.region]
	if l := choose(s.random, lines, func(l *line) bool { return l.node == e.node && l.usable() }); l != nil {
		return l
	}
	return choose(s.random, lines, func(l *line) bool { return l.node == e.node && !l.down() })
}

// errand is a call that another goroutine asks a sender to make: a new-enemy check through a node or, if
// the call is a retry, the same check again through any but that node.
type errand struct {
	call
	endpoint
}

// runErrands starts the calls that have been handed to the sender.
func (s *sender) runErrands(now time.Duration) {
	for range min(len(s.errands), maxBurst) {
		e := <-s.errands
		var l *line
		if e.retry {
			l = s.fallback(e.from, e.node, now)
		} else {
			l = s.lineTo(&e.endpoint)
		}
		s.start(e.call, l, &e.endpoint)
	}
}
