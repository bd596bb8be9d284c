package describe

import (
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
)

type change = v1.ReflectionSchemaDiff

type changes []*change

func (cs *changes) add(c *change) { *cs = append(*cs, c) }

// Diff returns what changes from old to next. Layout, and the order of declarations, do not count.
func Diff(old, next *schema.Schema) []*v1.ReflectionSchemaDiff {
	if old == nil {
		old = &schema.Schema{}
	}
	var cs changes
	compare(old.Definitions, next.Definitions, func(d *schema.Definition) string { return d.Name },
		func(d *schema.Definition) {
			cs.add(&change{Diff: &v1.ReflectionSchemaDiff_DefinitionRemoved{DefinitionRemoved: definition(d, nil)}})
		},
		func(d *schema.Definition) {
			cs.add(&change{Diff: &v1.ReflectionSchemaDiff_DefinitionAdded{DefinitionAdded: definition(d, nil)}})
		}, cs.definitions)
	compare(old.Caveats, next.Caveats, func(c *schema.Caveat) string { return c.Name },
		func(c *schema.Caveat) {
			cs.add(&change{Diff: &v1.ReflectionSchemaDiff_CaveatRemoved{CaveatRemoved: caveat(c)}})
		},
		func(c *schema.Caveat) {
			cs.add(&change{Diff: &v1.ReflectionSchemaDiff_CaveatAdded{CaveatAdded: caveat(c)}})
		}, cs.caveats)
	return cs
}

// maxRepeatedBytes bounds the relations in a diff. Each change to a relation's subjects holds all of them, so those grow as the square.
const maxRepeatedBytes = 64 << 20

// CheckSize refuses a diff that would take too long even to measure.
func CheckSize(diffs []*v1.ReflectionSchemaDiff) error {
	total := 0
	for _, d := range diffs {
		total += proto.Size(d.GetRelationSubjectTypeAdded()) + proto.Size(d.GetRelationSubjectTypeRemoved())
		if total > maxRepeatedBytes {
			return fault.New(codes.ResourceExhausted, "", "the changes to relations' subjects, each of which repeats its relation, "+
				"are over the limit of %d bytes; compare the schemas' texts instead", maxRepeatedBytes)
		}
	}
	return nil
}

// compare pairs the items of two lists by key.
func compare[T any, K comparable](old, next []T, key func(T) K, removed, added func(T), kept func(old, next T)) {
	before := make(map[K]T, len(old))
	for _, item := range old {
		before[key(item)] = item
	}
	for _, item := range next {
		if previous, found := before[key(item)]; found {
			kept(previous, item)
			delete(before, key(item))
		} else {
			added(item)
		}
	}
	for _, item := range old {
		if _, gone := before[key(item)]; gone {
			removed(item)
		}
	}
}

func (cs *changes) definitions(old, d *schema.Definition) {
	if old.Comment != d.Comment {
		cs.add(&change{Diff: &v1.ReflectionSchemaDiff_DefinitionDocCommentChanged{DefinitionDocCommentChanged: definition(d, nil)}})
	}
	type identity struct {
		name       string
		permission bool
	}
	compare(old.Relations, d.Relations, func(r *schema.Relation) identity { return identity{r.Name, r.Expr != nil} },
		func(r *schema.Relation) {
			if r.Expr == nil {
				cs.add(&change{Diff: &v1.ReflectionSchemaDiff_RelationRemoved{RelationRemoved: relation(d, r)}})
			} else {
				cs.add(&change{Diff: &v1.ReflectionSchemaDiff_PermissionRemoved{PermissionRemoved: permission(d, r)}})
			}
		},
		func(r *schema.Relation) {
			if r.Expr == nil {
				cs.add(&change{Diff: &v1.ReflectionSchemaDiff_RelationAdded{RelationAdded: relation(d, r)}})
			} else {
				cs.add(&change{Diff: &v1.ReflectionSchemaDiff_PermissionAdded{PermissionAdded: permission(d, r)}})
			}
		},
		func(old, r *schema.Relation) {
			if r.Expr == nil {
				cs.relations(old, r, relation(d, r))
			} else {
				cs.permissions(old, r, permission(d, r))
			}
		})
}

func (cs *changes) permissions(old, r *schema.Relation, described *v1.ReflectionPermission) {
	if old.Comment != r.Comment {
		cs.add(&change{Diff: &v1.ReflectionSchemaDiff_PermissionDocCommentChanged{PermissionDocCommentChanged: described}})
	}
	if !old.Expr.Equal(r.Expr) {
		cs.add(&change{Diff: &v1.ReflectionSchemaDiff_PermissionExprChanged{PermissionExprChanged: described}})
	}
}

func (cs *changes) relations(old, r *schema.Relation, described *v1.ReflectionRelation) {
	if old.Comment != r.Comment {
		cs.add(&change{Diff: &v1.ReflectionSchemaDiff_RelationDocCommentChanged{RelationDocCommentChanged: described}})
	}
	of := func(a schema.Allowed) *v1.ReflectionRelationSubjectTypeChange {
		return &v1.ReflectionRelationSubjectTypeChange{Relation: described, ChangedSubjectType: subjectType(a)}
	}
	compare(old.Allowed, r.Allowed, schema.Allowed.String,
		func(a schema.Allowed) {
			cs.add(&change{Diff: &v1.ReflectionSchemaDiff_RelationSubjectTypeRemoved{RelationSubjectTypeRemoved: of(a)}})
		},
		func(a schema.Allowed) {
			cs.add(&change{Diff: &v1.ReflectionSchemaDiff_RelationSubjectTypeAdded{RelationSubjectTypeAdded: of(a)}})
		}, func(_, _ schema.Allowed) {})
}

func (cs *changes) caveats(old, c *schema.Caveat) {
	if old.Comment != c.Comment {
		cs.add(&change{Diff: &v1.ReflectionSchemaDiff_CaveatDocCommentChanged{CaveatDocCommentChanged: caveat(c)}})
	}
	if !old.Compiled.SameExpression(c.Compiled) {
		cs.add(&change{Diff: &v1.ReflectionSchemaDiff_CaveatExprChanged{CaveatExprChanged: caveat(c)}})
	}
	compare(old.Parameters, c.Parameters, func(p condition.Parameter) string { return p.Name },
		func(p condition.Parameter) {
			cs.add(&change{Diff: &v1.ReflectionSchemaDiff_CaveatParameterRemoved{CaveatParameterRemoved: parameter(c, p)}})
		},
		func(p condition.Parameter) {
			cs.add(&change{Diff: &v1.ReflectionSchemaDiff_CaveatParameterAdded{CaveatParameterAdded: parameter(c, p)}})
		},
		func(old, p condition.Parameter) {
			if previous := old.Type.String(); previous != p.Type.String() {
				changed := &v1.ReflectionCaveatParameterTypeChange{Parameter: parameter(c, p), PreviousType: previous}
				cs.add(&change{Diff: &v1.ReflectionSchemaDiff_CaveatParameterTypeChanged{CaveatParameterTypeChanged: changed}})
			}
		})
}
