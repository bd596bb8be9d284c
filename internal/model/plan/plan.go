// Package plan compiles a schema into the form that checks run on. Names become pointers, and each
// kind of relationship is given a home: the list of its resource, or that of its subject.
//
// A plan depends on the stored schema alone, so every node derives the same one.
package plan

import (
	"maps"

	"quillhouse.example/pemba/internal/model/schema"
)

// Plan is a compiled schema. It is immutable.
type Plan struct {
	Schema *schema.Schema
	Types  []*Type
	// Relations includes the permissions.
	Relations []*Relation
	Kinds     []*Kind
	// Arrows holds the Steps of all expressions. Arrows that are alike share theirs, which are here once.
	Arrows [][]Step
	// Fingerprint is equal for two plans only if they lay out lists alike, and mean the same by each index.
	// Whatever leaves the process and depends on the plan must carry it: another release may plan differently.
	Fingerprint uint64

	types  map[string]*Type
	tags   map[Tag]*Kind
	byName map[string]*Kind
	// quickTags holds some of tags, by their low bits.
	quickTags [256]*Kind
	// quickRelations holds some relations, by quickHash.
	quickRelations [256]*Relation
}

// Type is a type of object.
type Type struct {
	Name      string
	Index     uint32
	Relations []*Relation
	// Listed is set if its objects have lists as resources, and Holds if they have lists as subjects.
	Listed, Holds bool
	// LastHeld is the greatest name of a relation that its lists as subjects hold.
	LastHeld string
	// Inner is set if a check can reach its objects from other objects.
	Inner bool
	// Retains is set if any of its relations has a kind that is Retained.
	Retains bool

	relations map[string]*Relation
}

// Relation is a relation, which has Kinds, or a permission, which has an Expr.
type Relation struct {
	Name string
	// Index is unique in the plan.
	Index uint32
	Type  *Type
	Expr  *Expr
	// Direct holds the kinds with plain or wildcard subjects, and Usersets the others.
	Direct, Usersets []*Kind
	// Tags has bit Tag%64 set for each of its kinds, if they are all Listed. Otherwise it is zero.
	Tags uint64
	// DeadBan is a dead arrow that it subtracts, directly or not, if there is one.
	DeadBan *DeadArrow
	// Shape is zero unless its type is Inner.
	Shape Shape
}

// Tag stands for a Kind inside lists. It is derived from the kind's name, so that lists outlive
// most schema changes, and it is unique in a plan.
type Tag uint32

// Kind is one form of relationship, such as doc#viewer@group#member.
type Kind struct {
	Tag      Tag
	Index    uint32
	Relation *Relation
	Subject  *Type
	// Userset is the subject's relation, or nil.
	Userset  *Relation
	Wildcard bool
	// Walked is set if checks visit every such relationship of a resource, so its list holds them all.
	Walked bool
	// Held is set if the subject's list holds the relationship. Then a group of any size is never read.
	Held bool
	// Retained is set if the resource's list holds it although it is Held. A schema that makes a kind Held when it has many
	// relationships does that, so that checks of those resources go on as they were while the subjects' lists gain it.
	Retained bool
}

// Expr is a permission's body, or a part of it.
type Expr struct {
	Op schema.Op
	// Ref is the relation that an OpRef names.
	Ref *Relation
	// Steps are the ways along an arrow.
	Steps []Step
	Args  []*Expr
	// Dead is set for an arrow that leads nowhere.
	Dead *DeadArrow
}

// Step leads from a resource, along its relationships of one kind, to a relation of their subjects.
type Step struct {
	Kind *Kind
	// Target is nil if the subjects' type lacks it.
	Target *Relation
}

// Type returns the named type, or nil.
func (p *Plan) Type(name string) *Type { return p.types[name] }

// RelationOf is Type and then Relation, and nearly always spares both their maps.
func (p *Plan) RelationOf(typeName, name string) *Relation {
	if r := p.quickRelations[quickHash(typeName, name)]; r != nil && r.Name == name && r.Type.Name == typeName {
		return r
	}
	return p.Type(typeName).Relation(name)
}

