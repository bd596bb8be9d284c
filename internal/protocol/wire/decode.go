package wire

import (
	"fmt"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/timestamppb"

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

// CheckExpiry refuses a relationship whose expiry no message can hold.
func CheckExpiry(t tuple.Tuple) error {
	if t.Expires == 0 {
		return nil
	}
	return checkExpiry(t.Key, timestamppb.New(t.Expires.UTC()))
}

func checkExpiry(k tuple.Key, expires *timestamppb.Timestamp) error {
	if err := expires.CheckValid(); err != nil {
		return fmt.Errorf("invalid expiration of %s: %w", k, err)
	}
	return nil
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
		if err := checkExpiry(t.Key, expires); err != nil {
			return t, err
		}
		t.Expires = tuple.Expiry(expires.AsTime())
	}
	return t, nil
}
