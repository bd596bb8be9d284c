package api

import (
	"errors"
	"fmt"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/tuple"
)

// invalid gives a syntax error its code. It returns nil for nil.
func invalid(err error) error {
	if err == nil {
		return nil
	}
	return invalidf("%v", err)
}

func invalidf(format string, args ...any) error {
	return fault.New(codes.InvalidArgument, "", format, args...)
}

// inItem says which item of a request's list an error is about.
func inItem(list string, index int, err error) error {
	var known *fault.Error
	if !errors.As(err, &known) {
		return err
	}
	located := *known
	located.Message = fmt.Sprintf("%s[%d]: %s", list, index, known.Message)
	return &located
}

func objectOf(ref *v1.ObjectReference) tuple.Object {
	return tuple.Object{Type: ref.GetObjectType(), ID: ref.GetObjectId()}
}

func subjectOf(ref *v1.SubjectReference) tuple.Subject {
	return tuple.Subject{Object: objectOf(ref.GetObject()), Relation: ref.GetOptionalRelation()}
}

func objectRef(o tuple.Object) *v1.ObjectReference {
	return &v1.ObjectReference{ObjectType: o.Type, ObjectId: o.ID}
}

func subjectRef(s tuple.Subject) *v1.SubjectReference {
	return &v1.SubjectReference{Object: objectRef(s.Object), OptionalRelation: s.Relation}
}

// contextOf returns a request's arguments for conditions, or nil if it has none.
func contextOf(arguments *structpb.Struct) (map[string]any, error) {
	var context map[string]any
	if len(arguments.GetFields()) > 0 {
		if size := proto.Size(arguments); size > maxRequestContextBytes {
			return nil, invalidf("the request's caveat context is %d bytes, but the maximum is %d", size, maxRequestContextBytes)
		}
		context = arguments.AsMap()
	}
	return context, nil
}

// tupleOf converts a relationship and validates its syntax and size.
func tupleOf(r *v1.Relationship) (tuple.Tuple, error) {
	t := tuple.Tuple{Key: tuple.Key{Resource: objectOf(r.GetResource()), Relation: r.GetRelation(), Subject: subjectOf(r.GetSubject())}}
	t.Caveat = r.GetOptionalCaveat().GetCaveatName()
	err := t.Validate()
	if err != nil {
		return t, invalid(err)
	}
	if caveat := r.GetOptionalCaveat(); caveat != nil {
		if t.Caveat == "" {
			return t, invalidf("the caveat of %s has no name", t.Key)
		}
		if t.Context, err = tuple.EncodeContext(caveat.GetContext()); err != nil {
			return t, invalid(err)
		}
		if len(t.Context) > maxTupleContextBytes {
			return t, exceeds("MAX_RELATIONSHIP_CONTEXT_SIZE", "the size in bytes of the caveat context of "+t.Key.String(),
				len(t.Context), maxTupleContextBytes, "context_size", "max_allowed_size").With("relationship", t.Key.String())
		}
	}
	if expires := r.GetOptionalExpiresAt(); expires != nil {
		if err := expires.CheckValid(); err != nil {
			return t, invalidf("invalid expiration of %s: %v", t.Key, err)
		}
		t.Expires = tuple.Expiry(expires.AsTime())
	}
	return t, nil
}

// relationshipOf converts a tuple. The message and its parts are one allocation.
func relationshipOf(t tuple.Tuple) (*v1.Relationship, error) {
	parts := new(struct {
		relationship     v1.Relationship
		resource, object v1.ObjectReference
		subject          v1.SubjectReference
	})
	parts.resource.ObjectType, parts.resource.ObjectId = t.Resource.Type, t.Resource.ID
	parts.object.ObjectType, parts.object.ObjectId = t.Subject.Type, t.Subject.ID
	parts.subject.Object, parts.subject.OptionalRelation = &parts.object, t.Subject.Relation
	r := &parts.relationship
	r.Resource, r.Relation, r.Subject = &parts.resource, t.Relation, &parts.subject
	if t.Caveat != "" {
		arguments, err := tuple.DecodeContext(t.Context)
		if err != nil {
			return nil, err
		}
		r.OptionalCaveat = &v1.ContextualizedCaveat{CaveatName: t.Caveat, Context: arguments}
	}
	if t.Expires != 0 {
		r.OptionalExpiresAt = timestamppb.New(t.Expires.UTC())
	}
	return r, nil
}

// replyBytes is a little more than the size of a tuple as a message.
func replyBytes(t tuple.Tuple) int { return t.SizeBytes() + len(t.Caveat) + len(t.Context) + 64 }

// filterOf converts and validates a filter, which must set at least one field.
func filterOf(in *v1.RelationshipFilter) (tuple.Filter, error) {
	subject := in.GetOptionalSubjectFilter()
	f := tuple.Filter{
		ResourceType: in.GetResourceType(), ResourceID: in.GetOptionalResourceId(), ResourceIDPrefix: in.GetOptionalResourceIdPrefix(),
		Relation: in.GetOptionalRelation(), SubjectType: subject.GetSubjectType(), SubjectID: subject.GetOptionalSubjectId(),
		SubjectRelation: subject.GetOptionalRelation().GetRelation(), HasSubjectRelation: subject.GetOptionalRelation() != nil,
	}
	refuse := func(cause string) error {
		return fault.New(codes.InvalidArgument, "INVALID_FILTER", "invalid relationship filter: %s", cause).With("filter", f.String())
	}
	switch err := f.Validate(); {
	case err != nil:
		return f, invalid(err)
	case in == nil:
		return f, invalidf("a relationship filter is required")
	case subject != nil && f.SubjectType == "":
		return f, invalidf("a subject filter needs a subject type")
	case f.SubjectID == tuple.Wildcard && f.SubjectRelation != "":
		return f, invalidf("a filter for a wildcard subject takes no subject relation")
	case f.ResourceID != "" && f.ResourceIDPrefix != "":
		return f, refuse("it has both a resource id and a resource id prefix")
	case f == tuple.Filter{}:
		return f, refuse("it must set at least one field")
	}
	return f, nil
}
