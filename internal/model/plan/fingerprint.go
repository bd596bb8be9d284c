package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
)

// fingerprint hashes what the compiler decided, and not the schema that it decided it from.
func (p *Plan) fingerprint() uint64 {
	h := sha256.New()
	for _, t := range p.Types {
		fmt.Fprintln(h, "type", t.Index, t.Name, t.Listed, t.Holds, t.LastHeld, t.Inner)
	}
	for _, k := range p.Kinds {
		fmt.Fprintln(h, "kind", k.Index, k, k.Tag, k.Walked, k.Held)
	}
	for _, r := range p.Relations {
		fmt.Fprintln(h, "relation", r.Index, r.Type.Name, r.Name)
		r.Expr.Walk(func(e *Expr) { e.describe(h) })
	}
	return binary.BigEndian.Uint64(h.Sum(nil))
}

func (e *Expr) describe(w io.Writer) {
	fmt.Fprintln(w, "expr", int(e.Op), len(e.Args), e.Ref.name())
	for _, s := range e.Steps {
		fmt.Fprintln(w, "step", s.Kind.Index, s.Target.name())
	}
}

func (r *Relation) name() string {
	if r == nil {
		return ""
	}
	return r.Name
}
