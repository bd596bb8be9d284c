package eval

import (
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// peers is an object's relationships of one kind that is walked, from its list or from the skeleton.
type peers struct {
	run   list.Run
	links skeleton.Links
	// If narrowed is set, only the chosen entries of the run count.
	chosen   []int
	narrowed bool
}

func (ps *peers) len() int {
	if ps.narrowed {
		return len(ps.chosen)
	}
	return ps.run.Len() + ps.links.Len()
}

// index returns the place of relationship i in the run.
func (ps *peers) index(i int) int {
	if ps.narrowed {
		return ps.chosen[i]
	}
	return i
}

// peersOf reports false if the object's list is wanted, or the pass has ended. Unless the target is
// nil, it may leave out peers on which that cannot hold.
func (p *Pass) peersOf(o *object, kind *plan.Kind, target *plan.Relation) (ps peers, ok bool) {
	if !p.reader.Holds(kind) {
		ps.run, ok = p.resourceRun(o, kind)
		return ps, ok
	}
	if p.hasFewLinks(o) {
		if ps.links = p.reader.Run(o.links, kind); ps.links.Len() > 0 && p.narrows(target) {
			p.reader.Foresee(ps.links, target)
		}
		return ps, true
	}
	if !p.narrows(target) {
		target = nil
	}
	ps.links = p.reader.LongRun(o.vertex, kind, target)
	return ps, p.ended == nil
}

// hasFewLinks reports whether an object has so few in the skeleton that they have all been read.
func (p *Pass) hasFewLinks(o *object) bool {
	if !o.read {
		if o.vertex == 0 {
			o.vertex = p.reader.Find(o.id)
		}
		o.links, o.few = p.reader.Few(o.vertex)
		o.read = true
	}
	return o.few
}

// lacks reports whether the skeleton plainly shows that an object has no relationships of some kinds.
func (p *Pass) lacks(o *object, kinds []*plan.Kind) bool {
	for _, kind := range kinds {
		if !p.reader.Holds(kind) || !p.hasFewLinks(o) || p.reader.Run(o.links, kind).Len() > 0 {
			return false
		}
	}
	return true
}

func (ps *peers) edge(i int) skeleton.Edge {
	if i < ps.links.Plain.Len() {
		return ps.links.Plain.At(i)
	}
	return ps.links.Guarded[i-ps.links.Plain.Len()].Edge
}

// subject returns the object that relationship i leads to.
func (p *Pass) subject(ps *peers, i int) object {
	if ps.run.Len() > 0 {
		return object{id: ps.run.ID(ps.index(i))}
	}
	return p.numbered(p.reader.Target(ps.edge(i)))
}

func (p *Pass) numbered(vertex skeleton.Vertex) object {
	return object{id: p.reader.ID(vertex), vertex: vertex}
}

// terms tells whether relationship i has expired, and whether it has a condition.
func (ps *peers) terms(i int, now tuple.Time) (expired, conditional bool) {
	if ps.run.Len() > 0 {
		return ps.run.Terms(ps.index(i), now)
	}
	payload := ps.payload(i)
	return payload.ExpiredAt(now), payload.Caveat != ""
}

func (ps *peers) payload(i int) tuple.Payload {
	switch {
	case ps.run.Len() > 0:
		return ps.run.Payload(ps.index(i))
	case i < ps.links.Plain.Len():
		return tuple.Payload{}
	}
	return ps.links.Guarded[i-ps.links.Plain.Len()].Payload
}

// guard evaluates whether relationship i is in force.
func (p *Pass) guard(ps *peers, i int) value {
	switch expired, conditional := ps.terms(i, p.view.Time); {
	case expired:
		return no
	case !conditional:
		return yes
	}
	return p.condition(ps.payload(i))
}
