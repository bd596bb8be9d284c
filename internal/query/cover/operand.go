package cover

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// operand is a relation, a permission, an arrow or self, on one type. For the subject of a cover it stands for a set:
// the objects of that type on which it holds.
type operand struct {
	typeName     string
	op           schema.Op
	name, target string
}

func operandOf(typeName string, e *schema.Expr) operand {
	return operand{typeName, e.Op, e.Name, e.Target}
}

func named(typeName, name string) operand {
	return operand{typeName: typeName, op: schema.OpRef, name: name}
}

// member returns what the operand names, or the relation on the left of its arrow.
func (o operand) member() schema.Member { return schema.Member{Type: o.typeName, Name: o.name} }

// probe is one way to come to an operand: by the relationships that match a filter, and name certain objects.
type probe struct {
	filter tuple.Filter
	// Those objects are the ones in from or, if that is zero, the ones with these ids.
	from operand
	ids  []string
}

// probesOf returns the ways in which a subject can come to a relation or an arrow. Other operands have none.
// Each filter fixes all but the ids, so two ids identify a relationship that matches it.
func probesOf(s *schema.Schema, o operand, subject tuple.Subject) (probes []probe) {
	if o.op == schema.OpSelf {
		return nil
	}
	seen := map[schema.Allowed]bool{}
	for _, a := range s.Member(o.member()).Allowed {
		form := schema.Allowed{Type: a.Type, Relation: a.Relation, Wildcard: a.Wildcard}
		filter := tuple.Filter{ResourceType: o.typeName, Relation: o.name, SubjectType: a.Type, SubjectRelation: a.Relation, HasSubjectRelation: true}
		// An arrow goes on to its target, whatever the relation of the subject is.
		switch from := named(a.Type, cmp.Or(o.target, a.Relation)); {
		case seen[form]:
		case from.name != "":
			if s.Member(from.member()) != nil {
				probes = append(probes, probe{filter: filter, from: from})
			}
		case a.Type != subject.Type || subject.Relation != "":
		case a.Wildcard:
			probes = append(probes, probe{filter: filter, ids: []string{tuple.Wildcard}})
		default:
			probes = append(probes, probe{filter: filter, ids: []string{subject.ID}})
		}
		seen[form] = true
	}
	return probes
}

// isCopiedWhole reports whether an object's type and id say all that there is to say of the relationships that a probe finds.
// That is all that an application's copy has. It lacks conditions, expiry, and the relation of a userset.
func isCopiedWhole(s *schema.Schema, o operand, p probe) bool {
	f := p.filter
	return !slices.ContainsFunc(s.Member(o.member()).Allowed, func(a schema.Allowed) bool {
		otherUserset := o.op == schema.OpRef && a.Relation != f.SubjectRelation
		saysMore := a.Caveat != "" || a.Expiration || otherUserset
		return a.Type == f.SubjectType && saysMore
	})
}
