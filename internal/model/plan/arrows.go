package plan

import (
	"iter"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
)

type arrow struct {
	via    *Relation
	target string
	op     schema.Op
}

// arrows works out the steps of each arrow once. A stored schema may have thousands over a relation of thousands of types.
type arrows struct {
	known    map[arrow][]Step
	distinct [][]Step
	// leading holds the first step of each that has some target.
	leading map[*Step]bool
	// names has those of all the plan's relations.
	names map[string]bool
}

func newArrows(relations []*Relation) *arrows {
	all := &arrows{known: map[arrow][]Step{}, leading: map[*Step]bool{}, names: map[string]bool{}}
	for _, r := range relations {
		all.names[r.Name] = true
	}
	return all
}

func (all *arrows) steps(a arrow) []Step {
	if !all.names[a.target] {
		a.target = ""
	}
	steps, known := all.known[a]
	if known {
		return steps
	}
	for _, k := range slices.Concat(a.via.Direct, a.via.Usersets) {
		// A subject whose type lacks the target adds nothing to .any(), but it spoils .all().
		if target := k.Subject.Relation(a.target); target != nil || a.op == schema.OpArrowAll {
			k.Walked = true
			steps = append(steps, Step{Kind: k, Target: target})
		}
	}
	all.known[a], all.distinct = steps, append(all.distinct, steps)
	if slices.ContainsFunc(steps, func(s Step) bool { return s.Target != nil }) {
		all.leading[&steps[0]] = true
	}
	return steps
}

func (all *arrows) isDead(steps []Step) bool { return len(steps) == 0 || !all.leading[&steps[0]] }

// Leads yields the steps of the plan's Arrows that have a target.
func (p *Plan) Leads() iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for _, steps := range p.Arrows {
			for _, s := range steps {
				if s.Target != nil && !yield(s) {
					return
				}
			}
		}
	}
}
