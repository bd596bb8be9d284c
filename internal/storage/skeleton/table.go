package skeleton

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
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
	// meets is set if it is a group that can be searched from both ends.
	meets
	// bounded is set if whoever is in it is in a nested set of the same object.
	bounded
	// lacks is set if the graph does not have those links. The object's list has.
	lacks
	// These stand alone. A link proves its goal if it leads to everyone, or names the subject. Or else it cannot be decided.
	proves
	names
	undecidable

	actionBits = iota
)

func (a action) isGated() bool { return a&gated != 0 }
func (a action) index() uint32 { return uint32(a >> actionBits) }

// union is a set of one object, for subjects of one type, with all references to its other relations resolved.
type union struct {
	// byLane has the action for each lane of the object's links, and a last zero for all higher ones.
	byLane []action
	// held are the kinds that the subject's side is tested for.
	held  []heldKind
	gates []gate
	// isExclusion is set if it is nothing but one, whose operands have no gates and lack no links. It then equals the first on most objects.
	isExclusion bool
	// chained is set if the first operand of one of its gates links to more gates, so that their goals can multiply.
	chained bool
	// byTag has the actions for the runs of the object's list. One that names subjects may lead to a union as well.
	byTag tagActions
	// group is the set that a search from both ends begins with.
	group setIndex
	// lacksMembers is set if, but for its gates, it leads to a kind whose member links are not whole.
	lacksMembers bool
}

type heldKind struct {
	tag  plan.Tag
	lane lane
}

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
		if c := &t[i&(len(t)-1)]; c.tag == tag || c.tag == 0 {
			return c
		}
	}
}

func (t tagActions) get(tag plan.Tag) action { return t.cell(tag).action }
func (t tagActions) isEmpty() bool           { return len(t) == 1 }

// gate is a part of a union that is no union itself.
type gate struct {
	operator schema.Op
	// The operands are on the same object. For OpArrowAll, the first has the arrow's links, which must all hold.
	first, second action
}

// start is how a check of one permission begins.
type start struct {
	action action
	// listed is set if it needs the resource's list, and lacksMembers if the graph's links cannot stand for the subject's.
	listed, lacksMembers bool
}

