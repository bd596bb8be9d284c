package list

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// SideOf returns the side of the lists that rows of a side make.
func SideOf(side row.Side) Side {
	if side == row.BySubject {
		return Subject
	}
	return Resource
}

// Rows returns the side of the rows that lists of this side are made from.
func (s Side) Rows() row.Side {
	if s == Subject {
		return row.BySubject
	}
	return row.ByResource
}

// Holds reports whether lists of this side hold relationships of a kind. None holds a nil kind.
func (s Side) Holds(kind *plan.Kind) bool {
	switch {
	case kind == nil:
		return false
	case s == Resource:
		return kind.Listed()
	case s == Subject:
		return kind.Held
	}
	return !kind.Walked
}

// Peer returns the type of a kind's entries in lists of this side.
func (s Side) Peer(kind *plan.Kind) *plan.Type {
	if s == Subject {
		return kind.Relation.Type
	}
	return kind.Subject
}

// KindOf returns the kind of a row's relationship, given whether its subject is the wildcard, or nil.
func KindOf(p *plan.Plan, e *row.Edge, wildcard bool) *plan.Kind {
	resource, subject := e.AnchorType, e.PeerType
	if e.Side == row.BySubject {
		resource, subject = subject, resource
	}
	return p.Type(string(resource)).Relation(string(e.Relation)).Kind(string(subject), string(e.SubjectRelation), wildcard)
}

// KindOfKey returns the kind of a relationship, or nil.
func KindOfKey(p *plan.Plan, k *tuple.Key) *plan.Kind {
	return p.RelationOf(k.Resource.Type, k.Relation).Kind(k.Subject.Type, k.Subject.Relation, k.Subject.ID == tuple.Wildcard)
}

// Change is an update, with its names resolved.
type Change struct {
	*tuple.Update
	// Kind is nil for the removal of a relationship that the plan no longer allows.
	Kind                  *plan.Kind
	ResourceID, SubjectID ident.ID
}

// ChangeOf resolves an update. It reports whether the change has a Kind.
func ChangeOf(u *tuple.Update, p *plan.Plan, cluster *ident.Cluster) (Change, bool) {
	kind := KindOfKey(p, &u.Key)
	resource, subject := cluster.OfBoth(&u.Resource, &u.Subject.Object)
	return Change{Update: u, Kind: kind, ResourceID: resource, SubjectID: subject}, kind != nil
}

// Ends returns the key of the list that the change edits on a side, and the ID of the entry.
func (c *Change) Ends(side Side) (key Key, peer ident.ID) {
	switch side {
	case Subject:
		return SubjectKey(c.SubjectID), c.ResourceID
	case Probe:
		return ProbeKey(c.ResourceID, c.Kind, c.SubjectID), c.SubjectID
	default:
		return c.ResourceID, c.SubjectID
	}
}

// Edit returns what the change does to the list of a side that Holds its kind, and that list's key.
func (c *Change) Edit(side Side, limits Limits) (Key, Edit) {
	key, peer := c.Ends(side)
	return key, Edit{Entry: Entry{Tag: c.Kind.Tag, ID: peer, Payload: c.Payload, Limit: limits.Of(side, c.Kind)}, Remove: c.Delete}
}
