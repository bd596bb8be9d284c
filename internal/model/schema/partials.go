package schema

// payForExpansion measures the definitions without making them, and pays for them all at once. A definition and
// the members that it declares itself take the place of their parsed forms, which have been paid for.
func (c compiler) payForExpansion(source *file) error {
	x, sizeBytes := c.newExpansion(source), 0
	for _, b := range source.definitions {
		sizeBytes -= partBytes * len(b.members)
		err := x.walk(b, b, 0, func(r *Relation) error {
			sizeBytes += partBytes + sharedSubjectBytes*len(r.Allowed)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return c.pay(max(0, sizeBytes))
}

// expand returns the definitions, with each `...name` replaced by that partial's members.
func (c compiler) expand(source *file) ([]*Definition, error) {
	x := c.newExpansion(source)
	var definitions []*Definition
	for _, b := range source.definitions {
		d := &Definition{Name: b.name, Comment: b.comment, at: b.at, relations: map[string]*Relation{}}
		if err := x.walk(b, b, 0, d.add); err != nil {
			return nil, err
		}
		definitions = append(definitions, d)
	}
	return definitions, nil
}

// add gives the definition a copy of a member.
func (d *Definition) add(r *Relation) error {
	if d.relations[r.Name] != nil {
		return typeError(r.at, r.Name, "`%s` is declared twice in definition `%s`", r.Name, d.Name)
	}
	own := *r
	d.relations[own.Name] = &own
	d.Relations = append(d.Relations, &own)
	return nil
}

type expansion struct {
	partials    map[string]*block
	budgetBytes int
	// countsComments is not set for a stored schema, since earlier releases left out those in partials.
	countsComments bool
}

func (c compiler) newExpansion(source *file) *expansion {
	return &expansion{partials: source.partials, budgetBytes: MaxSizeBytes, countsComments: !c.stored}
}

// walk visits the relations and permissions that a definition gets from a block.
func (x *expansion) walk(definition, b *block, depth int, visit func(*Relation) error) error {
	for _, m := range b.members {
		x.budgetBytes -= m.sizeBytes
		if x.countsComments && depth > 0 && m.relation != nil {
			x.budgetBytes -= len(m.relation.Comment)
		}
		if x.budgetBytes < 0 {
			return parseError(definition.at, definition.name, "with its partials expanded, the schema is over the limit of %d bytes", MaxSizeBytes)
		}
		if m.relation != nil {
			if err := visit(m.relation); err != nil {
				return err
			}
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
		if err := x.walk(definition, partial, depth+1, visit); err != nil {
			return err
		}
		partial.expanding = false
	}
	return nil
}
