package check

import "testing"

func TestAnImpairedNodeLeavesItsClientsOnlyToOneThatIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		was  stance
		seen sight
		want stance
	}{
		"it has healed":                {shunning, sight{isOverloaded: true, standIn: InAnotherCell}, serving},
		"a start beside a warm region": {starting, sight{impairment: partial, standIn: InAnotherRegion}, starting},
		"an overloaded start":          {starting, sight{impairment: partial, isOverloaded: true, standIn: InItsCell}, shunning},
		"all have just started":        {starting, sight{impairment: bare, isOverloaded: true, aloneFor: startGrace / 2}, starting},
		"all are slow to start":        {starting, sight{impairment: bare, isOverloaded: true, aloneFor: startGrace}, serving},
		"its lists are on their way":   {starting, sight{impairment: unloaded, aloneFor: startGrace}, starting},
		"it has lost its skeleton":     {serving, sight{impairment: bare, standIn: InAnotherCell, hasServed: true}, spared},
		"it has yet to read subjects":  {spared, sight{impairment: partial, standIn: InAnotherCell, hasServed: true}, spared},
		"it copes without subjects":    {serving, sight{impairment: partial, standIn: InAnotherCell, hasServed: true}, serving},
		"it does not":                  {serving, sight{impairment: partial, isOverloaded: true, standIn: InAnotherCell, hasServed: true}, shunning},
		"its clients have left":        {shunning, sight{impairment: partial, standIn: InAnotherCell, hasServed: true}, shunning},
		"its cell is healing":          {serving, sight{impairment: bare, isOverloaded: true, standIn: InItsCell, hasServed: true}, serving},
		"the other cell has gone":      {shunning, sight{impairment: bare, standIn: InAnotherRegion, hasServed: true}, serving},
	} {
		if got := c.was.next(c.seen); got != c.want {
			t.Errorf("%s: its stance is %d, want %d", name, got, c.want)
		}
	}
}
