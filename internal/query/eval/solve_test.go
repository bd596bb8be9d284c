package eval

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// leastModel takes each unknown gate as a guess, and each negation's input as assumed.
func (c *circuit) leastModel(guess bool, assumed []bool) []bool {
	holds := make([]bool, len(c.gates))
	holds[yes] = true
	for range c.gates {
		for v := wanted; int(v) < len(c.gates); v++ {
			g := c.gates[v]
			holds[v] = [...]bool{unknownGate: guess, orGate: holds[g.a] || holds[g.b], andGate: holds[g.a] && holds[g.b], notGate: !assumed[g.a]}[g.operator]
		}
	}
	return holds
}

func TestRandomCircuitsAreSolvedAsByTheAlternatingFixedPoint(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		var c circuit
		c.reset()
		size, reach := 4+r.IntN(30), 1+r.IntN(6)
		for v := int(firstGate); v < size; v++ {
			input := func() value { return value(min(max(v+r.IntN(2*reach+1)-reach-r.IntN(2), 0), size-1)) }
			g := gate{[]operator{orGate, orGate, orGate, andGate, andGate, notGate, notGate}[r.IntN(7)], input(), input()}
			if r.IntN(25) == 0 {
				g = gate{}
			} else if g.operator == notGate {
				g.b = g.a
			}
			c.gates = append(c.gates, g)
		}
		surely, possibly := make([]bool, size), []bool(nil)
		for range size {
			possibly = c.leastModel(true, surely)
			surely = c.leastModel(false, possibly)
		}
		want := slices.Repeat([]Verdict{Open}, size)
		for v := range want {
			if surely[v] {
				want[v] = Yes
			} else if !possibly[v] {
				want[v] = No
			}
		}
		if got, _ := c.solve(func(int) bool { return true }); !slices.Equal(got, want) {
			t.Fatalf("%v gave %v; want %v", c.gates, got, want)
		}
	}
}
