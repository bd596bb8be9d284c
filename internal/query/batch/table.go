package batch

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// A table is compiled as checks ask for permissions, so these bound its size and the time that one check spends on it.
// Whatever lies beyond is left to the exact walk.
const (
	unionBits                  = 13
	maxUnions, maxUnionsAtOnce = 1 << unionBits, 1 << 9
	maxUnionParts              = 256
	maxTableLane               = 63
)

// action is the index of a union, above what must be done on reaching an object in it. Zero is nothing.
type action uint32

const (
	// tests is set if the subject's own relationships may put it in the union.
	tests action = 1 << iota
	// descends is set if the object's links matter, and gated if they do so through gates.
	descends
	gated
	// nests is set if it is a group that can be searched from both ends.
	nests
	// bounded is set if whoever is in it is in a nested set of the same object.
	bounded
	// lacks is set if the graph does not have those links. The object's list has.
	lacks
	// These stand alone. A link proves its goal if it leads to everyone, or names the subject. Or else it cannot be decided.
	proves
	names
	undecidable
	// bars stands for a link of what an exclusion takes away.
	bars

	actionBits = iota

	anyAction = ^action(0)
)

func (a action) isGated() bool { return a&gated != 0 }
func (a action) isPlain() bool { return a&(gated|lacks|undecidable) == 0 }

func (a action) index() uint32 { return uint32(a >> actionBits) }

// union is a set of one object, for subjects of one type, with all references to its other relations resolved.
type union struct {
	// byLane has the action for each lane of the object's links, and lanes a bit for each that is not zero.
	byLane *laneActions
	lanes  uint64
	// groupMask is all ones for a group and otherwise zero, since a branch could not be predicted.
	groupMask int
	// held are the kinds that the subject's side is tested for.
	held  []skeleton.HeldKind
	gates []gate
	// isGate is set if it is nothing but an intersection or an exclusion. An exclusion equals its first operand on most objects.
	// The others are set too if the operands that are looked at first have no gates and lack no links. For such an exclusion,
	// byLane has the actions of the first operand, and bars in the lanes of the second.
	isGate, isPlainIntersection, isPlainExclusion bool
	// chained is set if the first operand of one of its gates links to more gates, so that their goals can multiply.
	chained bool
	// A check remembers its visits to the union once its budget is below this, and it has made more than so many others.
	forgottenBudget, forgottenVisits int
	// byTag has the actions for the runs of the object's list. One that names subjects may lead to a union as well.
	byTag tagActions
	// relation is set if the union is just that.
	relation *plan.Relation
	// group is the set that a search from both ends begins with, if it is a group.
	group skeleton.SetIndex
	// lacksMembers is set if, but for its gates, it leads to a kind whose member links are not whole.
	lacksMembers bool
}

// actions returns those of the lanes, up to the last that has one.
func (u *union) actions() []action {
	if u.lanes == 0 {
		return nil
	}
	return u.byLane[:bits.Len64(u.lanes)]
}

// laneActions ends with a zero, which stands for all higher lanes.
type laneActions [maxTableLane + 2]action

func (t *laneActions) get(l skeleton.Lane) action { return t[min(l, maxTableLane+1)] }

type tagAction struct {
	tag    plan.Tag
	action action
}

// tagActions is a hash table that is probed linearly. Its length is a power of two, and it has an empty cell.
type tagActions []tagAction

func newTagActions(all []tagAction) tagActions {
	const cellsForEach = 4
	t := make(tagActions, 1<<bits.Len(uint(cellsForEach*len(all))))
	for _, a := range all {
		c := t.cell(a.tag)
		*c = tagAction{a.tag, c.action | a.action}
	}
	return t
}

func (t tagActions) cell(tag plan.Tag) *tagAction {
	for i := int(tag); ; i++ {
		if c := &t[i&(len(t)-1)]; min(c.tag^tag, c.tag) == 0 { // One branch serves both a hit and a miss.
			return c
		}
	}
}

func (t tagActions) get(tag plan.Tag) action { return t.cell(tag).action }
func (t tagActions) isEmpty() bool           { return len(t) == 1 }

// gate is a part of a union that is no union itself.
type gate struct {
	role role
	// The operands are on the same object. For a conjunction, the first has the arrow's links, which must all hold.
	first, second action
}

var roles = map[schema.Op]role{schema.OpIntersect: intersected, schema.OpExclude: excluded}

// start is how a check of one permission begins.
type start struct {
	action action
	// listed is set if it needs the resource's list, and lacksMembers if the graph's links cannot stand for the subject's.
	listed, lacksMembers bool
}

// table is a layout's schema as an automaton: a union and the lane of a link give the next union.
type table struct {
	layout *skeleton.Layout
	unions []union
	known  map[unionKey]action
	starts map[startKey]start
	// recent spares most checks the map.
	recent [16]struct {
		startKey
		start
	}
	// limit is the number of unions at which the present compilation stops.
	limit     int
	flattener plan.Flattener
}

type startKey struct {
	permission *plan.Relation
	subject    *plan.Type
}

