package router

import (
	"iter"
	"math/bits"
	"slices"
	"time"
)

// pending holds a link's unanswered checks by their IDs. It does no I/O.
//
// Checks begin on one core and end on another, and a cache line that moves between them costs as much as routing a check.
// So they are held by value, each under the lowest free ID, which makes a message's checks neighbours in memory.
// And the little that an answer needs is kept apart from the rest.
type pending struct {
	// waiters and checks have the same length. An ID that is taken and has no receiver is that of a check which has left
	// the link. It is free only once the node has replied, or that reply would be taken for another check's.
	waiters []waiter
	checks  []Check
	// taken has a bit for each ID. Its first full words have no free one.
	taken []uint64
	full  int
	// cancelled counts the waiters that are.
	cancelled int
}

// waiter repeats the parts of a check that an answer needs.
type waiter struct {
	receiver Receiver
	// sent is when the check was given to the link, from the group's start.
	sent time.Duration
	// hash is the target's.
	hash                     uint64
	counted, fullyConsistent bool
	// cancelled is set once the check has left, if the node is to be told.
	cancelled bool
}

// keptChecks is how many checks a link may keep room for, however few it holds.
const keptChecks = 4096

// add copies a check in, and returns the copy, which has its ID.
func (p *pending) add(k *Check, sent time.Duration) *Check {
	for p.full < len(p.taken) && ^p.taken[p.full] == 0 {
		p.full++
	}
	if p.full == len(p.taken) {
		p.taken = append(p.taken, 0)
	}
	bit := bits.TrailingZeros64(^p.taken[p.full])
	p.taken[p.full] |= 1 << bit
	id := 64*p.full + bit
	if id == len(p.checks) {
		p.waiters, p.checks = append(p.waiters, waiter{}), append(p.checks, Check{})
	}
	p.waiters[id].sent = sent
	p.set(id, k)
	return &p.checks[id]
}

// set puts a check under an ID that is taken.
func (p *pending) set(id int, k *Check) {
	w := &p.waiters[id]
	w.receiver, w.hash, w.counted, w.fullyConsistent = k.Receiver, k.target.hash, k.isCounted(), k.Query.FullyConsistent
	p.checks[id] = *k
	p.checks[id].Query.ID = uint64(id)
}

func (p *pending) isTaken(id uint64) bool {
	return id < uint64(len(p.waiters)) && p.taken[id/64]&(1<<(id%64)) != 0
}

// answered frees an ID, and returns its waiter. That has no receiver if the check has left, or if there never was one.
// The check itself can be read until the next add or trim.
func (p *pending) answered(id uint64) (w waiter) {
	if p.isTaken(id) {
		p.taken[id/64] &^= 1 << (id % 64)
		p.full = min(p.full, int(id/64))
		w, p.waiters[id] = p.waiters[id], waiter{}
	}
	if w.cancelled {
		p.cancelled--
	}
	return w
}

// withdraw frees the ID of a query that the node has not been sent, if its check has left the link, and reports whether it has.
func (p *pending) withdraw(id uint64) bool {
	hasLeft := p.waiters[id].receiver == nil
	if hasLeft {
		p.answered(id)
	}
	return hasLeft
}

// all yields the checks that the link still holds.
func (p *pending) all() iter.Seq2[int, *Check] {
	return func(yield func(int, *Check) bool) {
		for id := range p.waiters {
			if p.waiters[id].receiver != nil && !yield(id, &p.checks[id]) {
				return
			}
		}
	}
}

// take removes the checks that should leave.
func (p *pending) take(leaves func(*Check) bool) (left []Check) {
	for id, k := range p.all() {
		if leaves(k) {
			p.waiters[id], left = waiter{}, append(left, *k)
		}
	}
	return left
}

// trim lets go of what ended checks refer to, and of the room that a burst took.
func (p *pending) trim() {
	end := 0
	for id := range p.waiters {
		if p.isTaken(uint64(id)) {
			end = id + 1
		}
		if p.waiters[id].receiver == nil && p.checks[id].Receiver != nil {
			p.checks[id] = Check{}
		}
	}
	p.waiters, p.checks = p.waiters[:end], p.checks[:end]
	if cap(p.checks) > max(4*end, keptChecks) {
		p.waiters, p.checks = slices.Clone(p.waiters), slices.Clone(p.checks)
	}
}
