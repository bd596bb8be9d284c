package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"quillhouse.example/pemba/internal/model/schema"
)

// maxSpeltSteps is how many steps are hashed in full wherever they occur. Only a schema that an earlier release stored
// can have more. Past that, an arrow is hashed by reference to the first that is like it.
const maxSpeltSteps = 4 * schema.MaxParts

// fingerprint hashes what the compiler decided, and not the schema that it decided it from.
func (p *Plan) fingerprint() uint64 {
	h := sha256.New()
	for _, t := range p.Types {
		fmt.Fprintln(h, "type", t.Index, t.Name, t.Listed, t.Holds, t.LastHeld, t.Inner)
	}
	for _, k := range p.Kinds {
		fmt.Fprintln(h, "kind", k.Index, k, k.Tag, k.Walked, k.Held)
		if k.Retained {
			fmt.Fprintln(h, "retained")
		}
	}
	d := describer{Writer: h, numbers: map[*Step]int{}}
	for _, r := range p.Relations {
		fmt.Fprintln(h, "relation", r.Index, r.Type.Name, r.Name)
		r.Expr.Walk(d.describe)
	}
	return binary.BigEndian.Uint64(h.Sum(nil))
}

type describer struct {
	io.Writer
	steps int
	// numbers has one for each arrow that has been spelt out, by its first step.
	numbers map[*Step]int
}

func (d *describer) describe(e *Expr) {
	fmt.Fprintln(d, "expr", int(e.Op), len(e.Args), e.Ref.name())
	if len(e.Steps) == 0 {
		return
	}
	d.steps += len(e.Steps)
	number, spelt := d.numbers[&e.Steps[0]]
	if !spelt {
		d.numbers[&e.Steps[0]] = len(d.numbers)
	} else if d.steps > maxSpeltSteps {
		fmt.Fprintln(d, "arrow", number)
		return
	}
	for _, s := range e.Steps {
		fmt.Fprintln(d, "step", s.Kind.Index, s.Target.name())
	}
}

func (r *Relation) name() string {
	if r == nil {
		return ""
	}
	return r.Name
}
