package plan

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
)

// Union is what some relations and expressions come to on their own object, once the names in them have been resolved.
// Its members are those of its kinds, steps and gates together.
type Union struct {
	// Relations holds all that were named.
	Relations []*Relation
	// Direct holds the kinds with plain or wildcard subjects.
	Direct []*Kind
	// Steps has those of usersets and of arrows. They may repeat.
	Steps []Step
	// Gates holds the parts that are no unions: intersections, exclusions, arrows that must all hold, and self.
	Gates []*Expr
}

// Flattener makes one Union after another, for every evaluator. The zero value is ready.
type Flattener struct {
	Union
	// left is how many more parts the union may have.
	left int
	// A relation is in the union if its entry in met equals unions.
	met    []uint32
	unions uint32
}

// Begin starts a union of up to so many parts. Earlier ones stay as they are.
func (f *Flattener) Begin(parts int) {
	f.Union, f.left = Union{}, parts
	f.unions++
}

// Left returns how many more parts the union may have. If that is negative, it lacks some.
func (f *Flattener) Left() int { return f.left }

// AddRelation adds a relation or permission of the object.
func (f *Flattener) AddRelation(r *Relation) {
	f.met = append(f.met, make([]uint32, max(0, int(r.Index)+1-len(f.met)))...)
	if f.met[r.Index] == f.unions {
		return
	}
	if f.left -= len(r.Direct) + len(r.Usersets); f.left < 0 {
		return
	}
	f.met[r.Index], f.Relations, f.Direct = f.unions, append(f.Relations, r), append(f.Direct, r.Direct...)
	for _, k := range r.Usersets {
		f.Steps = append(f.Steps, Step{k, k.Userset})
	}
	if r.Expr != nil {
		f.Add(r.Expr)
	}
}

// Add adds an expression.
func (f *Flattener) Add(e *Expr) {
	if f.left -= 1 + len(e.Steps); f.left < 0 {
		return
	}
	switch e.Op {
	case schema.OpRef:
		f.AddRelation(e.Ref)
	case schema.OpUnion, schema.OpArrow, schema.OpNil:
		f.Open(e)
	case schema.OpIntersect, schema.OpExclude, schema.OpArrowAll, schema.OpSelf:
		f.Gates = append(f.Gates, e)
	}
}

// Open adds all the operands of an expression, whatever its operator.
func (f *Flattener) Open(e *Expr) {
	if f.left >= 0 {
		f.Steps = append(f.Steps, e.Steps...)
	}
	for i := 0; i < len(e.Args) && f.left >= 0; i++ {
		f.Add(e.Args[i])
	}
}

// OpenAll opens every gate, so that the union has all that is read on the object.
func (f *Flattener) OpenAll() {
	for i := 0; i < len(f.Gates); i++ {
		f.Open(f.Gates[i])
	}
}

// Leads returns the distinct steps that have targets, in the order of their kinds.
func (u *Union) Leads() []Step {
	steps := slices.DeleteFunc(slices.Clone(u.Steps), func(s Step) bool { return s.Target == nil })
	slices.SortFunc(steps, func(a, b Step) int {
		return cmp.Or(cmp.Compare(a.Kind.Index, b.Kind.Index), cmp.Compare(a.Target.Index, b.Target.Index))
	})
	return slices.Compact(steps)
}

// ShareParts gives each relation a few parts to be flattened in. Those that need more then share so many equally, since
// permissions that each name the one before have, between them, parts in proportion to the square of their number.
// One that needs more still is not flattened, and checks walk it.
func ShareParts(relations []*Relation, shared int, flatten func(r *Relation, parts int) (wereEnough bool)) {
	const few = 64
	large := slices.DeleteFunc(slices.Clone(relations), func(r *Relation) bool { return flatten(r, few) })
	if parts := shared / max(len(large), 1); parts > few {
		for _, r := range large {
			flatten(r, parts)
		}
	}
}
