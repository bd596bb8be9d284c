package eval

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// lazyList is a list that is looked up when it is first needed.
type lazyList struct {
	list          list.List
	looked, found bool
}

// object is an object under evaluation. Its relations share one lookup of its list.
type object struct {
	id ident.ID
	// entry is the relation that the walk came to it for.
	entry *plan.Relation
	lazyList
	// tags has a bit for each run in the list, since most that are sought are absent.
	tags uint64
	// vertex is its number in the skeleton, if that is known. Once read is set, links is what it has there, if those are few.
	vertex    skeleton.Vertex
	read, few bool
	links     skeleton.Links
}

func (p *Pass) lookUp(ref list.Ref) lazyList {
	l, ok := p.fetched.Get(ref.Key())
	if !ok {
		l, ok = p.view.Get(ref)
	}
	return lazyList{list: l, looked: true, found: ok}
}

// resourceRun returns the object's relationships of one kind, or false if its list is wanted.
func (p *Pass) resourceRun(o *object, kind *plan.Kind) (list.Run, bool) {
	if !o.looked {
		if o.lazyList = p.lookUp(list.RefOf(list.Resource, kind.Relation.Type, o.id)); !o.found {
			p.wantObject(o, kind.Relation.Type)
		}
		for rest := o.list; len(rest) > 0; {
			var run list.Run
			run, rest = rest.Next()
			o.tags |= 1 << (run.Tag() % 64)
		}
	}
	if !o.found {
		p.stall()
	}
	if o.tags&(1<<(kind.Tag%64)) == 0 {
		return list.Run{}, o.found
	}
	return o.list.Find(kind.Tag), true
}

func (p *Pass) subjectList() (list.List, bool) {
	if !p.held.looked {
		if p.held = p.lookUp(list.RefOf(list.Subject, p.query.SubjectType, p.query.Subject)); !p.held.found {
			p.wants = append(p.wants, Want{Name: list.Name{Side: list.Subject, Type: p.query.SubjectType, ID: p.query.Subject}})
		} else {
			p.held.list = p.query.Assumed.SubjectList(p.query.Subject, p.held.list)
		}
	}
	return p.held.list, p.held.found
}

// relation evaluates whether the subject is in one relation or permission of an object.
func (p *Pass) relation(o *object, r *plan.Relation) value {
	isStored := !p.query.Assumed.touches(o)
	if o.found && o.tags&r.Tags == 0 && r.Tags != 0 && p.usable && isStored {
		return no // The object has no such relationships.
	}
	// Direct members cannot lead back here, so they need not be remembered.
	if r.Expr == nil && isStored && p.lacks(o, r.Usersets) && !p.isSubject(o, r) {
		return p.direct(o, r)
	}
	if p.exhausted() {
		return wanted
	}
	index, first := p.memo.enter(o.id, r, p.current)
	switch {
	case !first:
		return p.revisit(index)
	case p.nesting >= maxNesting:
		p.postponed = append(p.postponed, index)
		return p.revisit(index)
	}
	return p.visit(o, index)
}

func (p *Pass) visit(o *object, index int32) value {
	r, parent := p.memo.visits[index].Relation, p.current
	p.steps++
	p.current = index
	p.nesting++
	var v value
	switch union, solved := p.enter(o, r); {
	case p.isSubject(o, r):
		v = yes
	case p.knows(o, r):
		v = p.recall(o, r)
	case p.searches(r) && !p.reader.Excludes(r):
		v = p.searchObject(o, r)
	case solved:
		v = p.union(union, (*Pass).anyFar)
	case r.Expr != nil:
		v = p.expression(o, r.Expr)
	default:
		if v = p.direct(o, r); v != yes {
			v = p.or(v, p.usersets(o, r))
		}
	}
	p.nesting--
	p.current = parent
	visit := &p.memo.visits[index]
	if visit.value != no {
		p.closeLoop(visit.value, v)
	}
	visit.value, visit.busy = v, false
	return v
}

// isSubject reports whether the subject is this very userset, which is a member of itself.
func (p *Pass) isSubject(o *object, r *plan.Relation) bool {
	return r == p.query.SubjectRelation && o.id == p.query.Subject
}

// revisit returns the value of an earlier visit. One that has not ended, because it lies on a
// cycle or was postponed, is stood in for by a gate that gets its input when it does.
func (p *Pass) revisit(index int32) value {
	visit := &p.memo.visits[index]
	if visit.busy && visit.value == no {
		visit.value = p.openLoop()
		visit.loop = visit.value
	}
	return visit.value
}