func quickHash(typeName, name string) uint8 {
	if typeName == "" || name == "" {
		return 0
	}
	ends := func(s string) uint32 { return uint32(len(s))<<16 | uint32(s[0])<<8 | uint32(s[len(s)-1]) }
	return uint8((ends(typeName)*0x9e3779b1 + ends(name)) * 0x85ebca6b >> 24)
}

// Tagged returns the kind with the given tag, or nil.
func (p *Plan) Tagged(tag Tag) *Kind {
	if k := p.quickTags[uint8(tag)]; k != nil && k.Tag == tag {
		return k
	}
	return p.tags[tag]
}

// Relation returns the named relation or permission, or nil. A nil type has none.
func (t *Type) Relation(name string) *Relation {
	if t == nil {
		return nil
	}
	return t.relations[name]
}

// Kind returns the kind of the relationships with such a subject, or nil. A nil relation has none.
func (r *Relation) Kind(subjectType, subjectRelation string, wildcard bool) *Kind {
	if r == nil {
		return nil
	}
	kinds := r.Direct
	if subjectRelation != "" {
		kinds = r.Usersets
	}
	for _, k := range kinds {
		if k.Subject.Name == subjectType && k.SubjectRelation() == subjectRelation && k.Wildcard == wildcard {
			return k
		}
	}
	return nil
}

// SubjectRelation returns the name of the subject's relation, or "" for a plain subject.
func (k *Kind) SubjectRelation() string {
	if k.Userset == nil {
		return ""
	}
	return k.Userset.Name
}

// Listed reports whether the resource's list holds relationships of this kind.
func (k *Kind) Listed() bool { return k.Walked || !k.Held || k.Retained }

func (k *Kind) String() string {
	name := k.Relation.Type.Name + "#" + k.Relation.Name + "@" + k.Subject.Name
	switch {
	case k.Wildcard:
		return name + ":*"
	case k.Userset != nil:
		return name + "#" + k.Userset.Name
	}
	return name
}

// Keeps reports whether each kind that both plans have is laid out alike by them, and no tag passes to another kind.
// A kind that only one has has no relationships but expired ones when that one replaces the other.
func (p *Plan) Keeps(old *Plan) bool { return len(Homes(nil).With(old).Moved(p)) == 0 }

// Homes holds how kinds were last laid out, by name. It is immutable.
type Homes map[string]home

type home struct {
	tag                  Tag
	walked, listed, held bool
}

func (k *Kind) home() home { return home{k.Tag, k.Walked, k.Listed(), k.Held} }

// With adds the kinds of a plan, and forgets those whose tags it has given to others.
func (h Homes) With(p *Plan) Homes {
	next := make(Homes, len(p.byName))
	maps.Copy(next, h)
	maps.DeleteFunc(next, func(_ string, was home) bool { return p.tags[was.tag] != nil })
	for name, k := range p.byName {
		next[name] = k.home()
	}
	return next
}

// Moved returns the tags to which a plan gives another meaning: the old and the new one of each kind that it lays
// out in another way, and that of a kind which it lacks, if it gives that to another.
func (h Homes) Moved(p *Plan) []Tag {
	return h.moved(p, func(was, is home) bool { return was == is })
}

// MovedInResources is Moved, as far as resources' lists are concerned.
func (h Homes) MovedInResources(p *Plan) []Tag {
	return h.moved(p, func(was, is home) bool {
		was.held = is.held
		return was == is
	})
}

func (h Homes) moved(p *Plan, alike func(was, is home) bool) (tags []Tag) {
	for name, was := range h {
		if k := p.byName[name]; k != nil && !alike(was, k.home()) {
			tags = append(tags, was.tag, k.Tag)
		} else if k == nil && p.tags[was.tag] != nil {
			tags = append(tags, was.tag)
		}
	}
	return tags
}

// Dropped returns the tags of the older plan's kinds that this one lacks.
func (p *Plan) Dropped(old *Plan) (tags []Tag) {
	for _, was := range old.Kinds {
		if p.byName[was.String()] == nil {
			tags = append(tags, was.Tag)
		}
	}
	return tags
}
