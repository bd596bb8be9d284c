package plan

import (
	"testing"

	"quillhouse.example/pemba/internal/model/schema"
)

func TestEveryDecisionChangesTheFingerprint(t *testing.T) {
	s, err := schema.Compile(`definition user {}
		definition group { relation member: user | group#member }
		definition doc {
			relation parent: doc
			relation viewer: user | group#member
			relation banned: user
			permission view = (viewer + parent->view) - banned
		}`)
	if err != nil {
		t.Fatal(err)
	}
	view := func(p *Plan) *Expr { return p.Type("doc").Relation("view").Expr }
	original := Compile(s).Fingerprint
	if again := Compile(s).Fingerprint; again != original {
		t.Errorf("one schema has the fingerprints %x and %x", original, again)
	}
	for decision, change := range map[string]func(*Plan){
		"a kind's home":       func(p *Plan) { p.Kinds[0].Held = false },
		"a kind is walked":    func(p *Plan) { p.Kinds[0].Walked = true },
		"a kind's tag":        func(p *Plan) { p.Kinds[0].Tag++ },
		"a kind's index":      func(p *Plan) { p.Kinds[0].Index++ },
		"a type's index":      func(p *Plan) { p.Types[0].Index++ },
		"a type is listed":    func(p *Plan) { p.Type("group").Listed = false },
		"a type holds":        func(p *Plan) { p.Type("user").Holds = false },
		"a relation's index":  func(p *Plan) { p.Relations[0].Index++ },
		"an operator":         func(p *Plan) { view(p).Op = schema.OpUnion },
		"an operand":          func(p *Plan) { view(p).Args[1].Ref = p.Type("doc").Relation("viewer") },
		"the end of an arrow": func(p *Plan) { view(p).Args[0].Args[1].Steps[0].Target = nil },
	} {
		p := Compile(s)
		if change(p); p.fingerprint() == original {
			t.Errorf("the fingerprint ignores this: %s", decision)
		}
	}
}
