package openfga

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	openfgav1 "github.com/openfga/api/proto/openfga/v1"

	"quillhouse.example/pemba/internal/model/schema"
)

// translation is a model as a schema.
type translation struct {
	names
	parameters parameters
	text       strings.Builder
	// stored gives the relation that holds the tuples of each of the model's, by the model's names.
	stored map[schema.Member]string
	// notes tell the user of each name that has changed, and of what requests must take care of.
	notes    []string
	refusals []error
}

func sortedKeys[T any](m map[string]T) []string { return slices.Sorted(maps.Keys(m)) }

func allowedBy(d *openfgav1.TypeDefinition, relation string) []*openfgav1.RelationReference {
	return d.GetMetadata().GetRelations()[relation].GetDirectlyRelatedUserTypes()
}

func translate(model *openfgav1.AuthorizationModel) (*translation, error) {
	if version := model.GetSchemaVersion(); version != "1.1" && version != "1.2" {
		return nil, fmt.Errorf("the model's schema version is %q, not 1.1 or 1.2; for a module, give its %s", version, modulesFile)
	}
	t := &translation{names: names{}, parameters: renameParameters(model.GetConditions()), stored: map[schema.Member]string{}}
	var outer, relations, direct []name
	usersets := map[schema.Member]bool{}
	for _, d := range model.GetTypeDefinitions() {
		outer = append(outer, name{typeName, d.GetType()})
		for _, r := range sortedKeys(d.GetRelations()) {
			relations, direct = append(relations, name{relationName, r}), append(direct, name{directName, r})
			for _, a := range allowedBy(d, r) {
				usersets[schema.Member{Type: a.GetType(), Name: a.GetRelation()}] = true
			}
		}
	}
	for _, c := range sortedKeys(model.GetConditions()) {
		outer = append(outer, name{conditionName, c})
	}
	t.add(outer)
	t.add(append(relations, direct...))
	for _, n := range append(outer, relations...) {
		if note := fmt.Sprintf("the %s %s is now %s", n.kind, n.text, t.names[n]); t.names[n] != n.text && !slices.Contains(t.notes, note) {
			t.notes = append(t.notes, note)
		}
	}
	for _, p := range sortedKeys(t.parameters) {
		t.notes = append(t.notes, fmt.Sprintf("the parameter %s is now %s, also in the contexts of requests", p, t.parameters[p]))
	}
	for _, c := range sortedKeys(model.GetConditions()) {
		t.caveat(c, model.GetConditions()[c])
	}
	for _, d := range model.GetTypeDefinitions() {
		fmt.Fprintf(&t.text, "definition %s {\n", t.of(typeName, d.GetType()))
		for _, r := range sortedKeys(d.GetRelations()) {
			t.relation(d, r, usersets[schema.Member{Type: d.GetType(), Name: r}])
		}
		t.text.WriteString("}\n\n")
	}
	return t, errors.Join(t.refusals...)
}

func (t *translation) caveat(name string, c *openfgav1.Condition) {
	var parameters []string
	for _, p := range sortedKeys(c.GetParameters()) {
		of := parameterType(c.GetParameters()[p])
		if parameters = append(parameters, t.parameters.of(p)+" "+of); strings.Contains(of, "ipaddress") {
			t.notes = append(t.notes, fmt.Sprintf("the condition %s now reads a value of %s such as ::ffff:10.0.0.1 as the IPv4 address", name, p))
		}
	}
	fmt.Fprintf(&t.text, "caveat %s(%s) {\n\t%s\n}\n\n", t.of(conditionName, name), strings.Join(parameters, ", "), t.parameters.inExpression(strings.TrimSpace(c.GetExpression())))
}

func parameterType(p *openfgav1.ConditionParamTypeRef) string {
	text := strings.ToLower(strings.TrimPrefix(p.GetTypeName().String(), "TYPE_NAME_"))
	if len(p.GetGenericTypes()) > 0 {
		text += "<" + parameterType(p.GetGenericTypes()[0]) + ">"
	}
	return text
}

func isWildcard(a *openfgav1.RelationReference) bool { return a.GetWildcard() != nil }

// relation writes a relation, a permission, or both. A wildcard may pass through a userset only if that is a permission.
func (t *translation) relation(d *openfgav1.TypeDefinition, name string, isUserset bool) {
	rewrite, allowed, stored := d.GetRelations()[name], allowedBy(d, name), t.of(relationName, name)
	passesWildcard := isUserset && slices.ContainsFunc(allowed, isWildcard)
	_, onlyDirect := rewrite.GetUserset().(*openfgav1.Userset_This)
	computed := passesWildcard || !onlyDirect
	if computed {
		stored = t.of(directName, name)
	}
	if len(allowed) > 0 {
		var forms []string
		for _, a := range allowed {
			form := schema.Allowed{
				Type: t.of(typeName, a.GetType()), Relation: t.of(relationName, a.GetRelation()), Wildcard: isWildcard(a), Caveat: t.of(conditionName, a.GetCondition()),
			}.String()
			if !slices.Contains(forms, form) {
				forms = append(forms, form)
			}
		}
		fmt.Fprintf(&t.text, "\trelation %s: %s\n", stored, strings.Join(forms, " | "))
		if t.stored[schema.Member{Type: d.GetType(), Name: name}] = stored; computed {
			t.notes = append(t.notes, fmt.Sprintf("tuples of %s#%s are now written to %s", d.GetType(), name, stored))
		}
	}
	if computed {
		fmt.Fprintf(&t.text, "\tpermission %s = %s\n", t.of(relationName, name), t.expression(d, stored, rewrite))
	}
}

func (t *translation) expression(d *openfgav1.TypeDefinition, stored string, u *openfgav1.Userset) *schema.Expr {
	combine := func(op schema.Op, children ...*openfgav1.Userset) *schema.Expr {
		e := &schema.Expr{Op: op}
		for _, child := range children {
			e.Args = append(e.Args, t.expression(d, stored, child))
		}
		return e
	}
	switch u := u.GetUserset().(type) {
	case *openfgav1.Userset_This:
		return &schema.Expr{Op: schema.OpRef, Name: stored}
	case *openfgav1.Userset_ComputedUserset:
		return &schema.Expr{Op: schema.OpRef, Name: t.of(relationName, u.ComputedUserset.GetRelation())}
	case *openfgav1.Userset_TupleToUserset:
		left, target := u.TupleToUserset.GetTupleset().GetRelation(), u.TupleToUserset.GetComputedUserset().GetRelation()
		if slices.ContainsFunc(allowedBy(d, left), func(a *openfgav1.RelationReference) bool { return a.GetRelation() != "" }) {
			t.refusals = append(t.refusals, fmt.Errorf("%s#%s is used after `from`, so it must not take usersets", d.GetType(), left))
		}
		return &schema.Expr{Op: schema.OpArrow, Name: t.of(relationName, left), Target: t.of(relationName, target)}
	case *openfgav1.Userset_Union:
		return combine(schema.OpUnion, u.Union.GetChild()...)
	case *openfgav1.Userset_Intersection:
		return combine(schema.OpIntersect, u.Intersection.GetChild()...)
	case *openfgav1.Userset_Difference:
		return combine(schema.OpExclude, u.Difference.GetBase(), u.Difference.GetSubtract())
	}
	t.refusals = append(t.refusals, fmt.Errorf("a relation of %s has a definition of an unknown kind", d.GetType()))
	return &schema.Expr{}
}
