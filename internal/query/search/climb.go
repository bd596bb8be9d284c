package search

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// climb finds the sets of some scope that the subject may be in. It takes every condition to hold, nothing to be
// excluded, and one operand of an intersection to suffice. So once it is complete, a descent can keep to the sets
// that it has reached, and the descent alone decides the answer.
//
// A climb goes only as far as its credit, which it earns from the links that the descent follows. So the two together
// cost a small multiple of the smaller side.
type climb struct {
	// scope is groupScope, or else the Scope of the sets that it serves.
	scope           skeleton.Scope
	begun, complete bool
	credit          int
	// unpaid counts the links that have been descended and not yet credited.
	unpaid int
	// sets is in the order of the climb, which has left the first so many.
	sets  []skeleton.Userset
	left  int
	marks marks
	// unnumbered holds, in order, the subject's own sets that had no numbers. The log may give them some at any moment, so
	// whatever concludes something from an absence must look here too.
	unnumbered []ident.ID
	// vertices holds the objects of sets in order, once a run has needed them.
	vertices []skeleton.Vertex
}

// groupScope is that of the climb through all nested sets, and no others.
const groupScope skeleton.Scope = 0

func (c *climb) reset(scope skeleton.Scope) {
	if max(cap(c.sets), cap(c.unnumbered)) > skeleton.KeptScratch {
		*c = climb{}
	}
	c.scope, c.begun, c.complete, c.credit, c.unpaid = scope, false, false, 0, 0
}

func (c *climb) sizeBytes() int {
	const cellBytes, setBytes, idBytes = 8, 12, 16
	if !c.begun {
		return 0
	}
	return c.marks.size()*cellBytes + 2*(len(c.sets)*setBytes+len(c.unnumbered)*idBytes)
}

func (c *climb) add(m Membership) {
	if c.enters(m.Set) && c.marks.mark(m.Userset, skeleton.Up) == unmarked {
		c.sets = append(c.sets, m.Userset)
	}
}

func (c *climb) enters(s skeleton.SetIndex) bool { return c.scope == groupScope || c.scope.Has(s) }

// lacks reports whether a complete climb shows that the subject is not in a set of its scope.
func (c *climb) lacks(g *skeleton.Graph, s skeleton.Userset) bool {
	if c.marks.has(s) {
		return false
	}
	if len(c.unnumbered) == 0 {
		return true
	}
	_, found := slices.BinarySearchFunc(c.unnumbered, g.ID(s.Vertex), compareIDs)
	return !found
}

func compareIDs(a, b ident.ID) int { return cmp.Or(cmp.Compare(a.Hi, b.Hi), cmp.Compare(a.Lo, b.Lo)) }

// objects returns, in order, those of the sets of a complete climb.
func (c *climb) objects() []skeleton.Vertex {
	if len(c.vertices) == 0 {
		for _, s := range c.sets {
			c.vertices = append(c.vertices, s.Vertex)
		}
		slices.Sort(c.vertices)
		c.vertices = slices.Compact(c.vertices)
	}
	return c.vertices
}

// goOn credits a climb with so many more links, and reports whether it is then complete.
func (r *Reader) goOn(c *climb, links int) bool {
	if c.credit += links; !c.begun {
		r.beginClimb(c)
	}
	for c.left < len(c.sets) {
		some := c.sets[c.left:min(c.left+skeleton.Overlap, len(c.sets))]
		var nesting, members loadedSets
		if r.load(&nesting, some, skeleton.Up); c.scope != groupScope {
			r.load(&members, some, skeleton.Member)
		}
		for i, s := range some {
			weight := r.climbWeight(c, s, skeleton.Up, nesting[i]) + r.climbWeight(c, s, skeleton.Member, members[i])
			if weight > c.credit || !r.spend(weight) {
				return false
			}
			r.climbFrom(c, s, skeleton.Up, nesting[i])
			r.climbFrom(c, s, skeleton.Member, members[i])
			c.credit, c.left = c.credit-weight, c.left+1
		}
	}
	c.complete = !r.refused
	return c.complete
}

func (r *Reader) beginClimb(c *climb) {
	c.marks.reset(r)
	c.begun, c.sets, c.vertices, c.unnumbered, c.left = true, c.sets[:0], c.vertices[:0], c.unnumbered[:0], 0
	seeds, count := r.Layout.GroupSeeds, r.groupCount
	if c.scope != groupScope {
		seeds, count = r.Layout.ScopedSeeds, r.subject.Count
	}
	r.spend(count)
	eachSeed(&r.View, &seeds, r.subjectType, &r.subject, c.add, func(id ident.ID) { c.unnumbered = append(c.unnumbered, id) })
	for _, own := range seeds.Selves[r.subjectType.Index] {
		if v := r.Graph.Find(r.subjectID); v != 0 {
			c.add(Membership{Userset: skeleton.Userset{Vertex: v, Set: own}})
		} else {
			c.unnumbered = append(c.unnumbered, r.subjectID)
		}
	}
	slices.SortFunc(c.unnumbered, compareIDs)
}

// climbWeight returns about how many links leaving a set in one direction takes. Of a long record, only the lanes that
// lead into the climb's scope count.
func (r *Reader) climbWeight(c *climb, from skeleton.Userset, d skeleton.Direction, record loaded) int {
	moves := r.Layout.Sets[from.Set].Moves[d]
	if moves == nil || record.at.IsEmpty() {
		return 0
	}
	weight := record.at.Weight(record.words)
	if weight <= firstEffort {
		return weight
	}
	defer r.climbed.Reset()
	all := r.climbed.Stored(record.words, record.at)
	weight -= all.Len()
	for _, m := range moves {
		if run := all.Run(r.Graph, m.Lane); slices.ContainsFunc(m.To, c.enters) {
			weight += run.Len()
		}
	}
	return weight
}

func (r *Reader) climbFrom(c *climb, from skeleton.Userset, d skeleton.Direction, record loaded) {
	moves := r.Layout.Sets[from.Set].Moves[d]
	if moves == nil || record.at.IsEmpty() {
		return
	}
	defer r.climbed.Reset()
	if record.at.Weight(record.words) <= firstEffort {
		eachNested(&r.View, from.Set, d, r.climbed.Read(record.words, record.at, r.Revision), nil, c.add)
		return
	}
	for _, m := range moves {
		if slices.ContainsFunc(m.To, c.enters) {
			eachNested(&r.View, from.Set, d, r.readRun(&r.climbed, record, m.Lane, nil), nil, c.add)
		}
	}
}
