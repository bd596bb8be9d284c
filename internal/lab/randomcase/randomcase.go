// Package randomcase generates schemas, write histories and checks for property tests. A seed and
// the options decide everything.
//
// Cases are small and dense: a few ids of each type, so that cycles, diamonds and overlapping
// grants and bans arise by themselves. shapes.go adds cases that chance would rarely make,
// and skew.go grows a case in one dimension, to find costs that grow with it.
package randomcase

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Options narrow or widen what Generate makes. The zero value gives cycles and conditions, and no expiry.
type Options struct {
	// Acyclic keeps every userset from depending on itself.
	Acyclic      bool
	NoConditions bool
	// FailingConditions makes some conditions fail, by dividing by zero.
	FailingConditions bool
	// DeadBans leaves in the dead arrows that widen access, which only an early release could store.
	DeadBans bool
	// Now turns on expiry. Some relationships expire a day before it, and some a century after.
	Now tuple.Time
	// ExpireWithin makes others expire during this long after Now.
	ExpireWithin time.Duration
	// Steps is the length of the history after the first schema and graph. The default is 8.
	Steps int
}

// Case is a history and the checks to make at any of its snapshots.
type Case struct {
	Name string
	// Steps starts with a schema. Later schemas change only what permissions mean.
	Steps   []Step
	Queries []reference.Query
}

// Step is one write: a whole schema, or else up to 1,000 TOUCHes and DELETEs of distinct relationships.
type Step struct {
	Schema  *schema.Schema
	Updates []tuple.Update
}

// Record adds the step to a history, as made at the revision.
func (s Step) Record(h *reference.History, revision tuple.Revision) {
	if s.Schema != nil {
		h.SetSchema(revision, s.Schema)
	}
	h.Apply(revision, s.Updates)
}

// History returns the case's history, in which step i has revision i+1.
func (c *Case) History() *reference.History {
	h := reference.New()
	for i, step := range c.Steps {
		step.Record(h, tuple.Revision(i+1))
	}
	return h
}

// Describe returns the schema and the relationships after the given number of steps, for a failure's message.
func (c *Case) Describe(steps int) string {
	h := c.History()
	var text strings.Builder
	fmt.Fprintf(&text, "%s after %d steps:\n%s\n", c.Name, steps, h.At(tuple.Revision(steps), 0).Schema.Text)
	tuples := h.Tuples(tuple.Revision(steps), 0)
	for _, t := range tuples[:min(len(tuples), 300)] {
		fmt.Fprintln(&text, t)
	}
	return text.String()
}

const queriesPerCase = 120

type generator struct {
	Options
	random *rand.Rand
	types  []objectType
	// objects is in an order that acyclic relationships follow.
	objects []tuple.Object
	users   []tuple.Object
	schema  *schema.Schema
	written []tuple.Tuple
}

func newGenerator(seed uint64, options Options) *generator {
	g := &generator{Options: options, random: rand.New(rand.NewPCG(seed, 0))}
	if g.Steps == 0 {
		g.Steps = 8
	}
	g.inventTypes()
	g.inventObjects()
	return g
}

// Generate returns the case of a seed.
func Generate(seed uint64, options Options) *Case {
	g := newGenerator(seed, options)
	c := &Case{Name: fmt.Sprint("seed ", seed)}
	c.Steps = append(c.Steps, g.nextSchema(), g.nextWrite(len(g.objects)*(3+g.random.IntN(9)), 0))
	for range g.Steps {
		if g.chance(0.12) {
			c.Steps = append(c.Steps, g.nextSchema())
		} else {
			c.Steps = append(c.Steps, g.nextWrite(1+g.random.IntN(8), 0.45))
		}
	}
	for range queriesPerCase {
		c.Queries = append(c.Queries, g.query())
	}
	return c
}

func (g *generator) chance(p float64) bool { return g.random.Float64() < p }

func pick[T any](g *generator, choices []T) T { return choices[g.random.IntN(len(choices))] }
