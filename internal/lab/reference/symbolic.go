package reference

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Logic is a boolean algebra. Equivalent values are equal, and the zero value is false.
type Logic[V comparable] interface {
	And(a, b V) V
	Or(a, b V) V
	Not(a V) V
	// Err, once it is not nil, says that its results mean nothing.
	Err() error
}

// CheckWhen answers a valid query for all choices of some further memberships at once. It is told when the subject is
// directly in each set, beside what the source says, and asks about a set just after those below it.
// It returns when the answer is Yes, and when it is other than No.
func CheckWhen[V comparable](e Evaluator, q Query, logic Logic[V], isIn func(set tuple.Subject) V) (surely, possibly V) {
	g := ground(e, q)
	defer g.release()
	s := symbolic[V]{circuit: &g.circuit, Logic: logic, given: make([]V, len(g.gates)), inputs: make([][]gateID, len(g.gates))}
	for _, w := range g.wires {
		s.inputs[w.to] = append(s.inputs[w.to], w.from)
	}
	s.list(root, make([]bool, len(g.gates)))
	sets := map[gateID]tuple.Subject{}
	for _, set := range g.usersets {
		sets[g.gateOf[set]] = set
	}
	for _, id := range s.order {
		if set, found := sets[id]; found {
			s.given[id] = isIn(set)
		}
	}
	sure, possible := s.solve()
	return sure[root], possible[root]
}

// symbolic solves a circuit as circuit.go does, in another algebra.
type symbolic[V comparable] struct {
	*circuit
	Logic[V]
	// given holds one more input for each or gate.
	given  []V
	inputs [][]gateID
	// order has each gate after its inputs, cycles aside.
	order []gateID
}

func (s *symbolic[V]) list(id gateID, seen []bool) {
	seen[id] = true
	for _, input := range s.inputs[id] {
		if !seen[input] {
			s.list(input, seen)
		}
	}
	s.order = append(s.order, id)
}

func (s *symbolic[V]) solve() (surely, possibly []V) {
	var no V
	surely = make([]V, len(s.gates))
	for {
		possibly = s.least(s.Not(no), surely)
		next := s.least(no, possibly)
		if slices.Equal(next, surely) || slices.Equal(next, possibly) || s.Err() != nil {
			return next, possibly
		}
		surely = next
	}
}

// least takes the gates in waves, so that one with thousands of inputs is not worked out again for each.
func (s *symbolic[V]) least(guess V, assumed []V) []V {
	values, isPending := make([]V, len(s.gates)), slices.Repeat([]bool{true}, len(s.gates))
	pending := slices.Clone(s.order)
	for ; len(pending) > 0 && s.Err() == nil; pending = pending[1:] {
		id, was := pending[0], values[pending[0]]
		values[id], isPending[id] = s.value(id, values, guess, assumed), false
		for w := s.gates[id].firstOut; w != noWire && values[id] != was; w = s.wires[w].nextOut {
			if to := s.wires[w].to; !isPending[to] {
				pending, isPending[to] = append(pending, to), true
			}
		}
	}
	return values
}

func (s *symbolic[V]) value(id gateID, values []V, guess V, assumed []V) (v V) {
	switch s.gates[id].kind {
	case unknown:
		v = guess
	case not:
		v = s.Not(assumed[s.inputs[id][0]])
	case and:
		v = s.Not(v)
		for _, input := range s.inputs[id] {
			v = s.And(v, values[input])
		}
	case or:
		v = s.given[id]
		for _, input := range s.inputs[id] {
			v = s.Or(v, values[input])
		}
	}
	return v
}
