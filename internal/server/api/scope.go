package api

import (
	"cmp"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/server/auth"
)

// A key that is limited to types reads and changes only relationships whose resources are of those types. Its answers
// follow the schema wherever that leads, so whatever shows how an answer was reached is cut at the other types.
//
// The guard applies this to every message, and admit to a scanned request. The calls that carry bytes or a schema ask the key themselves.

// permit refuses a request that goes beyond its key. It comes before any look at the schema or the data.
func permit(key *auth.Key, method string, request any) error {
	if r, ok := request.(interface{ GetWithTracing() bool }); ok && r.GetWithTracing() && !key.May(auth.Explain) {
		return key.Require(auth.Explain)
	}
	if r, ok := request.(*changing.ChangeRequest); ok {
		return permitChange(key, r)
	}
	if !key.Limited() || auth.Needs(method)&^auth.ReadSchema == 0 {
		return nil
	}
	switch r := request.(type) {
	case aboutResource:
		return key.RequireType(resourceType(r))
	case checksMessage:
		return requireTypes(key, r.GetItems(), resourceType)
	case resourcesMessage:
		return key.RequireType(r.GetResourceObjectType())
	case *v1.ReadRelationshipsRequest:
		return key.RequireType(r.GetRelationshipFilter().GetResourceType())
	case interface {
		GetOptionalRelationshipFilter() *v1.RelationshipFilter
	}:
		return key.RequireType(r.GetOptionalRelationshipFilter().GetResourceType())
	case *v1.WatchRequest:
		if len(r.GetOptionalObjectTypes())+len(r.GetOptionalRelationshipFilters()) == 0 {
			return key.RequireType("")
		}
		return cmp.Or(requireTypes(key, r.GetOptionalObjectTypes(), func(name string) string { return name }),
			requireTypes(key, r.GetOptionalRelationshipFilters(), (*v1.RelationshipFilter).GetResourceType))
	case *v1.WriteRelationshipsRequest:
		return permitWrite(key, r)
	case *v1.DeleteRelationshipsRequest:
		return cmp.Or(key.RequireType(r.GetRelationshipFilter().GetResourceType()), requireTypes(key, r.GetOptionalPreconditions(), preconditionType))
	case *v1.ImportBulkRelationshipsRequest:
		return requireTypes(key, r.GetRelationships(), resourceType)
	case *wrapperspb.BytesValue, *v1.WriteSchemaRequest:
		return nil
	default:
		return key.RequireType("")
	}
}

func permitWrite(key *auth.Key, r writeMessage) error {
	return cmp.Or(requireTypes(key, r.GetUpdates(), func(u *v1.RelationshipUpdate) string { return resourceType(u.GetRelationship()) }),
		requireTypes(key, r.GetOptionalPreconditions(), preconditionType))
}

// checksMessage is a request with the items of a bulk check.
type checksMessage interface {
	GetItems() []*v1.CheckBulkPermissionsRequestItem
}

type aboutResource interface{ GetResource() *v1.ObjectReference }

func resourceType[T aboutResource](m T) string { return m.GetResource().GetObjectType() }

func preconditionType(p *v1.Precondition) string { return p.GetFilter().GetResourceType() }

func requireTypes[T any](key *auth.Key, items []T, typeOf func(T) string) error {
	for _, item := range items {
		if err := key.RequireType(typeOf(item)); err != nil {
			return err
		}
	}
	return nil
}

// confine removes from a response what its key may not see.
func confine(key *auth.Key, response any) {
	switch r := response.(type) {
	case *v1.CheckPermissionResponse:
		confineDebug(key, r.GetDebugTrace())
	case *v1.CheckBulkPermissionsResponse:
		for _, pair := range r.GetPairs() {
			confineDebug(key, pair.GetItem().GetDebugTrace())
			if failure := pair.GetError(); failure != nil && key.Limited() {
				pair.Response = &v1.CheckBulkPermissionsPair_Error{Error: withoutData(status.FromProto(failure)).Proto()}
			}
		}
	case *v1.ExpandPermissionTreeResponse:
		confineTree(key, r.GetTreeRoot())
	}
}

// confineTree leaves a userset of another type unexpanded, which keeps the tree's meaning.
func confineTree(key *auth.Key, tree *v1.PermissionRelationshipTree) {
	if !key.Covers(tree.GetExpandedObject().GetObjectType()) {
		set := &v1.SubjectReference{Object: tree.GetExpandedObject(), OptionalRelation: tree.GetExpandedRelation()}
		tree.TreeType = &v1.PermissionRelationshipTree_Leaf{Leaf: &v1.DirectSubjectSet{Subjects: []*v1.SubjectReference{set}}}
	}
	for _, child := range tree.GetIntermediate().GetChildren() {
		confineTree(key, child)
	}
}

// conceal returns a call's error as its key may see it.
func conceal(key *auth.Key, method string, err error) error {
	if err == nil || !key.Limited() || auth.Needs(method)&(auth.Check|auth.Lookup) == 0 {
		return err
	}
	return withoutData(statusOf(err)).Err()
}

// withoutData replaces the errors of an evaluation that quote what it passed through: a cycle's objects, or a condition's values.
func withoutData(failure *status.Status) *status.Status {
	const hidden = "; the details may concern other types, so only a key for all types is shown them"
	switch reason := fault.ReasonOf(failure); {
	case reason == "CAVEAT_EVALUATION_ERROR":
		return fault.New(failure.Code(), reason, "a caveat could not be evaluated"+hidden).GRPCStatus()
	case reason == "" && failure.Code() == codes.FailedPrecondition:
		return fault.New(failure.Code(), reason, "the answer depends on its own negation, through a cycle"+hidden).GRPCStatus()
	default:
		return failure
	}
}
