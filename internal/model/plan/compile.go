package plan

import (
	"hash/crc32"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/schema"
)

// Tags are drawn from those that take two bytes as a varint. Only a clash takes one higher.
const leastTag, shortTags = 1 << 7, 1 << 14

// Load returns the plan of a schema as the log stores it, which says in what format its lists are laid out.
func Load(stored string) (*Plan, error) { return LoadIf(stored, AnySchema) }

// AnySchema has LoadIf refuse none.
func AnySchema(*schema.Schema) error { return nil }

// LoadIf is Load, for a caller that may refuse the schema before its plan takes any memory.
func LoadIf(stored string, admit func(*schema.Schema) error) (*Plan, error) {
	parts := change.UnmarkSchema(stored)
	s, err := schema.Load(parts.Text)
	if err == nil {
		err = admit(s)
	}
	if err != nil {
		return nil, err
	}
	return compile(s, parts.Layout, parts.Retained...), nil
}

// Compile returns the plan of a schema in the newest format. A nil schema has an empty plan.
func Compile(s *schema.Schema) *Plan { return compile(s, format.Newest) }

func compile(s *schema.Schema, level format.Level, retained ...string) *Plan {
	p := &Plan{Schema: s, types: map[string]*Type{}, tags: map[Tag]*Kind{}, byName: map[string]*Kind{}}
	if s == nil {
		return p
	}
	var relations []*Relation
	var sources []*schema.Relation
	for _, d := range s.Definitions {
		t := &Type{Name: d.Name, Index: uint32(len(p.Types)), relations: map[string]*Relation{}}
		p.Types, p.types[d.Name] = append(p.Types, t), t
		for _, source := range d.Relations {
			r := &Relation{Name: source.Name, Index: uint32(len(relations)), Type: t}
			t.Relations, t.relations[r.Name] = append(t.Relations, r), r
			p.quickRelations[quickHash(t.Name, r.Name)] = r
			relations, sources = append(relations, r), append(sources, source)
		}
	}
	taken := takenTags{}
	for i, r := range relations {
		for _, allowed := range sources[i].Allowed {
			p.addKind(r, allowed, taken)
		}
	}
	arrows := newArrows(relations)
	for i, r := range relations {
		r.Expr = compileExpr(r, sources[i].Expr, arrows)
	}
	p.Relations, p.Arrows = relations, arrows.distinct
	p.markDeadBans()
	p.chooseHomes(level)
	p.retain(retained)
	p.sumUpHomes()
	p.findShapes()
	p.Fingerprint = p.fingerprint()
	return p
}

// takenTags leads from each tag that is in use to a higher one, below which none is free.
type takenTags map[Tag]Tag

// take returns the first free tag from the given one on. Trying each in turn would be quadratic once the short ones run out.
func (t takenTags) take(from Tag) Tag {
	free := from
	for t[free] != 0 {
		free = t[free]
	}
	for from != free {
		next := t[from]
		t[from], from = free+1, next
	}
	t[free] = free + 1
	return free
}

func (p *Plan) addKind(r *Relation, a schema.Allowed, taken takenTags) {
	subject := p.types[a.Type]
	k := &Kind{Index: uint32(len(p.Kinds)), Relation: r, Subject: subject, Userset: subject.Relation(a.Relation), Wildcard: a.Wildcard}
	name := k.String()
	if p.byName[name] != nil {
		return // The same subjects, with another condition.
	}
	k.Walked = k.Wildcard || k.Userset != nil
	k.Tag = taken.take(leastTag + Tag(crc32.ChecksumIEEE([]byte(name))%(shortTags-leastTag)))
	p.byName[name] = k
	p.Kinds, p.tags[k.Tag], p.quickTags[uint8(k.Tag)] = append(p.Kinds, k), k, k
	if k.Userset != nil {
		r.Usersets = append(r.Usersets, k)
	} else {
		r.Direct = append(r.Direct, k)
	}
}

func compileExpr(in *Relation, source *schema.Expr, arrows *arrows) *Expr {
	if source == nil {
		return nil
	}
	e, t := &Expr{Op: source.Op}, in.Type
	switch source.Op {
	case schema.OpRef:
		e.Ref = t.Relation(source.Name)
	case schema.OpArrow, schema.OpArrowAll:
		e.Steps = arrows.steps(arrow{t.Relation(source.Name), source.Target, source.Op})
		if arrows.isDead(e.Steps) {
			e.Dead = &DeadArrow{Via: t.Relation(source.Name), in: in, text: source.String()}
		}
	default:
		for _, arg := range source.Args {
			e.Args = append(e.Args, compileExpr(in, arg, arrows))
		}
	}
	return e
}

// Walk calls visit on the expression and all its parts. A nil Expr is empty.
func (e *Expr) Walk(visit func(*Expr)) {
	e.walkSigned(false, func(e *Expr, _ bool) { visit(e) })
}

// walkSigned is Walk with a sign, which flips on the right side of each exclusion.
func (e *Expr) walkSigned(negated bool, visit func(e *Expr, negated bool)) {
	if e == nil {
		return
	}
	visit(e, negated)
	for i, arg := range e.Args {
		arg.walkSigned(negated != (e.Op == schema.OpExclude && i > 0), visit)
	}
}

// chooseHomes gives the subject's list the direct members of every set that many objects can
// share: those that a userset names (groups), and those at the end of an arrow (folders).
// format.Level1 leaves out the types that inherit from their own kind.
func (p *Plan) chooseHomes(level format.Level) {
	inherits := map[*Type]bool{}
	for s := range p.Leads() {
		from := s.Kind.Relation.Type
		inherits[from] = inherits[from] || s.Target.Type == from
	}
	shared := map[*Relation]bool{}
	var share func(*Relation)
	share = func(r *Relation) {
		if r == nil || shared[r] {
			return
		}
		shared[r] = true
		for _, k := range r.Direct {
			k.Held = !k.Wildcard
		}
		r.Expr.Walk(func(e *Expr) { share(e.Ref) })
	}
	for s := range p.Leads() {
		s.Target.Type.Inner = true
		if level > format.Level1 || !inherits[s.Target.Type] {
			share(s.Target)
		}
	}
	for _, k := range p.Kinds {
		share(k.Userset)
	}
}

// sumUpHomes tells types and relations where their kinds are.
func (p *Plan) sumUpHomes() {
	for _, k := range p.Kinds {
		k.Subject.Inner = k.Subject.Inner || k.Userset != nil
		if k.Held {
			k.Subject.Holds, k.Subject.LastHeld = true, max(k.Subject.LastHeld, k.Relation.Name)
		}
		k.Relation.Type.Listed = k.Relation.Type.Listed || k.Listed()
		k.Relation.Tags |= 1 << (k.Tag % 64)
	}
	for _, k := range p.Kinds {
		if !k.Listed() {
			k.Relation.Tags = 0
		}
	}
}
