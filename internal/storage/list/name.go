package list

import (
	"math"
	"math/bits"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

// Side says what a list is about.
type Side uint8

const (
	// Resource lists hold an object's Listed relationships: its parents, its groups and its own few users.
	Resource Side = iota
	// Subject lists hold the Held relationships of a subject: the sets that it is directly in.
	Subject
	// Probe lists hold one relationship, or none. They stand in for runs that overflowed.
	Probe
)

// Name says which list is meant, with all that is needed to read it from disk.
type Name struct {
	Side Side
	// Type and ID are those of the object that the list belongs to. For a probe that is the resource.
	Type *plan.Type
	ID   ident.ID
	// Kind, SubjectID and SubjectName are set for a probe.
	Kind        *plan.Kind
	SubjectID   ident.ID
	SubjectName string
	// Widening raises the limit on a subject's runs. Such a list is made from rows, and has the usual one's key.
	Widening Widening
}

// Widening is how many times a limit is quadrupled.
type Widening uint8

// MostWidening lets a subject's run take 16 MiB.
const MostWidening Widening = 3

// Of returns a limit as it is widened.
func (w Widening) Of(limit int) int { return min(limit, math.MaxInt>>(2*w)) << (2 * w) }

// Key identifies a list. It lies in the slot of the object that the list belongs to.
type Key = ident.ID

// Key returns the list's key.
func (n *Name) Key() Key {
	switch n.Side {
	case Subject:
		return SubjectKey(n.ID)
	case Probe:
		return ProbeKey(n.ID, n.Kind, n.SubjectID)
	default:
		return n.ID
	}
}

// Ref names the list of a resource or a subject, under one plan.
type Ref struct {
	ID ident.ID
	// Table numbers the side and the type.
	Table uint32
}

// RefOf returns the name of an object's list.
func RefOf(side Side, t *plan.Type, id ident.ID) Ref {
	return Ref{ID: id, Table: 2*t.Index + uint32(side)}
}

// Side returns what the list is about.
func (r Ref) Side() Side { return Side(r.Table % 2) }

// Type returns the type of the list's object, under the plan that the name was made for.
func (r Ref) Type(p *plan.Plan) *plan.Type { return p.Types[r.Table/2] }

// Key returns the list's key.
func (r Ref) Key() Key { return Key{Hi: r.ID.Hi, Lo: r.ID.Lo ^ uint64(r.Table%2)*spread} }

// Ref returns the short name of a list that is not a probe.
func (n *Name) Ref() Ref { return RefOf(n.Side, n.Type, n.ID) }

// Under returns the same list's name under another plan, unless that plan lacks its type or kind.
func (n *Name) Under(p *plan.Plan) (Name, bool) {
	other := *n
	other.Type = p.Type(n.Type.Name)
	if n.Side == Probe {
		other.Kind = p.Tagged(n.Kind.Tag)
		return other, other.Kind != nil && other.Kind.String() == n.Kind.String()
	}
	return other, other.Type != nil
}

// Keys are mixed from IDs, which are secret and uniform, so they collide as rarely as IDs do.
const spread = 0x9e3779b97f4a7c15

// SubjectKey returns the key of a subject's list. That of a resource's list is the resource's ID.
func SubjectKey(subject ident.ID) Key { return Key{Hi: subject.Hi, Lo: subject.Lo ^ spread} }

// ProbeKey returns the key of the probe for one relationship.
func ProbeKey(resource ident.ID, kind *plan.Kind, subject ident.ID) Key {
	return Key{
		Hi: resource.Hi ^ subject.Hi/ident.Slots,
		Lo: resource.Lo ^ bits.RotateLeft64(subject.Lo, 17) ^ uint64(kind.Tag)*spread,
	}
}

// Limits bound the runs that a check only searches, so that no list is costly to ship or edit.
type Limits struct {
	Resource, Subject int
	// ObjectBytes lowers MaxObjectBytes in tests.
	ObjectBytes int
}

// DefaultLimits keep such a run within 64 KiB for a resource and 256 KiB for a subject.
var DefaultLimits = Limits{Resource: 4096, Subject: 16384}

// Of returns the length past which a run of that kind overflows in a list of that side. A nil kind has no limit.
func (l Limits) Of(side Side, kind *plan.Kind) int {
	switch {
	case kind == nil:
	case side == Subject:
		return l.Subject
	case side == Resource && !kind.Walked:
		return l.Resource
	}
	return math.MaxInt
}