// table is a layout's schema as an automaton: a union and the lane of a link give the next union.
type table struct {
	layout *layout
	unions []union
	known  map[unionKey]action
	starts map[startKey]start
	// recent spares most checks the map.
	recent [16]struct {
		startKey
		start
	}
	// limit is the number of unions at which the present compilation stops.
	limit int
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

func (t *table) use(l *layout) {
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
		s.action = t.ofRelations(sought{subject, permission.Type.Retains}, permission)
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
			p.addRelation(r)
		}
		p.bounded = !slices.ContainsFunc(relations, func(r *plan.Relation) bool { return !t.layout.sets[r.Index].bounded })
		if len(relations) == 1 && t.layout.sets[relations[0].Index].nested {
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
	return t.compile(unionKey{subject: subject, expr: e}, func(p *unionParts) { p.add(e) })
}

// ofAll compiles the links of an arrow that must all hold. One to a type that lacks the target holds for nobody.
func (t *table) ofAll(subject sought, e *plan.Expr) action {
	return t.compile(unionKey{subject: subject, expr: e, skipped: -1}, func(p *unionParts) {
		for _, s := range e.Steps {
			p.addStep(s.Kind, s.Target)
		}
	})
}

// compile returns the action of a union. It is known before the unions that it leads to are, since those may lead back.
func (t *table) compile(key unionKey, gather func(*unionParts)) action {
	if a, known := t.known[key]; known {
		return a
	}
	p := unionParts{subject: key.subject, left: maxUnionParts, met: map[*plan.Relation]bool{}, targets: map[*plan.Kind][]*plan.Relation{}}
	if len(t.unions) >= t.limit {
		return undecidable
	}
	gather(&p)
	if p.left < 0 {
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
	l := &t.layout.kinds[k.Index]
	return l.held && l.along[down] <= maxTableLane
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
		a |= meets
	}
	if p.bounded {
		a |= bounded
	}
	return a
}

func (t *table) build(p *unionParts) (u union) {
	var byTag []tagAction
	link := func(k *plan.Kind, a action) {
		byTag = append(byTag, tagAction{k.Tag, a})
		if l := t.layout.kinds[k.Index].along[down]; t.isInTable(k) && a != names {
			u.byLane = extended(u.byLane, l)
			u.byLane[l] = a
		}
	}
	for _, k := range p.direct {
		switch {
		case p.subject.holds(k):
			u.held = append(u.held, t.layout.heldKind(k))
			u.lacksMembers = u.lacksMembers || !t.layout.kinds[k.Index].whole.has(member)
		case k.Wildcard:
			link(k, proves)
		default:
			link(k, names)
		}
	}
	for _, k := range p.walked {
		u.lacksMembers = u.lacksMembers || slices.ContainsFunc(p.targets[k], func(r *plan.Relation) bool { return t.layout.lacksMembers[r.Index] })
		link(k, t.ofRelations(sought{Type: p.subject.Type}, p.targets[k]...))
	}
	u.byLane, u.byTag = append(u.byLane, 0), newTagActions(byTag)
	for _, g := range p.gates {
		if g.expr.Op == schema.OpArrowAll {
			u.gates = append(u.gates, gate{operator: g.expr.Op, first: t.ofAll(p.subject, g.expr)})
		} else {
			u.gates = append(u.gates, gate{g.expr.Op, t.ofExpr(p.subject, g.expr.Args[g.skipped]), t.ofOperands(p.subject, g.expr, g.skipped+1)})
		}
	}
	u.chained = slices.ContainsFunc(u.gates, func(g gate) bool { return t.linksTo(g.first, action.isGated) })
	if len(u.gates) == 1 && len(p.direct)+len(p.walked) == 0 {
		g := u.gates[0]
		u.isExclusion = g.operator == schema.OpExclude && (g.first|g.second)&(gated|lacks|undecidable) == 0 && g.first&meets == 0
	}
	if p.group != nil {
		u.group = setIndex(p.group.Index)
	}
	return u
}

// linksTo reports whether one of a union's lanes has a wanted action.
func (t *table) linksTo(from action, wanted func(action) bool) bool {
	return slices.ContainsFunc(t.unions[from.index()].byLane, wanted)
}

// unionParts is what a union is made of.
type unionParts struct {
	subject sought
	// direct holds the kinds that name such subjects, and walked those that lead to the targets.
	direct, walked []*plan.Kind
	targets        map[*plan.Kind][]*plan.Relation
	gates          []operands
	group          *plan.Relation
	bounded        bool

	met map[*plan.Relation]bool
	// left is negative once the union has too many parts, or one that a table cannot express.
	left int
}

type operands struct {
	expr    *plan.Expr
	skipped int
}

func (p *unionParts) addRelation(r *plan.Relation) {
	if p.met[r] {
		return
	}
	p.met[r] = true
	p.left -= len(r.Direct) + len(r.Usersets)
	if p.left < 0 {
		return
	}
	for _, k := range r.Direct {
		if k.Subject == p.subject.Type {
			p.direct = append(p.direct, k)
		}
	}
	for _, k := range r.Usersets {
		p.addStep(k, k.Userset)
	}
	if r.Expr != nil {
		p.add(r.Expr)
	}
}

func (p *unionParts) addStep(k *plan.Kind, target *plan.Relation) {
	if k.Wildcard {
		p.left = -1
	}
	if !slices.Contains(p.walked, k) {
		p.walked = append(p.walked, k)
	}
	if target != nil {
		p.targets[k] = append(p.targets[k], target)
	}
}

func (p *unionParts) add(e *plan.Expr) {
	p.left -= 1 + len(e.Steps)
	if p.left < 0 {
		return
	}
	switch e.Op {
	case schema.OpRef:
		p.addRelation(e.Ref)
	case schema.OpUnion:
		for _, arg := range e.Args {
			p.add(arg)
		}
	case schema.OpArrow:
		for _, s := range e.Steps {
			p.addStep(s.Kind, s.Target)
		}
	case schema.OpIntersect, schema.OpExclude, schema.OpArrowAll:
		p.gates = append(p.gates, operands{expr: e})
	case schema.OpSelf:
		p.left = -1
	case schema.OpNil:
	}
}
