package randomcase

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/schema"
)

// A relation's name gives its role, which keeps wildcards away from where the language forbids them.
var (
	typeNames       = []string{"group", "folder", "doc", "org"}
	arrowNames      = []string{"parent", "scope"}
	setNames        = []string{"member", "editor"}
	publicNames     = []string{"viewer", "banned"}
	permissionNames = []string{"read", "edit", "admin"}
	caveatNames     = []string{"senior", "tagged", "inside"}
)

const caveats = `
caveat senior(level int) { 12 / level < 3 }
caveat tagged(tag string, tags list<string>) { tag in tags }
caveat inside(ip ipaddress, trusted bool) { trusted || ip.in_cidr("10.0.0.0/8") }
`

// objectType is what stays the same from one schema of a case to the next.
type objectType struct {
	name                   string
	relations, permissions []string
	declarations           string
}

func (t objectType) members() []string { return slices.Concat(t.relations, t.permissions) }

func (g *generator) inventTypes() {
	for _, name := range typeNames[:1+g.random.IntN(len(typeNames))] {
		g.types = append(g.types, objectType{
			name:        name,
			relations:   slices.Concat(g.some(setNames), g.some(publicNames), g.some(arrowNames)),
			permissions: g.some(permissionNames),
		})
	}
	conditions := pick(g, []float64{0, 0.15, 0.4})
	for i := range g.types {
		for _, name := range g.types[i].relations {
			g.types[i].declarations += fmt.Sprintf("\trelation %s: %s\n", name, g.allowed(name, conditions))
		}
	}
}

// some returns a subset that is not empty.
func (g *generator) some(names []string) []string {
	kept := pick(g, names)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name != kept && g.chance(0.4) })
}

func (g *generator) allowed(relation string, conditions float64) string {
	var bases []schema.Allowed
	if slices.Contains(arrowNames, relation) {
		bases = append(bases, schema.Allowed{Type: pick(g, g.types).name})
	} else {
		bases = append(bases, schema.Allowed{Type: "user"})
	}
	if slices.Contains(publicNames, relation) && g.chance(0.4) {
		bases = append(bases, schema.Allowed{Type: "user", Wildcard: true})
	}
	for range g.random.IntN(4) {
		t := pick(g, g.types)
		a := schema.Allowed{Type: t.name, Relation: pick(g, t.members())}
		if slices.Contains(publicNames, a.Relation) || (slices.Contains(arrowNames, relation) && g.chance(0.8)) {
			a.Wildcard = slices.Contains(publicNames, relation) && g.chance(0.3)
			a.Relation = ""
		}
		bases = append(bases, a)
	}
	var forms []string
	for _, a := range bases {
		forms = append(forms, a.String())
		if !g.NoConditions && g.chance(conditions) {
			a.Caveat = pick(g, caveatNames)
		}
		a.Expiration = g.Now != 0 && g.chance(0.25)
		forms = append(forms, a.String())
	}
	slices.Sort(forms)
	return strings.Join(slices.Compact(forms), " | ")
}

func (g *generator) nextSchema() Step {
	text := "use self\nuse expiration\n\ndefinition user {}\n"
	if !g.NoConditions {
		text += caveats
	}
	// A third of the schemas have only unions, which is what evaluators have their fast paths for.
	tangled := pick(g, []float64{0, 0.25, 0.6})
	for _, t := range g.types {
		text += "\ndefinition " + t.name + " {\n" + t.declarations
		for i, name := range t.permissions {
			operands := slices.Concat(t.relations, t.permissions[:i])
			body := g.expression(t, operands, tangled, g.random.IntN(3))
			if !g.Acyclic && g.chance(0.1) {
				body = "(" + body + g.operator(tangled) + pick(g, t.permissions) + ")"
			}
			text += "\tpermission " + name + " = " + body + "\n"
		}
		text += "}\n"
	}
	if g.schema = mustCompile(text); !g.DeadBans { // A server refuses the answers that depend on one.
		g.schema = MendDeadBans(g.schema, func(schema.DeadArrow) string { return "nil" })
	}
	return Step{Schema: g.schema}
}

// MendDeadBans writes another operand in place of each dead arrow that widens access in a generated schema.
func MendDeadBans(s *schema.Schema, operandFor func(schema.DeadArrow) string) *schema.Schema {
	text := s.Text
	for _, d := range s.DeadArrows() {
		if d.Widening() {
			line := regexp.MustCompile(`(?s)(definition ` + d.In.Type + ` \{.*?permission ` + d.In.Name + ` = [^\n]*?)` + regexp.QuoteMeta(d.Arrow.String()) + `(\W)`)
			text = line.ReplaceAllString(text, "${1}"+operandFor(d)+"${2}")
		}
	}
	if text == s.Text {
		return s
	}
	return MendDeadBans(mustCompile(text), operandFor)
}

func (g *generator) operator(tangled float64) string {
	if g.chance(tangled) {
		return pick(g, []string{" & ", " - ", " - "})
	}
	return " + "
}

func (g *generator) expression(t objectType, operands []string, tangled float64, depth int) string {
	if depth > 0 {
		parts := make([]string, 2+g.random.IntN(2))
		for i := range parts {
			parts[i] = g.expression(t, operands, tangled, g.random.IntN(depth))
		}
		return "(" + strings.Join(parts, g.operator(tangled)) + ")"
	}
	operand := pick(g, operands)
	switch {
	case g.chance(0.04):
		return pick(g, []string{"nil", "self", "self"})
	case !slices.Contains(arrowNames, operand) || g.chance(0.1):
		return operand
	}
	other := pick(g, g.types)
	target := pick(g, slices.Concat(other.members(), other.permissions, other.permissions))
	if g.chance(tangled / 2) {
		return operand + ".all(" + target + ")"
	}
	return operand + "->" + target
}

func mustCompile(text string) *schema.Schema {
	s, err := schema.Compile(text)
	if err != nil {
		panic(fmt.Sprintf("generated a bad schema: %v\n%s", err, text))
	}
	return s
}
