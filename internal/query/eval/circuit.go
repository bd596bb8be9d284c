package eval

// value is a constant, or the index of the gate that will decide it.
type value int32

const (
	no value = iota
	yes
	// wanted stands for anything that depends on a list that is not at hand. A pass whose answer is
	// not a constant and that wants lists is run again, so such values need not be told apart.
	// The same goes for a condition that a quick pass puts off.
	wanted
	firstGate
)

type operator uint8

const (
	unknownGate operator = iota
	orGate
	andGate
	notGate
)

// gate reads a and b. A gate with one input has it in both.
type gate struct {
	operator operator
	a, b     value
}

// doubt is why an unknown gate has no value.
type doubt struct {
	gate    value
	missing []string
	err     error
}

// circuit is what remains of a check once every constant has been folded away.
type circuit struct {
	gates  []gate
	doubts []doubt
}

func (c *circuit) reset() {
	c.gates, c.doubts = append(c.gates[:0], make([]gate, firstGate)...), c.doubts[:0]
}

func (c *circuit) add(op operator, a, b value) value {
	if a == wanted || b == wanted {
		return wanted
	}
	c.gates = append(c.gates, gate{op, a, b})
	return value(len(c.gates) - 1)
}

func (c *circuit) or(a, b value) value {
	switch {
	case a == no || b == yes:
		return b
	case b == no || a == yes:
		return a
	}
	return c.add(orGate, a, b)
}

func (c *circuit) and(a, b value) value {
	switch {
	case a == yes || b == no:
		return b
	case b == yes || a == no:
		return a
	}
	return c.add(andGate, a, b)
}

func (c *circuit) not(a value) value {
	if a <= yes {
		return yes - a
	}
	return c.add(notGate, a, a)
}

func (c *circuit) doubt(missing []string, err error) value {
	g := c.add(unknownGate, no, no)
	c.doubts = append(c.doubts, doubt{g, missing, err})
	return g
}

// openLoop returns a gate that stands for a value that is not known yet; closeLoop supplies it.
func (c *circuit) openLoop() value         { return c.add(orGate, no, no) }
func (c *circuit) closeLoop(loop, v value) { c.gates[loop].a, c.gates[loop].b = v, v }

// verdict returns what its inputs make of a gate that has any.
func (g gate) verdict(verdicts []Verdict) Verdict {
	a, b := verdicts[g.a], verdicts[g.b]
	switch {
	case g.operator == notGate:
		return [...]Verdict{No: Yes, Yes: No, Open: Open}[a]
	case a == b:
		return a
	case g.operator == orGate && (a == Yes || b == Yes):
		return Yes
	case g.operator == andGate && (a == No || b == No):
		return No
	}
	return Open
}

// readers lists the gates that read each gate.
func (c *circuit) readers() [][]value {
	readers := make([][]value, len(c.gates))
	for i, g := range c.gates {
		if g.operator != unknownGate {
			readers[g.a], readers[g.b] = append(readers[g.a], value(i)), append(readers[g.b], value(i))
		}
	}
	return readers
}

// spread marks start, and the open gates that next leads to from it.
func spread(start value, verdicts []Verdict, next func(value) []value) []bool {
	marked := make([]bool, len(verdicts))
	marked[start] = true
	for pending := []value{start}; len(pending) > 0; pending = pending[1:] {
		for _, v := range next(pending[0]) {
			if verdicts[v] == Open && !marked[v] {
				marked[v], pending = true, append(pending, v)
			}
		}
	}
	return marked
}

// openBelow marks the open gates that an open gate depends on.
func (c *circuit) openBelow(start value, verdicts []Verdict) []bool {
	return spread(start, verdicts, func(v value) []value { return []value{c.gates[v].a, c.gates[v].b} })
}

// negationsTried bounds the search for a cycle to name.
const negationsTried = 256

// negativeCycle marks the gates of a cycle through a negation that keeps root open.
func (c *circuit) negativeCycle(root value, verdicts []Verdict) []bool {
	open, readers, tried := c.openBelow(root, verdicts), c.readers(), 0
	for i, g := range c.gates {
		if g.operator != notGate || !open[i] {
			continue
		}
		if below := c.openBelow(g.a, verdicts); below[i] {
			for v, above := range spread(value(i), verdicts, func(v value) []value { return readers[v] }) {
				below[v] = below[v] && above
			}
			return below
		}
		if tried++; tried == negationsTried {
			break
		}
	}
	return open
}
