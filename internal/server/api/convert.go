package api

import (
	"errors"
	"fmt"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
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
	return inPart(fmt.Sprintf("%s[%d]", list, index), err)
}

func inPart(part string, err error) error {
	var known *fault.Error
	if !errors.As(err, &known) {
		return err
	}
	located := *known
	located.Message = part + ": " + known.Message
	return &located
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

// tupleOf converts a relationship and validates its syntax and size. A restore may bring any nesting that was once stored.
func (s *snapshots) tupleOf(r *v1.Relationship) (tuple.Tuple, error) {
	if err := wire.CheckNesting("the caveat context", r.GetOptionalCaveat().GetContext()); err != nil && !s.Replica.Head().Restoring {
		return tuple.Tuple{}, err
	}
	t, err := wire.TupleOf(r)
	if len(t.Context) > tuple.MaxContextBytes {
		return t, exceeds("MAX_RELATIONSHIP_CONTEXT_SIZE", "the size in bytes of the caveat context of "+t.Key.String(),
			len(t.Context), tuple.MaxContextBytes, "context_size", "max_allowed_size").With("relationship", t.Key.String())
	}
	return t, invalid(err)
}

// replyBytes is a little more than the size of a tuple as a message.
func replyBytes(t tuple.Tuple) int { return t.SizeBytes() + len(t.Caveat) + len(t.Context) + 64 }

// contextValueBytes is what a stored context or metadata takes beyond its text, once it is a message.
func contextValueBytes(encoded string) int {
	if encoded == "" {
		return 0
	}
	return budget.ValueBytes([]byte(encoded), (*structpb.Struct)(nil).ProtoReflect().Descriptor())
}

// filterOf converts and validates a filter, which must set at least one field.
func filterOf(in *v1.RelationshipFilter) (tuple.Filter, error) {
	subject := in.GetOptionalSubjectFilter()
	f := tuple.Filter{
		ResourceType: in.GetResourceType(), ResourceID: in.GetOptionalResourceId(), ResourceIDPrefix: in.GetOptionalResourceIdPrefix(),
		Relation: in.GetOptionalRelation(), SubjectType: subject.GetSubjectType(), SubjectID: subject.GetOptionalSubjectId(),
		SubjectRelation: subject.GetOptionalRelation().GetRelation(), HasSubjectRelation: subject.GetOptionalRelation() != nil,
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
		return f, schema.InvalidFilter(f, "it has both a resource id and a resource id prefix")
	case f == tuple.Filter{}:
		return f, schema.InvalidFilter(f, "it must set at least one field")
	}
	return f, nil
}
