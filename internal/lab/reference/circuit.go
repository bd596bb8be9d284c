package reference

import "slices"

type gateID int32

type gateKind uint8

const (
	or      gateKind = iota // false with no inputs
	and                     // true with no inputs
	not                     // has one input
	unknown                 // has no inputs
)

// circuit is a graph of boolean gates that may have cycles.
type circuit struct {
	gates []gate
	wires []wire
}

type gate struct {
	kind   gateKind
	inputs int32
	// firstOut starts the list, linked by wire.nextOut, of the wires that carry this gate's value.
	firstOut int32
}

type wire struct {
	from, to gateID
	nextOut  int32
}

const noWire = -1

func (c *circuit) add(kind gateKind, inputs ...gateID) gateID {
	id := gateID(len(c.gates))
	c.gates = append(c.gates, gate{kind: kind, firstOut: noWire})
	for _, input := range inputs {
		c.connect(input, id)
	}
	return id
}

func (c *circuit) connect(from, to gateID) {
	c.wires = append(c.wires, wire{from, to, c.gates[from].firstOut})
	c.gates[from].firstOut = int32(len(c.wires) - 1)
	c.gates[to].inputs++
}

// solve returns the well-founded model, by Van Gelder's alternating fixed point: the gates that are
// surely true, and those that are possibly true. What is sure only grows, so the loop ends.
func (c *circuit) solve() (surely, possibly []bool) {
	surely = make([]bool, len(c.gates))
	for {
		possibly = c.least(true, surely)
		next := c.least(false, possibly)
		if slices.Equal(next, surely) || slices.Equal(next, possibly) {
			return next, possibly
		}
		surely = next
	}
}

// least returns the least fixed point in which unknown gates have the value guess, and each not
// gate reads its input from assumed. With those fixed, the circuit is monotone.
func (c *circuit) least(guess bool, assumed []bool) []bool {
	holds, trueInputs := make([]bool, len(c.gates)), make([]int32, len(c.gates))
	var pending []gateID
	set := func(id gateID) {
		if !holds[id] {
			holds[id] = true
			pending = append(pending, id)
		}
	}
	for id, g := range c.gates {
		if (g.kind == and && g.inputs == 0) || (g.kind == unknown && guess) {
			set(gateID(id))
		}
	}
	for _, w := range c.wires {
		if c.gates[w.to].kind == not && !assumed[w.from] {
			set(w.to)
		}
	}
	for i := 0; i < len(pending); i++ {
		for w := c.gates[pending[i]].firstOut; w != noWire; w = c.wires[w].nextOut {
			to := c.wires[w].to
			trueInputs[to]++
			if g := c.gates[to]; g.kind == or || (g.kind == and && trueInputs[to] == g.inputs) {
				set(to)
			}
		}
	}
	return holds
}

// reach returns the gates that start reads, directly or not, by way of gates that pass only. It
// includes start only if that lies on a cycle.
func (c *circuit) reach(start gateID, passes func(gateID) bool) []gateID {
	inputs := map[gateID][]gateID{}
	for _, w := range c.wires {
		if passes(w.from) {
			inputs[w.to] = append(inputs[w.to], w.from)
		}
	}
	found, seen := []gateID{start}, map[gateID]bool{}
	for i := 0; i < len(found); i++ {
		for _, input := range inputs[found[i]] {
			if !seen[input] {
				seen[input] = true
				found = append(found, input)
			}
		}
	}
	return found[1:]
}
