package lookup

import "slices"

// bounds answers for one subject from the leaves that name it, by following a circuit upward from those alone. A check
// would go down from the permission, through every group that may have the subject: with an exclusion in each, all of them.
//
// It takes three passes, each a least fixed point that reads its negations from the pass before: what may exclude
// the subject, what it is surely in, and what it may be in. What that leaves open takes a check.
type bounds struct {
	*circuit
	// A gate holds in a pass if its mark there is the present subject's number.
	subject int32
	marks   [passes][]int32
	pending []gateID
	// suffices marks the gates that give the permission to a subject that no exclusion names, which most are.
	// Such a subject need not be followed up through each level of a deep nest.
	suffices []bool
}

type pass int

const (
	mayExclude pass = iota
	surely
	possibly
	passes
)

func newBounds(c *circuit) *bounds {
	b := &bounds{circuit: c, subject: 1, suffices: make([]bool, len(c.gates))}
	for p := range passes {
		b.marks[p] = make([]int32, len(c.gates))
	}
	b.findSufficient()
	return b
}

// findSufficient goes down from the permission, for a subject that has no marks.
func (b *bounds) findSufficient() {
	b.suffices[0] = true
	for pending := []gateID{0}; len(pending) > 0; pending = pending[1:] {
		g := &b.gates[pending[0]]
		var open []gateID
		for w := g.firstIn; w != 0; w = b.wires[w-1].nextIn {
			if from := b.wires[w-1].from; !b.holds(surely, from) {
				open = append(open, from)
			}
		}
		if g.operator != union && (g.operator != intersection || len(open) != 1) {
			continue
		}
		for _, from := range open {
			if !b.suffices[from] {
				b.suffices[from], pending = true, append(pending, from)
			}
		}
	}
}

// decide returns the truth of the permission for the subject that is in exactly the given leaves.
func (b *bounds) decide(hits []leafHit) Truth {
	named := slices.ContainsFunc(hits, func(l leafHit) bool { return b.gates[l.gate].role&hinders != 0 })
	if !named && slices.ContainsFunc(hits, func(l leafHit) bool { return !l.conditional && b.suffices[l.gate] }) {
		return True
	}
	b.subject++
	b.spread(mayExclude, hits)
	switch {
	case b.spread(surely, hits):
		return True
	case b.spread(possibly, hits):
		return Unknown
	}
	return False
}

// spread marks the gates that hold in a pass, and reports whether the permission does. It goes in depth, and stops there.
func (b *bounds) spread(p pass, hits []leafHit) bool {
	b.pending = b.pending[:0]
	for _, l := range hits {
		if p != surely || !l.conditional {
			b.mark(p, l.gate)
		}
	}
	for len(b.pending) > 0 && (p == mayExclude || !b.holds(p, 0)) {
		from := b.pending[len(b.pending)-1]
		b.pending = b.pending[:len(b.pending)-1]
		for w := b.gates[from].firstOut; w != 0; w = b.wires[w-1].nextOut {
			if to := b.wires[w-1].to; b.follows(p, to) {
				b.mark(p, to)
			}
		}
	}
	return b.holds(p, 0)
}

// mark goes straight to the gate's region, since no other gate reads those on the way.
func (b *bounds) mark(p pass, id gateID) {
	if g := &b.gates[id]; g.role == 0 || (p == mayExclude && g.role&hinders == 0) {
		return
	}
	if region := b.gates[id].region; b.marks[p][region] != b.subject {
		b.marks[p][region], b.pending = b.subject, append(b.pending, region)
	}
}

// follows reports whether a gate holds, given that one of its inputs does.
func (b *bounds) follows(p pass, id gateID) bool {
	g := &b.gates[id]
	if g.operator != intersection {
		return g.operator == union || (g.operator == opaque && p != surely)
	}
	for w := g.firstIn; w != 0; w = b.wires[w-1].nextIn {
		if !b.holds(p, b.wires[w-1].from) {
			return false
		}
	}
	return true
}

func (b *bounds) holds(p pass, id gateID) bool {
	g := &b.gates[id]
	switch {
	case g.facts&universal != 0 || b.marks[p][id] == b.subject:
		return true
	case g.operator != negation:
		return p != surely && g.facts&public != 0
	}
	switch input := b.wires[g.firstIn-1].from; p {
	case surely:
		return b.gates[input].role&hinders != 0 && !b.holds(mayExclude, input)
	case possibly:
		return !b.holds(surely, input)
	}
	return true
}
