package lookup

// circuit is how a descent's leaves combine into the permission, which is gate zero. Its analysis
// shows what cannot matter: a part that is empty, or that a wildcard makes true for everyone. So
// `holder & role->read` is as good as a union when the role has the permission, and is dropped when it does not.
type circuit struct {
	gates []gate
	wires []wire
}

type gateID int32

type operator uint8

const (
	union operator = iota
	intersection
	negation
	// opaque holds at most where the union of its inputs does: it is a condition, or an arrow to all.
	opaque
)

// facts bound the subjects that a gate holds for.
type facts uint8

const (
	// possible: it may hold for someone.
	possible facts = 1 << iota
	// public: it may hold for a subject that no relationship names.
	public
	// universal: it surely holds for everyone.
	universal
)

type gate struct {
	operator operator
	facts    facts
	role     role
	// region is the gate that this one feeds by way of unions alone, and of no other, or else this one. Two
	// leaves of a region are interchangeable: no check can tell which of them a subject is in.
	region gateID
	// firstIn and firstOut start lists of wires, counted from one.
	inputs, firstIn, firstOut int32
}

type wire struct {
	from, to        gateID
	nextIn, nextOut int32
}

// gateBytes estimates a gate with its wire, in slices that grow.
const gateBytes = 64

// add returns a new gate that is an input of another.
func (c *circuit) add(op operator, to gateID) gateID {
	c.gates = append(c.gates, gate{operator: op})
	id := gateID(len(c.gates) - 1)
	c.connect(id, to)
	return id
}

func (c *circuit) connect(from, to gateID) {
	c.wires = append(c.wires, wire{from, to, c.gates[to].firstIn, c.gates[from].firstOut})
	c.gates[to].firstIn, c.gates[from].firstOut = int32(len(c.wires)), int32(len(c.wires))
	c.gates[to].inputs++
}

// analyze gives each gate its facts, role and region, from the facts of the leaves.
func (c *circuit) analyze() {
	for i := range c.gates {
		if g := &c.gates[i]; g.operator == negation {
			g.facts = possible | public
		}
	}
	c.spread(possible)
	c.spread(public)
	for i := range c.gates {
		if g := &c.gates[i]; g.operator == negation && c.gates[c.wires[g.firstIn-1].from].facts&possible == 0 {
			g.facts |= universal
		}
	}
	c.spread(universal)
	c.assignRoles()
}

// spread carries a fact upward to its least fixed point.
func (c *circuit) spread(fact facts) {
	var pending []gateID
	for i, g := range c.gates {
		if g.facts&fact != 0 {
			pending = append(pending, gateID(i))
		}
	}
	held := make([]int32, len(c.gates))
	for i := 0; i < len(pending); i++ {
		for w := c.gates[pending[i]].firstOut; w != 0; w = c.wires[w-1].nextOut {
			to := c.wires[w-1].to
			g := &c.gates[to]
			held[to]++
			follows := g.operator == union || (g.operator == opaque && fact != universal) || (g.operator == intersection && held[to] == g.inputs)
			if follows && g.facts&fact == 0 {
				g.facts, pending = g.facts|fact, append(pending, to)
			}
		}
	}
}

// assignRoles goes down from the permission. A gate that cannot matter is left with no role.
func (c *circuit) assignRoles() {
	if c.gates[0].facts&possible == 0 {
		return
	}
	c.gates[0].role = wholeAnswer
	for pending := []gateID{0}; len(pending) > 0; pending = pending[1:] {
		g := c.gates[pending[0]]
		// In an intersection, cover is an input that needs a subject to be named, and doubtful counts those not universal.
		cover, doubtful := gateID(-1), 0
		for w := g.firstIn; w != 0 && g.operator == intersection; w = c.wires[w-1].nextIn {
			from := c.wires[w-1].from
			if c.gates[from].facts&universal == 0 {
				doubtful++
			}
			if c.gates[from].facts&public == 0 {
				cover = from // The list runs backward, so the first operand wins.
			}
		}
		for w := g.firstIn; w != 0; w = c.wires[w-1].nextIn {
			from := c.wires[w-1].from
			input, r, region := &c.gates[from], g.role&^sufficient, from
			switch {
			case input.facts&possible == 0:
				continue
			case g.operator == union, g.operator == intersection && (doubtful == 0 || (doubtful == 1 && input.facts&universal == 0)):
				r, region = g.role, g.region
			case g.operator == negation:
				r = r.negated()
			case g.operator == intersection && from != cover:
				r &^= covering
			}
			if input.role != 0 && input.region != region {
				region = from
			}
			if r&^input.role != 0 || region != input.region {
				input.role, input.region, pending = input.role|r, region, append(pending, from)
			}
		}
	}
}