// sought is a type of subject, and where a union looks for those that are directly in it.
type sought struct {
	*plan.Type
	// inList is set on the resource of a check, whose own list serves for the kinds that it retains.
	inList bool
}

func (s sought) holds(k *plan.Kind) bool {
	isInList := s.inList && k.Retained
	return k.Held && !isInList
}

// unionKey names the union of some relations, or an expression without its first so many operands.
type unionKey struct {
	subject   sought
	relations string
	expr      *plan.Expr
	skipped   int
}

func (t *table) use(l *skeleton.Layout) {
	if t.layout != l {
		*t = table{layout: l, unions: make([]union, 1), known: map[unionKey]action{}, starts: map[startKey]start{}}
	}
}

func (t *table) start(permission *plan.Relation, subject *plan.Type) start {
	key, recent := startKey{permission, subject}, &t.recent[permission.Index%uint32(len(t.recent))]
	if recent.startKey == key {
		return recent.start
	}
	s, known := t.starts[key]
	if !known {
		t.limit = min(len(t.unions)+maxUnionsAtOnce, maxUnions)
		known := len(t.unions)
		s.action = t.ofRelations(sought{subject, permission.Type.Retains}, permission)
		for i := known; i < len(t.unions); i++ {
			t.lookAhead(&t.unions[i])
		}
		t.noteNeeds(&s, s.action, map[action]bool{})
		t.starts[key] = s
	}
	recent.startKey, recent.start = key, s
	return s
}

// noteNeeds goes through the unions of the resource itself.
func (t *table) noteNeeds(s *start, a action, seen map[action]bool) {
	if seen[a] {
		return
	}
	seen[a] = true
	u := &t.unions[a.index()]
	s.listed = s.listed || a&lacks != 0
	s.lacksMembers = s.lacksMembers || u.lacksMembers
	for _, g := range u.gates {
		t.noteNeeds(s, g.first, seen)
		t.noteNeeds(s, g.second, seen)
	}
}

func (t *table) ofRelations(subject sought, relations ...*plan.Relation) action {
	slices.SortFunc(relations, func(a, b *plan.Relation) int { return int(a.Index) - int(b.Index) })
	relations = slices.Compact(relations)
	var indexes []byte
	for _, r := range relations {
		indexes = binary.LittleEndian.AppendUint32(indexes, r.Index)
	}
	return t.compile(unionKey{subject: subject, relations: string(indexes)}, func(p *unionParts) {
		for _, r := range relations {
			t.flattener.AddRelation(r)
		}
		p.bounded = !slices.ContainsFunc(relations, func(r *plan.Relation) bool { return !t.layout.Sets[r.Index].Bounded })
		if len(relations) == 1 {
			p.relation = relations[0]
		}
		if len(relations) == 1 && t.layout.Sets[relations[0].Index].Nested {
			p.group = relations[0]
		}
	})
}

// ofOperands compiles an expression's operands from one on, which are intersected.
func (t *table) ofOperands(subject sought, e *plan.Expr, skipped int) action {
	if skipped == len(e.Args)-1 {
		return t.ofExpr(subject, e.Args[skipped])
	}
	return t.compile(unionKey{subject: subject, expr: e, skipped: skipped}, func(p *unionParts) {
		p.gates = append(p.gates, operands{e, skipped})
	})
}

func (t *table) ofExpr(subject sought, e *plan.Expr) action {
	if e.Op == schema.OpRef {
		return t.ofRelations(subject, e.Ref)
	}
	return t.compile(unionKey{subject: subject, expr: e}, func(*unionParts) { t.flattener.Add(e) })
}

// ofAll compiles the links of an arrow that must all hold. One to a type that lacks the target holds for nobody.
func (t *table) ofAll(subject sought, e *plan.Expr) action {
	return t.compile(unionKey{subject: subject, expr: e, skipped: -1}, func(*unionParts) { t.flattener.Open(e) })
}

// compile returns the action of a union. It is known before the unions that it leads to are, since those may lead back.
func (t *table) compile(key unionKey, gather func(*unionParts)) action {
	if a, known := t.known[key]; known {
		return a
	}
	p := unionParts{subject: key.subject, targets: map[*plan.Kind][]*plan.Relation{}}
	if len(t.unions) >= t.limit {
		return undecidable
	}
	t.flattener.Begin(maxUnionParts)
	if gather(&p); t.flattener.Left() < 0 || !p.add(&t.flattener.Union) {
		t.known[key] = undecidable
		return undecidable
	}
	a := action(len(t.unions))<<actionBits | t.flagsOf(&p)
	t.known[key], t.unions = a, append(t.unions, union{})
	u := t.build(&p)
	t.unions[a.index()] = u
	return a
}

func (t *table) isInTable(k *plan.Kind) bool {
	l := &t.layout.Kinds[k.Index]
	return l.Held && l.Along[skeleton.Down] <= maxTableLane
}

