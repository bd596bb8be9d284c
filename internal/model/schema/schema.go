// Package schema compiles the schema language and checks relationships and queries against it.
//
// Text goes through three steps: lex.go cuts it into tokens, parse.go builds definitions, and
// typecheck.go refuses those that make no sense. A Schema is immutable and safe to share.
package schema

import (
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/condition"
)

// Schema is a compiled, well-typed schema.
type Schema struct {
	// Text is the source, in a form that zed reads too: no byte order mark, plain line feeds and spaces.
	Text        string
	Definitions []*Definition
	Caveats     []*Caveat
	// Expires is set if some relation takes relationships that expire.
	Expires bool
	// ExtendedIDs is set if ids need not be plain. No later schema can unset it.
	ExtendedIDs bool

	// includesPath is set if the text includes a partial whose name has a prefix.
	includesPath bool
	definitions  map[string]*Definition
	caveats      map[string]*Caveat
}

// Definition returns the named type, or nil. A nil schema has no definitions.
func (s *Schema) Definition(name string) *Definition {
	if s == nil {
		return nil
	}
	return s.definitions[name]
}

// Caveat returns the named caveat, or nil. A nil schema has no caveats.
func (s *Schema) Caveat(name string) *Caveat {
	if s == nil {
		return nil
	}
	return s.caveats[name]
}

// Definition is one type of object.
type Definition struct {
	Name    string
	Comment string
	// Relations holds the relations and the permissions, in source order.
	Relations []*Relation

	relations map[string]*Relation
	at        position
}

// Relation returns the named relation or permission, or nil. A nil definition has none.
func (d *Definition) Relation(name string) *Relation {
	if d == nil {
		return nil
	}
	return d.relations[name]
}

// Relation is a relation, which has Allowed subjects, or a permission, which has an Expr.
type Relation struct {
	Name    string
	Comment string
	Allowed []Allowed
	Expr    *Expr

	at        position
	allowedAt []position
	// annotation lists the only subject types that a permission may reach; empty means any.
	annotation []string
}

// Allowed is one form that a relation's relationships may take.
type Allowed struct {
	Type string
	// Relation is set for a userset such as group#member.
	Relation   string
	Wildcard   bool
	Caveat     string
	Expiration bool
}

// String returns the form as a schema writes it.
func (a Allowed) String() string {
	text := a.Type
	if a.Wildcard {
		text += ":*"
	}
	if a.Relation != "" {
		text += "#" + a.Relation
	}
	var traits []string
	if a.Caveat != "" {
		traits = append(traits, a.Caveat)
	}
	if a.Expiration {
		traits = append(traits, "expiration")
	}
	if len(traits) == 0 {
		return text
	}
	return text + " with " + strings.Join(traits, " and ")
}

// Op is the operator of an expression.
type Op uint8

// The operators of the language.
const (
	// OpNil holds for nobody.
	OpNil Op = iota
	// OpSelf holds for the resource itself, as a plain subject.
	OpSelf
	// OpRef is the relation or permission Name of the same object.
	OpRef
	// OpArrow holds if Target holds on any subject of the relation Name.
	OpArrow
	// OpArrowAll holds if the relation Name has subjects and Target holds on all of them.
	OpArrowAll
	// OpUnion holds if any of two or more Args does.
	OpUnion
	// OpIntersect holds if all of two or more Args do.
	OpIntersect
	// OpExclude holds if Args[0] does and Args[1] does not.
	OpExclude
)

// Expr is the body of a permission, or a part of it.
type Expr struct {
	Op     Op
	Name   string
	Target string
	Args   []*Expr

	at position
}

// Walk calls visit on the expression and everything in it, parents first. A nil Expr is empty.
func (e *Expr) Walk(visit func(*Expr)) {
	e.walkSigned(false, func(e *Expr, _ bool) { visit(e) })
}

// walkSigned is Walk with a sign, which flips on the right side of each exclusion.
func (e *Expr) walkSigned(negated bool, visit func(e *Expr, negated bool)) {
	if e == nil {
		return
	}
	visit(e, negated)
	for i, arg := range e.Args {
		arg.walkSigned(negated != (e.Op == OpExclude && i > 0), visit)
	}
}

// Equal reports whether two expressions are the same but for layout.
func (e *Expr) Equal(other *Expr) bool {
	return e.Op == other.Op && e.Name == other.Name && e.Target == other.Target && slices.EqualFunc(e.Args, other.Args, (*Expr).Equal)
}

// Caveat is a named condition that relationships may carry.
type Caveat struct {
	Name       string
	Comment    string
	Parameters []condition.Parameter
	Compiled   *condition.Compiled

	at position
}

type position struct {
	line, column int
	// file is empty unless it is an imported one.
	file string
}
