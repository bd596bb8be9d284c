package schema

import "slices"

// Estimates of memory. A few kilobytes of partials can expand to hundreds of thousands of parts, and a part may be
// four bytes of text, so the length of the text says little.
const (
	// textCopies is the text as it is kept, and as comments or laid-out caveats.
	textCopies = 2
	// partBytes is one part in one form: parsed, expanded, described, or in an index.
	partBytes = 208
	// preparedPartBytes is the most that a part takes while a node prepares a schema, with the plans that it keeps.
	preparedPartBytes = 1700
	// keptPlans is how many plans a node has meanwhile, however large they are: the new one and two before it.
	keptPlans = 3
	// caveatOwnParts is the memory of a caveat without its parameters, in units of partBytes.
	caveatOwnParts = 3
	// sharedSubjectBytes is what type checking holds for an allowed subject, which the copies of a partial share.
	sharedSubjectBytes = 16
	// strandBytes is a Strand, with the condition that a write makes of it.
	strandBytes = 768
	// unpaidBytes is how much a parser takes between payments.
	unpaidBytes = 4 << 10
)

// Payer is asked for memory before it is taken, and may wait or refuse.
type Payer func(sizeBytes int) error

// Free is the Payer of work that no client has asked for.
func Free(int) error { return nil }

// countPart notes that a node of the tree is being made, and stops the parser if its memory is refused.
func (p *parser) countPart() {
	if p.owedBytes += partBytes; p.owedBytes < unpaidBytes || p.err != nil {
		return
	}
	if err := p.pay(p.owedBytes); err != nil {
		p.stop(err)
	}
	p.owedBytes = 0
}

// DescriptionBytes estimates the memory that it takes to list what the schema declares. A nil schema takes none.
func (s *Schema) DescriptionBytes() int {
	if s == nil {
		return 0
	}
	items := len(s.Definitions) + len(s.Caveats)
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			items += 1 + len(r.Allowed)
		}
	}
	for _, c := range s.Caveats {
		items += len(c.Parameters)
	}
	return partBytes*items + len(s.Text)
}

// GraphBytes estimates the memory that it takes to follow what depends on what. A nil schema takes none.
func (s *Schema) GraphBytes() int {
	if s == nil {
		return 0
	}
	return partBytes * s.parts()
}

// PreparingBytes estimates the memory that every node needs to put the schema into use. A nil schema
// takes none. It leaves out the caveats' programs, which condition.KeepProgramsWithin bounds.
func (s *Schema) PreparingBytes() int {
	if s == nil {
		return 0
	}
	return preparedPartBytes*s.parts() + keptPlans*(partBytes*s.caveatParts()+len(s.Text))
}

// What a node holds for each thing that a schema in use declares: parsed, in the plan, and in the
// skeleton's layouts. A caveat's parameters take partBytes.
const (
	heldDefinitionBytes, heldRelationBytes = 1100, 1200
	heldAllowedBytes, heldOperandBytes     = 350, 400
	// heldNestingBytes is for a relation that allows usersets, which the skeleton may search.
	heldNestingBytes = 1000
	heldTextCopies   = 4
)

// HeldBytes estimates the memory that a node holds while the schema is in use. PreparingBytes allows
// for the worst shape and for the plans before, since it judges a schema that can still be refused.
// This judges one that is stored, so it follows the shape. A nil schema takes none.
func (s *Schema) HeldBytes() int {
	if s == nil {
		return 0
	}
	sizeBytes := heldDefinitionBytes*len(s.Definitions) + partBytes*s.caveatParts() + heldTextCopies*len(s.Text)
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			sizeBytes += heldRelationBytes + heldAllowedBytes*len(r.Allowed)
			if slices.ContainsFunc(r.Allowed, func(a Allowed) bool { return a.Relation != "" }) {
				sizeBytes += heldNestingBytes
			}
			r.Expr.Walk(func(e *Expr) {
				if len(e.Args) == 0 {
					sizeBytes += heldOperandBytes
				}
			})
		}
	}
	return sizeBytes
}

// caveatParts returns the memory of the caveats, in units of partBytes.
func (s *Schema) caveatParts() int {
	parts := caveatOwnParts * len(s.Caveats)
	for _, c := range s.Caveats {
		for _, p := range c.Parameters {
			for t := &p.Type; t != nil; t = t.Elem {
				parts++
			}
		}
	}
	return parts
}
