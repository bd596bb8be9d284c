package plan

import (
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// DeadArrow is an arrow whose target no type on its left has. Only a schema that an early release stored can subtract one.
type DeadArrow struct {
	Via *Relation
	in  *Relation
	// text is the arrow as it is written.
	text string
}

// Err refuses an answer that the arrow would decide, had it been spelt as was meant.
func (d *DeadArrow) Err() error {
	return fault.New(codes.FailedPrecondition, "", "the answer depends on the ban `%s` in `%s#%s`, whose target no type on its left has; "+
		"write the schema again with the name corrected, or with `nil` in place of the arrow", d.text, d.in.Type.Name, d.in.Name)
}

// CheckListable refuses to list the holders or resources of a permission that subtracts a dead arrow. It takes nil.
func (r *Relation) CheckListable() error {
	if r == nil || r.DeadBan == nil {
		return nil
	}
	return r.DeadBan.Err()
}

// term is a relation, or an arrow by its first step, with whether some dead arrow counts against it or for it.
type term struct {
	relation *Relation
	arrow    *Step
	negated  bool
}

// markDeadBans goes up from each dead arrow, and sets DeadBan wherever it has passed an odd number of exclusions.
func (p *Plan) markDeadBans() {
	readers, causes := map[term][]term{}, map[term]*DeadArrow{}
	var queue []term
	reach := func(t term, cause *DeadArrow) {
		if causes[t] == nil {
			causes[t], queue = cause, append(queue, t)
		}
	}
	for _, r := range p.Relations {
		r.Expr.walkSigned(false, func(e *Expr, negated bool) {
			switch reader := (term{relation: r, negated: negated}); {
			case e.Dead != nil:
				reach(reader, e.Dead)
			case e.Ref != nil:
				readers[term{relation: e.Ref}] = append(readers[term{relation: e.Ref}], reader)
			case len(e.Steps) > 0:
				readers[term{arrow: &e.Steps[0]}] = append(readers[term{arrow: &e.Steps[0]}], reader)
			}
		})
	}
	if len(queue) == 0 {
		return
	}
	for _, k := range p.Kinds {
		readers[term{relation: k.Userset}] = append(readers[term{relation: k.Userset}], term{relation: k.Relation})
	}
	for _, steps := range p.Arrows {
		for _, s := range steps {
			readers[term{relation: s.Target}] = append(readers[term{relation: s.Target}], term{arrow: &steps[0]})
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		t := queue[0]
		if t.negated && t.relation != nil {
			t.relation.DeadBan = causes[t]
		}
		for _, reader := range readers[term{relation: t.relation, arrow: t.arrow}] {
			reader.negated = reader.negated != t.negated
			reach(reader, causes[t])
		}
	}
}
