package plan

import "quillhouse.example/pemba/internal/model/schema"

// retain keeps some kinds in their resources' lists, by name.
func (p *Plan) retain(kinds []string) {
	for _, name := range kinds {
		if k := p.byName[name]; k != nil && !k.Listed() {
			k.Retained, k.Relation.Type.Retains = true, true
		}
	}
}

// ToRetain names the kinds that the next schema would take out of resources' lists, if their types are large or retain some already.
func (p *Plan) ToRetain(next *schema.Schema, isLarge func(typeName string) bool) (kinds []string) {
	large := map[*Type]bool{}
	for _, t := range p.Types {
		if t.Retains || isLarge(t.Name) {
			large[t] = true
		}
	}
	if len(large) == 0 {
		return nil
	}
	for _, k := range Compile(next).Kinds {
		old := p.byName[k.String()]
		leaves := old != nil && old.Listed() && !k.Listed()
		if leaves && !old.Walked && large[old.Relation.Type] { // One that is no longer walked is laid out afresh anyway.
			kinds = append(kinds, k.String())
		}
	}
	return kinds
}

// Starts reports whether a check of one of its objects begins with that object's list, even if the skeleton has all inner objects.
func (t *Type) Starts() bool { return !t.Inner || t.Retains }