func (p *Pass) expression(o *object, e *plan.Expr) value {
	if e.Dead != nil && p.query.Permission.DeadBan != nil {
		return p.dead(o, e.Dead)
	}
	switch e.Op {
	case schema.OpRef:
		return p.relation(o, e.Ref)
	case schema.OpUnion:
		v := no
		for i := 0; i < len(e.Args) && v != yes; i++ {
			v = p.or(v, p.expression(o, e.Args[i]))
		}
		return v
	case schema.OpIntersect:
		v := yes
		for i := 0; i < len(e.Args) && v != no; i++ {
			v = p.and(v, p.expression(o, e.Args[i]))
		}
		return v
	case schema.OpExclude:
		v := p.expression(o, e.Args[0])
		if v == no || p.query.Lenient {
			return v
		}
		return p.and(v, p.not(p.expression(o, e.Args[1])))
	case schema.OpArrow:
		v := no
		for i := 0; i < len(e.Steps) && v != yes; i++ {
			v = p.or(v, p.any(o, e.Steps[i].Kind, e.Steps[i].Target))
		}
		return v
	case schema.OpArrowAll:
		return p.all(o, e.Steps)
	case schema.OpSelf:
		if p.query.SubjectRelation == nil && o.id == p.query.Subject {
			return yes
		}
	case schema.OpNil:
	}
	return no
}

// dead evaluates an arrow that leads nowhere, for a permission that subtracts one. Nobody knows what it was meant to
// lead to, so it is false only if the object is seen to have nothing on its left.
func (p *Pass) dead(o *object, arrow *plan.DeadArrow) value {
	for _, kind := range slices.Concat(arrow.Via.Direct, arrow.Via.Usersets) {
		if !kind.Listed() || (p.query.Assumed.touches(o) && p.query.Assumed.runOf(o, kind).Len() > 0) {
			return p.doubt(nil, arrow.Err())
		}
		run, ok := p.resourceRun(o, kind)
		if !ok {
			return wanted
		}
		if run.Len() > 0 || run.Overflowed() {
			return p.doubt(nil, arrow.Err())
		}
	}
	return no
}

// any evaluates whether target holds on some subject of the object's relationships of one kind.
func (p *Pass) any(o *object, kind *plan.Kind, target *plan.Relation) value {
	if p.query.Assumed.touches(o) {
		return p.anyWithAssumed(o, kind, target)
	}
	return p.anyStored(o, kind, target)
}

func (p *Pass) anyStored(o *object, kind *plan.Kind, target *plan.Relation) value {
	ps, ok := p.peersOf(o, kind, target)
	if !ok {
		return wanted
	}
	return p.anyFar(&ps, target)
}

func (p *Pass) anyOf(ps *peers, target *plan.Relation) value {
	if ps.run.Len() > 1 && p.narrows(target) {
		ps.chosen, ps.narrowed = p.reader.NarrowList(ps.run, target)
	}
	switch {
	case ps.len() == 0:
		return no
	case p.searches(target):
		return p.searchPeers(ps, target)
	case !p.mayHold(ps, target):
		return no
	}
	v, first := no, p.firstPeer(ps)
	for i := 0; i < ps.len() && v != yes && !p.exhausted(); i++ {
		v = p.or(v, p.follow(ps, (first+i)%ps.len(), target))
	}
	return v
}

// all evaluates whether an arrow has subjects, and its target holds on each.
func (p *Pass) all(o *object, steps []plan.Step) value {
	v, some := yes, false
	for _, step := range steps {
		ps, ok := p.peersOf(o, step.Kind, nil)
		if !ok {
			return wanted
		}
		if p.query.Assumed.touches(o) {
			p.assumePeers(&ps, o, step.Kind)
		}
		for i := 0; i < ps.len() && v != no && !p.exhausted(); i++ {
			if expired, _ := ps.terms(i, p.view.Time); !expired {
				v, some = p.and(v, p.follow(&ps, i, step.Target)), true
			}
		}
	}
	if !some {
		return no
	}
	return v
}

