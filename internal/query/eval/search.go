package eval

import (
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/search"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// LinksPerStep is how many links a search follows in the time of one step of the walk.
const LinksPerStep = 4

// maxUndecidedSteps is what a pass spends on searches that leave ways, before it walks instead. Such a
// search is forgotten, so each of its ways may cost as much again, whereas a walk visits a set once.
const maxUndecidedSteps = 1 << 12

// quickStepBytes is the memory that a quick pass may take at once, for each of its steps.
// It may always take that of stepsPerPause.
const quickStepBytes = 1 << 10

// searching is how a pass hands the skeleton the sets that are unions, such as groups and most folders. They
// are most of what a check visits, and need no gate and no memory of the path.
type searching struct {
	reader search.Reader
	// usable is cleared if every set must be walked. Sought is set once the reader has the subject's list.
	usable, sought bool
	// ways is a stack of the ways that searches have left.
	ways []search.Way
	// undecidedSteps counts the steps of the searches that left any.
	undecidedSteps struct{ groups, others int }
	// guided is set once a search has been made to guide the walk, and trail holds what is left of its way, the next last.
	guided bool
	trail  []skeleton.Vertex
}

// Allows implements search.Budget.
func (s *spending) Allows(links int) bool {
	s.steps += links / LinksPerStep
	return !s.exhausted()
}

// Affords implements search.Budget. A pass that has no pauses is not charged, so it takes only as
// much as suits its steps.
func (s *spending) Affords(sizeBytes int) bool {
	if s.ended == nil && s.effort.Pause == nil && sizeBytes/quickStepBytes > max(s.effort.Steps, stepsPerPause) {
		s.ended = ErrTooLong
	}
	return s.pause() == nil
}

func (p *Pass) searches(r *plan.Relation) bool {
	return p.reader.Searches(r) && !p.fetched.searchesRanOut && *p.undecided(r) <= maxUndecidedSteps && p.seeks(r)
}

// undecided returns the steps that count against a relation. Groups have their own, since a walk of those costs most.
func (p *Pass) undecided(r *plan.Relation) *int {
	if p.reader.IsGroup(r) {
		return &p.undecidedSteps.groups
	}
	return &p.undecidedSteps.others
}

// seeks gives the reader the subject's list, if that is at hand, and reports whether the reader may be used for a relation.
func (p *Pass) seeks(r *plan.Relation) bool {
	p.sought = p.sought || (p.usable && p.subjectNumbered)
	if p.usable && !p.sought {
		held, found := list.List(nil), true
		if p.query.SubjectType.Holds {
			held, found = p.subjectList()
		}
		if p.sought = found; found {
			p.reader.Seek(p.query.SubjectType, p.query.Subject, held)
		}
	}
	return p.usable && p.reader.Knows(r)
}

// narrows reports whether the reader may be asked on which peers a target cannot hold. It takes nil.
func (p *Pass) narrows(target *plan.Relation) bool {
	return target != nil && p.reader.Narrows(target) && p.seeks(target) && p.sought
}

// searchObject evaluates a relation that the pass searches.
func (p *Pass) searchObject(o *object, r *plan.Relation) value {
	if !p.sought {
		return wanted
	}
	if p.reader.Begin(); o.vertex != 0 {
		p.reader.FromVertex(o.vertex, r)
	} else {
		p.reader.From(o.id, r)
	}
	return p.search(r)
}

// searchPeers evaluates whether target, which the pass searches, holds on any of the peers.
func (p *Pass) searchPeers(ps *peers, target *plan.Relation) value {
	if p.steps += ps.len() / LinksPerStep; !p.sought || p.exhausted() {
		return wanted
	}
	guarded := p.beginFrom(ps, target)
	v := p.search(target)
	for i := 0; guarded && i < ps.len() && v != yes && !p.exhausted(); i++ {
		if expired, conditional := ps.terms(i, p.view.Time); conditional && !expired {
			v = p.or(v, p.follow(ps, i, target))
		}
	}
	return v
}

// beginFrom begins a search from the peers that have no condition, and reports whether it has left out any.
func (p *Pass) beginFrom(ps *peers, target *plan.Relation) (guarded bool) {
	p.reader.Begin()
	for i := 0; i < ps.len() && !p.reader.Found(); i++ {
		switch expired, conditional := ps.terms(i, p.view.Time); {
		case expired || conditional:
			guarded = true
		case ps.run.Len() > 0:
			p.reader.From(ps.run.ID(ps.index(i)), target)
		default:
			p.reader.FromVertex(p.reader.Target(ps.edge(i)), target)
		}
	}
	return guarded
}

// mayHold reports false if a search shows that target, which must be walked, holds on none of the peers. Otherwise the
// walk tries the search's way first. A pass does this once, since each level would search the same sets again.
func (p *Pass) mayHold(ps *peers, target *plan.Relation) bool {
	if p.guided || p.fetched.searchesRanOut || !p.reader.Guides(target) || !p.seeks(target) || !p.sought {
		return true
	}
	p.guided, p.steps = true, p.steps+ps.len()/LinksPerStep
	guarded := p.beginFrom(ps, target)
	found, ways := p.reader.Search()
	p.trail = p.reader.AppendTrail(p.trail)
	return found || guarded || len(ways) > 0 || p.ended != nil
}

// firstPeer returns the peer that is next on the trail, or else zero.
func (p *Pass) firstPeer(ps *peers) int {
	for i := 0; len(p.trail) > 0 && i < ps.len(); i++ {
		next := p.trail[len(p.trail)-1]
		if (ps.run.Len() > 0 && ps.run.ID(ps.index(i)) == p.reader.ID(next)) || (ps.run.Len() == 0 && p.reader.Target(ps.edge(i)) == next) {
			p.trail = p.trail[:len(p.trail)-1]
			return i
		}
	}
	return 0
}

func (p *Pass) search(from *plan.Relation) value {
	before := p.steps
	found, ways := p.reader.Search()
	if !found && len(ways) > 0 {
		*p.undecided(from) += p.steps - before + len(ways)
	}
	switch {
	case found:
		return yes
	case p.ended != nil:
		return wanted
	}
	v, below := no, len(p.ways)
	p.ways = append(p.ways, ways...)
	for i := below; i < below+len(ways) && v != yes && !p.exhausted(); i++ {
		way, beyond := p.ways[i], yes
		if way.Relation != nil {
			o := object{id: way.ID}
			if way.Vertex != 0 {
				o = p.numbered(way.Vertex)
			}
			beyond = p.relation(&o, way.Relation)
		}
		if beyond != no && way.Caveat != "" {
			beyond = p.and(p.condition(way.Payload), beyond)
		}
		v = p.or(v, beyond)
	}
	clear(p.ways[below:])
	p.ways = p.ways[:below]
	return v
}
