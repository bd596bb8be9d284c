package eval

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// Assumed holds relationships that the checks of one request take as stored. It is safe for concurrent use, and nil is empty.
//
// Only a pass sees them, so no list, result or memo that outlives the check depends on them. They enter it in three ways:
//
//   - A walk looks here at each object that it visits.
//   - The subject's memberships join its list, so searches find them, and cost what they always do.
//   - A search would miss any other relationship of an inner object. If there is one, the pass walks every set.
type Assumed struct {
	// byResource has a list of all of each resource's, whatever their kinds.
	byResource map[ident.ID]list.List
	bySubject  map[ident.ID]*assumedMemberships
	isInner    bool
}

type assumedMemberships struct {
	edits []list.Edit
	// last has a stored list and what the edits made of it, since most of a request's checks have one subject.
	last atomic.Pointer[[2]list.List]
}

// keptListBytes bounds the stored lists that an Assumed keeps.
const keptListBytes = 4 << 10

// Assume takes relationships without conditions or expiry. It passes over those that the plan has no place for.
func Assume(p *plan.Plan, cluster *ident.Cluster, keys []tuple.Key) *Assumed {
	a := &Assumed{byResource: make(map[ident.ID]list.List, len(keys)), bySubject: map[ident.ID]*assumedMemberships{}}
	edits := make(map[ident.ID][]list.Edit, len(keys))
	for i := range keys {
		k := &keys[i]
		kind := p.Type(k.Resource.Type).Relation(k.Relation).Kind(k.Subject.Type, k.Subject.Relation, k.Subject.ID == tuple.Wildcard)
		if kind == nil {
			continue
		}
		resource, subject := cluster.OfBoth(&k.Resource, &k.Subject.Object)
		adding := func(id ident.ID) list.Edit {
			return list.Edit{Entry: list.Entry{Tag: kind.Tag, ID: id, Limit: math.MaxInt}}
		}
		edits[resource] = append(edits[resource], adding(subject))
		if kind.Held {
			if a.bySubject[subject] == nil {
				a.bySubject[subject] = new(assumedMemberships)
			}
			a.bySubject[subject].edits = append(a.bySubject[subject].edits, adding(resource))
		}
		if isMembership := kind.Held && !kind.Walked; kind.Relation.Type.Inner && !isMembership {
			a.isInner = true
		}
	}
	for resource, own := range edits {
		a.byResource[resource] = list.Apply(nil, nil, own)
	}
	return a
}

// SubjectList returns a subject's list with its assumed memberships.
func (a *Assumed) SubjectList(subject ident.ID, stored list.List) list.List {
	if !a.hasMemberships(subject) {
		return stored
	}
	m := a.bySubject[subject]
	if last := m.last.Load(); last != nil && bytes.Equal(last[0], stored) {
		return last[1]
	}
	joined := list.Apply(nil, stored, slices.Clone(m.edits))
	if len(stored)*len(a.bySubject) <= keptListBytes {
		m.last.Store(&[2]list.List{bytes.Clone(stored), joined})
	}
	return joined
}

func (a *Assumed) hasMemberships(subject ident.ID) bool {
	return a != nil && a.bySubject[subject] != nil
}

func (a *Assumed) barsSearches() bool { return a != nil && a.isInner }

func (a *Assumed) touches(o *object) bool { return a != nil && a.byResource[o.id] != nil }

func (a *Assumed) runOf(o *object, kind *plan.Kind) list.Run {
	return a.byResource[o.id].Find(kind.Tag)
}

// names reports whether one of the object's, of a kind, names a subject or is a wildcard.
func (a *Assumed) names(o *object, kind *plan.Kind, subject ident.ID) bool {
	run := a.runOf(o, kind)
	if kind.Wildcard {
		return run.Len() > 0
	}
	_, found := run.Search(subject)
	return found
}

// anyWithAssumed is any, for an object that has assumed relationships.
func (p *Pass) anyWithAssumed(o *object, kind *plan.Kind, target *plan.Relation) value {
	v := p.anyFar(&peers{run: p.query.Assumed.runOf(o, kind)}, target)
	if v == yes {
		return yes
	}
	return p.or(v, p.anyStored(o, kind, target))
}

// assumePeers adds an object's assumed relationships of a kind to its stored ones. Each replaces a stored twin, with its condition.
func (p *Pass) assumePeers(ps *peers, o *object, kind *plan.Kind) {
	edits := make([]list.Edit, ps.len())
	for i := range edits {
		edits[i].Entry = list.Entry{Tag: kind.Tag, ID: p.subject(ps, i).id, Payload: ps.payload(i), Limit: math.MaxInt}
	}
	p.steps += len(edits)
	edits = p.query.Assumed.byResource[o.id].AppendEdits(edits, func(plan.Tag) int { return math.MaxInt })
	*ps = peers{run: list.Apply(nil, nil, edits).Find(kind.Tag)}
}
