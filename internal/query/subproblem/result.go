// Package subproblem answers "who is in this set?" for a node that does not hold the set's object.
//
// The object's owner goes on from there as far as its halo reaches, and names the sets that grant. So a result holds for every
// subject, context and time, and hot ones are shared. The owner never waits and never asks another node: where it can go no
// further, it names that set too, and the asker goes on from it. So a cycle across nodes needs no care here. It is
// only ever closed by the asker's own walk, and no result rests on a guess about one.
//
// Invariant: a result follows from the lists of the objects that it names as its inputs, and from the plan. It is exact at every
// revision of its range, and at a later one if none of those has a later stamp.
package subproblem

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// Set is one relation or permission of one object.
type Set struct {
	ID       ident.ID
	Relation *plan.Relation
}

// Key identifies the set's result, and its union, under one plan. It lies in the object's slot, and is no list's key.
func (s Set) Key() list.Key {
	return list.Key{Hi: s.ID.Hi, Lo: s.ID.Lo ^ uint64(1+s.Relation.Index)*0xd6e8feb86659fd93}
}

// List names the list of the set's object.
func (s Set) List() list.Name { return list.Name{Side: list.Resource, Type: s.Relation.Type, ID: s.ID} }

// Result says who is in a set, from one revision through another.
type Result struct {
	Set
	From, Through tuple.Revision
	// Body is one or more parts, each of which is
	//
	//	0 for an object's list, or one more than the index of a relation for a Union | ID | length | list
	//
	// The first is about the set's own object, and has no ID. Numbers are varints. A list stands for a set that is more than
	// a union, or has relationships with conditions or expiry: the asker walks it, and finds the next sets among the parts.
	Body []byte
}

// Part is an object's list, or the Union of one of its sets.
type Part struct {
	// Relation is nil for a list.
	Set
	List list.List
}

// Key returns that of the list or the set.
func (p *Part) Key() list.Key {
	if p.Relation == nil {
		return p.ID
	}
	return p.Set.Key()
}

// Union is a set that is the union of others, in the form of a list. It has a run of objects for each relation and Role.
type Union list.List

// Role is what a set adds to a union.
type Role uint8

const (
	// Within a union are the sets that the owner has passed through. They add only their direct members.
	Within Role = iota
	// Beyond it are those from which the asker must go on.
	Beyond
	roles
)

func tagOf(r *plan.Relation, role Role) plan.Tag {
	return plan.Tag(r.Index)*plan.Tag(roles) + plan.Tag(role)
}

// Term is some of a union's sets.
type Term struct {
	Role
	Relation *plan.Relation
	Objects  list.Run
}

// Next splits a union that is not empty into its first term and the rest.
func (u Union) Next(p *plan.Plan) (Term, Union) {
	run, rest := list.List(u).Next()
	return Term{Role(run.Tag() % plan.Tag(roles)), p.Relations[run.Tag()/plan.Tag(roles)], run}, Union(rest)
}

// HasBeyond reports whether the asker must go on from some of a union's sets.
func (u Union) HasBeyond() bool {
	for l := list.List(u); len(l) > 0; {
		var run list.Run
		if run, l = l.Next(); Role(run.Tag()%plan.Tag(roles)) == Beyond {
			return true
		}
	}
	return false
}

// BodyFor returns the body of a result that has only this union, or nil if the union has not got past the result's own set.
func (u Union) BodyFor(set Set) []byte {
	if _, found := list.List(u).Find(tagOf(set.Relation, Beyond)).Search(set.ID); found {
		return nil
	}
	return appendPart(nil, Part{set, list.List(u)})
}

// IsOpenUnion reports whether the result's own set is a union from which the asker must go on.
func (r *Result) IsOpenUnion(p *plan.Plan) bool {
	part, _, ok := r.nextPart(p, r.Body)
	return ok && part.Relation != nil && Union(part.List).HasBeyond()
}

// terms makes a Union of sets that come in any order, and may repeat.
type terms []term

type term struct {
	tag plan.Tag
	id  ident.ID
}

