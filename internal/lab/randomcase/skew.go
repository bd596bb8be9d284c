package randomcase

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Skewed is a case that can grow by any number of new objects, all related by one form of one relation.
// They lie on only one side of its checks, so the other side stays as small as it was.
type Skewed struct {
	Case
	Skew
	seed    uint64
	options Options
}

// Skew says where a case grows.
type Skew struct {
	// Anchor is the object that the new ones hang from. If Below is set, they are its subjects, and so on the side of a
	// check's resource. Otherwise they are resources that have it as their subject.
	Anchor tuple.Object
	Below  bool
	// Relation and Form are those of the new relationships.
	Relation schema.Member
	Form     schema.Allowed
	// FanOut is how many children each object has, if the new objects form a tree. At zero they all hang from the anchor.
	FanOut int
}

func (s Skew) String() string {
	return fmt.Sprintf("%s#%s@%s with %s as the %s, fan-out %d", s.Relation.Type, s.Relation.Name, s.Form, s.Anchor,
		map[bool]string{true: "resource", false: "subject"}[s.Below], s.FanOut)
}

// GenerateSkewed returns the case of a seed, which has one schema and one graph.
func GenerateSkewed(seed uint64, options Options) *Skewed {
	g := newGenerator(seed, options)
	c := &Skewed{Case: Case{Name: fmt.Sprint("seed ", seed)}, seed: seed, options: options}
	c.Steps, c.Queries = g.smallCase()
	c.Skew = pick(g, g.skews())
	anchorType := c.Form.Type
	if c.Below = g.chance(0.7); c.Below {
		anchorType = c.Relation.Type
	}
	c.Anchor = pick(g, slices.DeleteFunc(slices.Concat(g.objects, g.users), func(o tuple.Object) bool { return o.Type != anchorType }))
	if c.Form.Type == c.Relation.Type {
		c.FanOut = pick(g, []int{0, 2, 12})
	}
	for i := range c.Queries { // Most checks are to pass the anchor.
		if q := &c.Queries[i]; c.Below && q.Resource.Type == anchorType {
			q.Resource = c.Anchor
		} else if !c.Below && q.Subject.Type == anchorType {
			q.Subject.Object = c.Anchor
		}
	}
	return c
}

// skews returns one for each form of each relation, and several more for each use of it by an arrow that leads somewhere.
func (g *generator) skews() (all []Skew) {
	const arrowWeight = 8
	for _, d := range g.schema.Definitions {
		add := func(name string, weight func(schema.Allowed) int) {
			for _, form := range d.Relation(name).Allowed {
				if !form.Wildcard {
					all = append(all, slices.Repeat([]Skew{{Relation: schema.Member{Type: d.Name, Name: name}, Form: form}}, weight(form))...)
				}
			}
		}
		for _, r := range d.Relations {
			if r.Expr == nil {
				add(r.Name, func(schema.Allowed) int { return 1 })
				continue
			}
			r.Expr.Walk(func(e *schema.Expr) {
				if e.Target == "" {
					return
				}
				add(e.Name, func(form schema.Allowed) int {
					if g.schema.Member(schema.Member{Type: form.Type, Name: e.Target}) == nil {
						return 0
					}
					return arrowWeight
				})
			})
		}
	}
	return all
}

func (g *generator) smallCase() (steps []Step, queries []reference.Query) {
	steps = []Step{g.nextSchema(), g.nextWrite(len(g.objects)*(1+g.random.IntN(4)), 0)}
	for range queriesPerCase {
		queries = append(queries, g.query())
	}
	return steps, queries
}

// Grown returns the case with so many new objects, in a third step of any length. Of those, about tied have some other
// relationships too, with the small case's objects. With none, the new objects below an anchor hold no subject of a check.
func (c *Skewed) Grown(objects, tied int) *Case {
	g := newGenerator(c.seed, c.options)
	g.smallCase()
	g.random = rand.New(rand.NewPCG(c.seed, 1))
	newType := c.Relation.Type
	if c.Below {
		newType = c.Form.Type
	}
	all, rows := []tuple.Object{c.Anchor}, map[tuple.Key]bool{}
	var step Step
	add := func(u tuple.Update, ok bool) {
		if ok && !rows[u.Key] {
			rows[u.Key], step.Updates = true, append(step.Updates, u)
		}
	}
	for i := range objects {
		resource, subject := c.Anchor, tuple.Object{Type: newType, ID: fmt.Sprint("x", i)}
		if all = append(all, subject); c.FanOut > 0 {
			resource = all[i/c.FanOut]
		}
		if !c.Below {
			resource, subject = subject, resource
		}
		key := tuple.Key{Resource: resource, Relation: c.Relation.Name, Subject: tuple.Subject{Object: subject, Relation: c.Form.Relation}}
		add(tuple.Update{Tuple: tuple.Tuple{Key: key, Payload: g.payload(c.Form.Caveat, c.Form.Expiration)}}, true)
	}
	for range tied * 4 {
		u, ok := g.update(0)
		switch other := pick(g, all); {
		case u.Resource.Type == other.Type && g.chance(0.8):
			u.Resource = other
		case u.Subject.Type == other.Type && u.Subject.ID != tuple.Wildcard:
			u.Subject.Object = other
		default:
			ok = false
		}
		add(u, ok)
	}
	return &Case{Name: fmt.Sprintf("%s with %d objects by %v", c.Name, objects, c.Skew), Steps: append(slices.Clip(c.Steps), step), Queries: c.Queries}
}

// Cost is the steps that a call took, and the size of what they should follow, such as its result.
type Cost struct{ Steps, Followed int }

// Cliff grows the case from a few objects to ten times as many, and has the cost of each query measured at both sizes.
// It returns an error for a query whose steps grew far more than what they should follow, unless they are still under the floor.
func (c *Skewed) Cliff(few, floor int, measure func(*Case) []Cost) error {
	const leeway = 3
	before, after := measure(c.Grown(few, 0)), measure(c.Grown(10*few, 0))
	for i, small := range before {
		large := after[i]
		if large.Steps > floor && large.Steps*max(small.Followed, 1) > leeway*small.Steps*max(large.Followed, 1) {
			return fmt.Errorf("%s: %v cost %+v and then %+v, as %v grew\n%s", c.Name, c.Queries[i], small, large, c.Skew, c.Steps[0].Schema.Text)
		}
	}
	return nil
}
