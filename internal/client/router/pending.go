package router

import "iter"

// pending holds a link's unanswered checks by their IDs, which it keeps small.
type pending struct {
	checks []*Check
	free   []uint64
}

// departed keeps the place of a check that has left its link. Its ID is free only once the node has replied,
// or that reply would be taken for another check's.
var departed = new(Check)

func (p *pending) add(k *Check) (id uint64) {
	if last := len(p.free) - 1; last >= 0 {
		id, p.free = p.free[last], p.free[:last]
		p.checks[id] = k
		return id
	}
	p.checks = append(p.checks, k)
	return uint64(len(p.checks) - 1)
}

// answered frees an ID, and returns its check unless that has left.
func (p *pending) answered(id uint64) *Check {
	if id >= uint64(len(p.checks)) || p.checks[id] == nil {
		return nil
	}
	k := p.checks[id]
	p.checks[id], p.free = nil, append(p.free, id)
	if len(p.free) == len(p.checks) { // A burst should not make every later pass long.
		p.checks, p.free = p.checks[:0], p.free[:0]
	}
	if k == departed {
		return nil
	}
	return k
}

func (p *pending) all() iter.Seq2[int, *Check] {
	return func(yield func(int, *Check) bool) {
		for id, k := range p.checks {
			if k != nil && k != departed && !yield(id, k) {
				return
			}
		}
	}
}

// take removes the checks that should leave.
func (p *pending) take(leaves func(*Check) bool) (taken []*Check) {
	for id, k := range p.all() {
		if leaves(k) {
			p.checks[id], taken = departed, append(taken, k)
		}
	}
	return taken
}