func (t *terms) add(set Set, role Role) { *t = append(*t, term{tagOf(set.Relation, role), set.ID}) }

// appendUnion leaves the terms in no useful state.
func (t terms) appendUnion(dst list.List) list.List {
	slices.SortFunc(t, func(a, b term) int {
		switch {
		case a.tag != b.tag:
			return cmp.Compare(a.tag, b.tag)
		case a.id.Hi != b.id.Hi:
			return cmp.Compare(a.id.Hi, b.id.Hi)
		default:
			return cmp.Compare(a.id.Lo, b.id.Lo)
		}
	})
	for t = slices.Compact(t); len(t) > 0; {
		count := 1
		for count < len(t) && t[count].tag == t[0].tag {
			count++
		}
		dst = dst.AppendPlainHeader(t[0].tag, count)
		for _, each := range t[:count] {
			dst = dst.AppendID(each.id)
		}
		t = t[count:]
	}
	return dst
}

func appendPart(body []byte, p Part) []byte {
	first := len(body) == 0
	if p.Relation == nil {
		body = append(body, 0)
	} else {
		body = binary.AppendUvarint(body, 1+uint64(p.Relation.Index))
	}
	if !first {
		body = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(body, p.ID.Hi), p.ID.Lo)
	}
	return append(binary.AppendUvarint(body, uint64(len(p.List))), p.List...)
}

// nextPart reads the part at the start of rest, or reports false if there is none.
func (r *Result) nextPart(p *plan.Plan, rest []byte) (part Part, _ []byte, ok bool) {
	first := len(rest) == len(r.Body)
	form, n := binary.Uvarint(rest)
	if n <= 0 || form > uint64(len(p.Relations)) || (!first && len(rest) < n+16) {
		return part, nil, false
	}
	if form > 0 {
		part.Relation = p.Relations[form-1]
	}
	if part.ID, rest = r.ID, rest[n:]; !first {
		part.ID, rest = ident.ID{Hi: binary.LittleEndian.Uint64(rest), Lo: binary.LittleEndian.Uint64(rest[8:])}, rest[16:]
	}
	size, n := binary.Uvarint(rest)
	if n <= 0 || size > uint64(len(rest)-n) {
		return part, nil, false
	}
	part.List = rest[n:][:size]
	return part, rest[n:][size:], true
}

// Parts yields the parts of a result that is WellFormed.
func (r *Result) Parts(p *plan.Plan) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for part, rest, ok := r.nextPart(p, r.Body); ok && yield(part); {
			part, rest, ok = r.nextPart(p, rest)
		}
	}
}

// WellFormed reports whether a peer's result can be read under a plan, and says something of its own set.
func (r *Result) WellFormed(p *plan.Plan) bool {
	part, rest, ok := r.nextPart(p, r.Body)
	for ok = ok && (part.Relation == nil || part.Relation == r.Relation); ok; part, rest, ok = r.nextPart(p, rest) {
		if !part.List.WellFormed() {
			return false
		}
		for l := part.List; part.Relation != nil && len(l) > 0; {
			var run list.Run
			if run, l = l.Next(); int(run.Tag()/plan.Tag(roles)) >= len(p.Relations) || run.HasPayloads() {
				return false
			}
			if Role(run.Tag()%plan.Tag(roles)) == Within && !p.Relations[run.Tag()/plan.Tag(roles)].Shape.IsUnion {
				return false // Another release may have flattened a relation that this one finds too large.
			}
		}
		if len(rest) == 0 {
			return true
		}
	}
	return false
}

// inputs yields every object whose list the result may follow from.
func (r *Result) inputs(p *plan.Plan) iter.Seq[ident.ID] {
	return func(yield func(ident.ID) bool) {
		for part := range r.Parts(p) {
			if part.Relation == nil && !yield(part.ID) {
				return
			}
			for u := Union(part.List); part.Relation != nil && len(u) > 0; {
				var term Term
				term, u = u.Next(p)
				for i := 0; term.Role == Within && i < term.Objects.Len(); i++ {
					if !yield(term.Objects.ID(i)) {
						return
					}
				}
			}
		}
	}
}