// follow evaluates target on the subject of one relationship. A type that lacks it has a nil target.
func (p *Pass) follow(ps *peers, i int, target *plan.Relation) value {
	p.steps++
	if target == nil || (ps.run.Len() == 0 && p.sought && p.reader.RulesOut(p.reader.Target(ps.edge(i)), target)) {
		return no
	}
	guard := p.guard(ps, i)
	if guard == no {
		return no
	}
	o := p.subject(ps, i)
	if o.vertex != 0 && p.held.looked && !p.held.found {
		return wanted // The skeleton would lead to no other list to want.
	}
	return p.and(guard, p.relation(&o, target))
}

// direct evaluates whether a relationship names the subject itself, or its type's wildcard.
func (p *Pass) direct(o *object, r *plan.Relation) value {
	v := no
	for _, kind := range r.Direct {
		if kind.Subject == p.query.SubjectType && p.query.SubjectRelation == nil && v != yes {
			v = p.or(v, p.names(o, kind))
		}
	}
	return v
}

func (p *Pass) names(o *object, kind *plan.Kind) value {
	var ps peers
	var ok bool
	sought := p.query.Subject
	switch {
	case p.query.Assumed.touches(o) && p.query.Assumed.names(o, kind, sought):
		return yes
	case kind.Wildcard:
		ps, ok = p.peersOf(o, kind, nil)
	case kind.Held && p.subjectNumbered:
		return p.membership(o, kind)
	case kind.Held:
		var held list.List
		held, ok = p.subjectList()
		ps.run, sought = held.Find(kind.Tag), o.id
	default:
		ps.run, ok = p.resourceRun(o, kind)
	}
	if ps.run.Overflowed() && kind.Walked {
		ps.run, ok = p.resourceRun(o, kind)
		sought = p.query.Subject
	} else if ps.run.Overflowed() {
		ps.run, ok = p.probe(o, kind)
		sought = p.query.Subject
	}
	switch {
	case !ok:
		return wanted
	case ps.len() == 0:
		return no
	case kind.Wildcard:
		return p.guard(&ps, 0)
	}
	if i, found := ps.run.Search(sought); found {
		return p.guard(&ps, i)
	}
	return no
}

func (p *Pass) probe(o *object, kind *plan.Kind) (list.Run, bool) {
	name := list.Name{
		Side: list.Probe, Type: kind.Relation.Type, ID: o.id,
		Kind: kind, SubjectID: p.query.Subject, SubjectName: p.query.SubjectName,
	}
	if l, ok := p.fetched.Get(name.Key()); ok {
		return l.Find(kind.Tag), true
	}
	l, ok := p.view.Probe(name)
	if !ok {
		p.wantProbe(name)
	}
	return l.Find(kind.Tag), ok
}

// wantProbe wants a probe, or a wider list in place of many. Each widening makes that list four times as costly, and so
// takes four times the probes.
func (p *Pass) wantProbe(name list.Name) {
	widening := p.fetched.widening
	if !isForSubjectList(Want{Name: name}) || p.view.MaxProbes == 0 || widening == list.MostWidening {
		p.wants = append(p.wants, Want{Name: name})
		return
	}
	p.lackedProbes++
	switch most := widening.Of(p.view.MaxProbes); {
	case p.lackedProbes <= most:
		p.wants = append(p.wants, Want{Name: name})
	case p.lackedProbes == most+1:
		wider := list.Name{Side: list.Subject, Type: p.query.SubjectType, ID: p.query.Subject, Widening: widening + 1}
		p.wants = append(slices.DeleteFunc(p.wants, isForSubjectList), Want{Name: wider})
	}
}

// isForSubjectList reports whether a want is a probe that stands in for an overflowed run of the subject's list.
func isForSubjectList(want Want) bool { return want.Side == list.Probe && want.Kind.Held }

// usersets evaluates whether the subject is in a userset that the relation names.
func (p *Pass) usersets(o *object, r *plan.Relation) value {
	v := no
	for i := 0; i < len(r.Usersets) && v != yes; i++ {
		v = p.or(v, p.any(o, r.Usersets[i], r.Usersets[i].Userset))
	}
	return v
}

// membership is names, for a subject that is numbered.
func (p *Pass) membership(o *object, kind *plan.Kind) value {
	if o.vertex == 0 {
		o.vertex = p.reader.Find(o.id)
	}
	switch payload, found := p.reader.Membership(o.vertex, kind); {
	case !found || payload.ExpiredAt(p.view.Time):
		return no
	case payload.Caveat != "":
		return p.condition(payload)
	}
	return yes
}
