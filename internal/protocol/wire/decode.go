package wire

import (
	"fmt"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/tuple"
)

// ObjectOf converts an object without validating it.
func ObjectOf(ref *v1.ObjectReference) tuple.Object {
	return tuple.Object{Type: ref.GetObjectType(), ID: ref.GetObjectId()}
}

// SubjectOf converts a subject without validating it.
func SubjectOf(ref *v1.SubjectReference) tuple.Subject {
	return tuple.Subject{Object: ObjectOf(ref.GetObject()), Relation: ref.GetOptionalRelation()}
}

// TupleOf converts a relationship and validates its syntax.
func TupleOf(r *v1.Relationship) (tuple.Tuple, error) {
	t := tuple.Tuple{Key: tuple.Key{Resource: ObjectOf(r.GetResource()), Relation: r.GetRelation(), Subject: SubjectOf(r.GetSubject())}}
	t.Caveat = r.GetOptionalCaveat().GetCaveatName()
	err := t.Validate()
	if err != nil {
		return t, err
	}
	if caveat := r.GetOptionalCaveat(); caveat != nil {
		if t.Caveat == "" {
			return t, fmt.Errorf("the caveat of %s has no name", t.Key)
		}
		if t.Context, err = tuple.EncodeContext(caveat.GetContext()); err != nil {
			return t, err
		}
	}
	if expires := r.GetOptionalExpiresAt(); expires != nil {
		if err := expires.CheckValid(); err != nil {
			return t, fmt.Errorf("invalid expiration of %s: %w", t.Key, err)
		}
		t.Expires = tuple.Expiry(expires.AsTime())
	}
	return t, nil
}
