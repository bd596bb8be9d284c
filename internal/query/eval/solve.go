package eval

import "slices"

// gatesPerStep is how many gates can be solved in the time of one step of a walk.
const gatesPerStep = 16

// solver finds a circuit's well-founded model. It decides the gates that their inputs settle, and denies those that only
// a cycle could hold up. So cycles take their least fixed point, and a gate that depends on its own negation stays open.
//
// It looks for gates to deny in one strongly connected component at a time, inputs first, and divides what is left of a
// component again. Looking through the whole circuit after each denial would take the square of a chain's length.
type solver struct {
	*circuit
	readers  [][]value
	verdicts []Verdict
	// part numbers the set that each gate was last put in, and parts counts those.
	part  []int32
	parts int32
	// order, low and holds are by gate, for the set in hand.
	order, low []int32
	holds      []bool
}

// solve returns each gate's value in the well-founded model. It gives up at steps that are not allowed.
func (c *circuit) solve(allows func(steps int) bool) ([]Verdict, bool) {
	n := len(c.gates)
	s := solver{
		circuit: c, readers: c.readers(), verdicts: slices.Repeat([]Verdict{Open}, n),
		part: make([]int32, n), order: make([]int32, n), low: make([]int32, n), holds: make([]bool, n),
	}
	s.verdicts[no], s.verdicts[yes] = No, Yes
	s.propagate([]value{no, yes})
	all := make([]value, n)
	for i := range all {
		all[i] = value(i)
	}
	for pending, work := s.appendComponents(nil, all), 0; len(pending) > 0; {
		component := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; !s.denyUnfounded(component) {
			continue
		}
		if work += 4 * len(component); !allows(work / gatesPerStep) {
			return nil, false
		}
		pending = s.appendComponents(pending, component)
	}
	return s.verdicts, true
}

// propagate decides all that follows from some gates that have just been decided.
func (s *solver) propagate(decided []value) {
	for i := 0; i < len(decided); i++ {
		for _, v := range s.readers[decided[i]] {
			if verdict := s.gates[v].verdict(s.verdicts); s.verdicts[v] == Open && verdict != Open {
				s.verdicts[v], decided = verdict, append(decided, v)
			}
		}
	}
}

// take makes the open ones among some gates the set in hand, and returns them in place of those.
func (s *solver) take(gates []value) []value {
	s.parts++
	gates = slices.DeleteFunc(gates, func(v value) bool { return s.verdicts[v] != Open })
	for _, v := range gates {
		s.part[v], s.order[v], s.holds[v] = s.parts, 0, false
	}
	return gates
}

func (s *solver) isInHand(v value) bool { return s.part[v] == s.parts }

// appendComponents divides some gates by Tarjan's search, without recursion. Each component comes before those that it reads.
func (s *solver) appendComponents(components [][]value, gates []value) [][]value {
	var path, unplaced []value
	first, entered := len(components), int32(0)
	gates = s.take(gates)
	for _, start := range gates {
		if s.order[start] == 0 {
			path = append(path, start)
		}
		for len(path) > 0 {
			v := path[len(path)-1]
			if s.order[v] == 0 {
				entered++
				s.order[v], s.low[v], unplaced = entered, entered, append(unplaced, v)
			}
			if input, found := s.nextInput(v); found {
				path = append(path, input)
				continue
			}
			if path = path[:len(path)-1]; s.low[v] == s.order[v] {
				i := len(unplaced) - 1
				for ; unplaced[i] != v; i-- {
					s.part[unplaced[i]] = 0
				}
				s.part[v] = 0
				if g := s.gates[v]; i < len(unplaced)-1 || g.a == v || g.b == v { // Only a cycle can be unfounded.
					components = append(components, slices.Clone(unplaced[i:]))
				}
				unplaced = unplaced[:i]
			}
		}
	}
	slices.Reverse(components[first:])
	return components
}

// nextInput returns an input that the search has yet to enter, and takes the low links of those before it.
func (s *solver) nextInput(v value) (value, bool) {
	for _, input := range [...]value{s.gates[v].a, s.gates[v].b} {
		if s.isInHand(input) && s.order[input] == 0 {
			return input, true
		}
		if s.isInHand(input) {
			s.low[v] = min(s.low[v], s.low[input])
		}
	}
	return 0, false
}

// denyUnfounded denies the gates of a component that would not hold even if all its open negations, and all its open
// inputs, did. Those inputs must be open for good. It reports whether any of the component has been decided.
func (s *solver) denyUnfounded(component []value) bool {
	open := s.take(slices.Clone(component))
	if len(open) < len(component) { // The rest may have come apart.
		return true
	}
	mayHold := func(v value) bool { return s.verdicts[v] != No && (!s.isInHand(v) || s.holds[v]) }
	for pending := slices.Clone(open); len(pending) > 0; pending = pending[1:] {
		v := pending[0]
		if !s.isInHand(v) || s.holds[v] {
			continue
		}
		if g := s.gates[v]; g.operator == notGate || (g.operator == orGate && (mayHold(g.a) || mayHold(g.b))) || (mayHold(g.a) && mayHold(g.b)) {
			s.holds[v], pending = true, append(pending, s.readers[v]...)
		}
	}
	unfounded := slices.DeleteFunc(open, func(v value) bool { return s.holds[v] })
	for _, v := range unfounded {
		s.verdicts[v] = No
	}
	s.propagate(unfounded)
	return len(unfounded) > 0
}
