package schema

// expandPartials returns the definitions, with each `...name` replaced by that partial's members.
func expandPartials(source *file) ([]*Definition, error) {
	x := expansion{partials: source.partials, budgetBytes: MaxSizeBytes}
	var definitions []*Definition
	for _, b := range source.definitions {
		d := &Definition{Name: b.name, Comment: b.comment, at: b.at, relations: map[string]*Relation{}}
		if err := x.add(d, b, 0); err != nil {
			return nil, err
		}
		definitions = append(definitions, d)
	}
	return definitions, nil
}

type expansion struct {
	partials    map[string]*block
	budgetBytes int
}

func (x *expansion) add(d *Definition, b *block, depth int) error {
	for _, m := range b.members {
		if x.budgetBytes -= m.sizeBytes; x.budgetBytes < 0 {
			return parseError(d.at, d.Name, "with its partials expanded, the schema is over the limit of %d bytes", MaxSizeBytes)
		}
		if m.relation != nil {
			if d.relations[m.relation.Name] != nil {
				return typeError(m.relation.at, m.relation.Name, "`%s` is declared twice in definition `%s`", m.relation.Name, d.Name)
			}
			own := *m.relation
			d.relations[own.Name] = &own
			d.Relations = append(d.Relations, &own)
			continue
		}
		name, partial := m.partial.text, x.partials[m.partial.text]
		switch {
		case partial == nil:
			return parseError(m.partial.at, name, "there is no partial named %s", m.partial)
		case partial.expanding:
			return parseError(m.partial.at, name, "partial %s includes itself", m.partial)
		case depth == MaxNesting:
			return parseError(m.partial.at, name, "partials are nested more than %d deep", MaxNesting)
		}
		partial.expanding = true
		if err := x.add(d, partial, depth+1); err != nil {
			return err
		}
		partial.expanding = false
	}
	return nil
}