func (t *table) flagsOf(p *unionParts) (a action) {
	for _, k := range p.direct {
		switch {
		case p.subject.holds(k):
			a |= tests
		case k.Wildcard && t.isInTable(k):
			a |= descends
		default:
			a |= descends | lacks
		}
	}
	for _, k := range p.walked {
		a |= descends
		if !t.isInTable(k) {
			a |= lacks
		}
	}
	if len(p.gates) > 0 {
		a |= descends | gated
	}
	if p.group != nil {
		a |= nests
	}
	if p.bounded {
		a |= bounded
	}
	return a
}

func (t *table) build(p *unionParts) (u union) {
	var byTag []tagAction
	u.byLane = new(laneActions)
	link := func(k *plan.Kind, a action) {
		byTag = append(byTag, tagAction{k.Tag, a})
		if l := t.layout.Kinds[k.Index].Along[skeleton.Down]; t.isInTable(k) && a != names {
			u.byLane[l], u.lanes = a, u.lanes|1<<l
		}
	}
	for _, k := range p.direct {
		switch {
		case p.subject.holds(k):
			u.held = append(u.held, t.layout.HeldKind(k))
			u.lacksMembers = u.lacksMembers || !t.layout.Kinds[k.Index].Whole.Has(skeleton.Member)
		case k.Wildcard:
			link(k, proves)
		default:
			link(k, names)
		}
	}
	for _, k := range p.walked {
		u.lacksMembers = u.lacksMembers || slices.ContainsFunc(p.targets[k], func(r *plan.Relation) bool { return t.layout.LacksMembers[r.Index] })
		link(k, t.ofRelations(sought{Type: p.subject.Type}, p.targets[k]...))
	}
	u.byTag = newTagActions(byTag)
	for _, g := range p.gates {
		if g.expr.Op == schema.OpArrowAll {
			u.gates = append(u.gates, gate{role: conjunction, first: t.ofAll(p.subject, g.expr)})
		} else {
			e := absorbed(g.expr)
			u.gates = append(u.gates, gate{roles[e.Op], t.ofExpr(p.subject, e.Args[g.skipped]), t.ofOperands(p.subject, e, g.skipped+1)})
		}
	}
	u.isGate = len(u.gates) == 1 && len(p.direct)+len(p.walked) == 0 && u.gates[0].role != conjunction
	if u.relation = p.relation; p.group != nil {
		u.group, u.groupMask = skeleton.SetIndex(p.group.Index), -1
	}
	return u
}

// lookAhead completes a union by those of its operands, once all have been built.
func (t *table) lookAhead(u *union) {
	u.chained = slices.ContainsFunc(u.gates, func(g gate) bool { return t.linksTo(g.first, action.isGated) })
	if u.isGate {
		g := u.gates[0]
		isPlain := g.first.isPlain() && g.first&nests == 0
		u.isPlainIntersection, u.isPlainExclusion = isPlain && g.role == intersected, isPlain && g.role == excluded && g.second.isPlain()
	}
	if u.isPlainExclusion {
		*u.byLane = *t.unions[u.gates[0].first.index()].byLane
		for l, a := range t.unions[u.gates[0].second.index()].actions() {
			if a != 0 {
				u.byLane[l] = bars
			}
		}
	}
	switch {
	case u.groupMask != 0 || (u.chained && u.isPlainIntersection): // Effort bounds the descent of groups, and such a gate is shared.
		u.forgottenBudget = math.MinInt
	case u.chained:
		u.forgottenBudget = descentLinks - forgottenGatedLinks
	default:
		u.forgottenBudget, u.forgottenVisits = descentLinks-forgottenLinks, forgottenVisits
	}
}

// linksTo reports whether one of a union's lanes has a wanted action.
func (t *table) linksTo(from action, wanted func(action) bool) bool {
	return slices.ContainsFunc(t.unions[from.index()].actions(), wanted)
}

// unionParts is what a union is made of, for its subjects.
type unionParts struct {
	subject sought
	// direct holds the kinds that name such subjects, and walked those that lead to the targets.
	direct, walked  []*plan.Kind
	targets         map[*plan.Kind][]*plan.Relation
	gates           []operands
	relation, group *plan.Relation
	bounded         bool
}

type operands struct {
	expr    *plan.Expr
	skipped int
}

// add reports false if the union has a part that a table cannot express.
func (p *unionParts) add(u *plan.Union) bool {
	p.direct = slices.DeleteFunc(u.Direct, func(k *plan.Kind) bool { return k.Subject != p.subject.Type })
	for _, s := range u.Steps {
		if !slices.Contains(p.walked, s.Kind) {
			p.walked = append(p.walked, s.Kind)
		}
		if s.Target != nil {
			p.targets[s.Kind] = append(p.targets[s.Kind], s.Target)
		}
	}
	for _, g := range u.Gates {
		p.gates = append(p.gates, operands{expr: g})
	}
	return !slices.ContainsFunc(p.walked, func(k *plan.Kind) bool { return k.Wildcard }) &&
		!slices.ContainsFunc(u.Gates, func(g *plan.Expr) bool { return g.Op == schema.OpSelf })
}
