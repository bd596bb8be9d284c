package batch

import (
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// fewConditions is how many different ones a check remembers. A search evaluates no more, since most of its links lead nowhere.
const fewConditions = 6

// conditions evaluates those of one check.
type conditions struct {
	evaluator *Evaluator
	check     int
	known     []knownCondition
}

type knownCondition struct {
	caveat, context string
	verdict         Verdict
}

// evaluate reports whether a relationship's condition holds. Unless that is needed, it may leave it undecided.
func (c *conditions) evaluate(payload *tuple.Payload, needed bool) Verdict {
	for i := range c.known {
		if k := &c.known[i]; k.context == payload.Context && k.caveat == payload.Caveat {
			return k.verdict
		}
	}
	e, hasRoom := c.evaluator, len(c.known) < fewConditions
	isWorthIt := needed || hasRoom
	if !isWorthIt || !e.Exact() { // The link may be a later one, whose caveat the snapshot's schema lacks.
		return Undecided
	}
	verdict := e.inputs.Condition(c.check, *payload)
	if hasRoom {
		c.known = append(c.known, knownCondition{payload.Caveat, payload.Context, verdict})
	}
	return verdict
}

// ofNesting is evaluate, for a link between two groups.
func (c *conditions) ofNesting(link *skeleton.Link) Verdict {
	if link.Caveat == "" {
		return Allowed
	}
	c.evaluator.counts.NestedConditions++
	return c.evaluate(&link.Payload, false)
}

// Holds implements search.Conditions.
func (c *conditions) Holds(link *skeleton.Link) (holds, decided bool) {
	verdict := c.ofNesting(link)
	return verdict == Allowed, verdict != Undecided
}

// forget lets go of the graph's words.
func (c *conditions) forget() {
	if len(c.known) > 0 {
		clear(c.known)
		c.known = c.known[:0]
	}
}
