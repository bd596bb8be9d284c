package api

import (
	"cmp"
	"context"
	"strconv"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/cover"
	"quillhouse.example/pemba/internal/query/lookup"
)

// lookupService lists resources, subjects and grants.
type lookupService struct {
	listing.UnimplementedListServiceServer
	*evaluator
	lookups *lookup.Engine
	covers  *cover.Engine
}

// LookupResources streams the resources on which a subject has a permission, each once and with a cursor.
func (s *lookupService) LookupResources(req *v1.LookupResourcesRequest, stream grpc.ServerStreamingServer[v1.LookupResourcesResponse]) error {
	q, err := resourcesQueryOf(req)
	if err != nil {
		return err
	}
	batchSize, err := batchSizeOf(req)
	if err != nil {
		return err
	}
	v, err := s.openLookup(stream.Context(), req, req.GetOptionalLimit(), &q.Context, lookup.RevisionsSinceFirst,
		"resources", q.Type, q.Permission, q.Subject.String())
	if err != nil {
		return err
	}
	defer v.close()
	if err := checkResourcesQuery(stream.Context(), v.Plan, q); err != nil {
		return err
	}
	page := lookup.Page{After: v.after, Limit: int(req.GetOptionalLimit())}
	if v.resumes != 0 {
		if page.First, err = s.proved.Exactly(stream.Context(), v.resumes); err != nil {
			return err
		}
		defer s.Replica.Pin(v.resumes)()
		v.next.Revision = v.resumes
	}
	run := func(emit func(lookup.Found) error) error {
		return s.lookupsOf(stream.Context()).Resources(stream.Context(), v.Snapshot, q, page, emit)
	}
	if batchSize > 0 {
		return (&lookupBatcher{stream: stream, view: v, size: batchSize}).send(run)
	}
	return run(func(found lookup.Found) error {
		permissionship, missing := lookupOutcomeOf(found.Result)
		return stream.Send(&v1.LookupResourcesResponse{
			LookedUpAt: v.token, ResourceObjectId: found.ID, Permissionship: permissionship, PartialCaveatInfo: missing,
			AfterResultCursor: v.cursor(found.Position),
		})
	})
}

// LookupSubjects streams the subjects that have a permission on a resource, in order and each with a cursor.
func (s *lookupService) LookupSubjects(req *v1.LookupSubjectsRequest, stream grpc.ServerStreamingServer[v1.LookupSubjectsResponse]) error {
	q := lookup.SubjectsQuery{
		Resource: wire.ObjectOf(req.GetResource()), Permission: req.GetPermission(),
		SubjectType: req.GetSubjectObjectType(), SubjectRelation: req.GetOptionalSubjectRelation(),
		OmitWildcard: req.GetWildcardOption() == v1.LookupSubjectsRequest_WILDCARD_OPTION_EXCLUDE_WILDCARDS,
	}
	err := cmp.Or(q.Resource.Validate(), tuple.ValidateRelation("permission", q.Permission), tuple.ValidateType("subject type", q.SubjectType))
	if err == nil && q.SubjectRelation != "" {
		err = tuple.ValidateRelation("subject relation", q.SubjectRelation)
	}
	if err != nil {
		return invalid(err)
	}
	v, err := s.openLookup(stream.Context(), req, req.GetOptionalConcreteLimit(), &q.Context, nil,
		"subjects", q.Resource.String(), q.Permission, q.SubjectType, q.SubjectRelation, strconv.FormatBool(q.OmitWildcard))
	if err != nil {
		return err
	}
	defer v.close()
	if err := cmp.Or(v.Schema.CheckIDs(q.Resource.ID, ""), reachOf(stream.Context(), v.Schema).CheckSubject(q.SubjectType, q.SubjectRelation)); err != nil {
		return err
	}
	err = v.Schema.CheckQuery(q.Resource.Type, q.Permission, q.SubjectType, q.SubjectRelation)
	if err = cmp.Or(err, v.Plan.Type(q.Resource.Type).Relation(q.Permission).CheckListable()); err != nil {
		return err
	}
	page := lookup.Page{After: v.after, Limit: int(req.GetOptionalConcreteLimit())}
	return s.lookupsOf(stream.Context()).Subjects(stream.Context(), v.Snapshot, q, page, func(found lookup.Found) error {
		return stream.Send(subjectsResponse(v, found))
	})
}

// lookupMessage is what the requests of both lookups have in common.
type lookupMessage interface {
	GetConsistency() *v1.Consistency
	GetOptionalCursor() *v1.Cursor
	GetContext() *structpb.Struct
}

// openLookup checks the limit, converts the caveat context into *arguments, and opens a view whose
// cursors are tied to that context, and to any assumed relationships, as well as to the query. If they keep the first page's revision, since says how much
// later a position's own page was answered.
func (s *lookupService) openLookup(
	ctx context.Context, m lookupMessage, limit uint32, arguments *map[string]any, since func(position []byte) tuple.Revision, query ...string,
) (v *view, err error) {
	if err := checkLimit(limit, maxLimit); err != nil {
		return nil, err
	}
	if *arguments, err = contextOf(m.GetContext()); err != nil {
		return nil, err
	}
	encoded, err := tuple.EncodeContext(m.GetContext())
	if err != nil {
		return nil, invalid(err)
	}
	query = append(query, encoded)
	if keys := assumedIn(ctx); keys != nil {
		query = append(query, wire.FormatPlainAssumed(keys))
	}
	v, err = s.openWith(ctx, m.GetConsistency(), m.GetOptionalCursor(), query, func(from token.Cursor, want consistency) (consistency, error) {
		resumed := want
		if want.Revision < from.Revision { // An older snapshot than the cursor's could lack what has been allowed since before the first page.
			resumed.Stamp = from.Stamp()
		}
		if since != nil {
			from.Revision += since(from.Position)
		}
		return resumed, from.Continues(want.mode, want.Revision)
	})
	if err == nil {
		_ = grpc.SetTrailer(ctx, metadata.Pairs(wire.LookedUpAtTrailer, v.token.GetToken())) // It fails only once the caller has gone.
	}
	return v, err
}

//nolint:staticcheck // Released clients still read the deprecated fields.
func subjectsResponse(v *view, found lookup.Found) *v1.LookupSubjectsResponse {
	subject := resolvedSubject(found)
	response := &v1.LookupSubjectsResponse{
		LookedUpAt: v.token, Subject: subject, AfterResultCursor: v.cursor(found.Position),
		SubjectObjectId: found.ID, Permissionship: subject.Permissionship, PartialCaveatInfo: subject.PartialCaveatInfo,
	}
	for _, excluded := range found.Excluded {
		response.ExcludedSubjects = append(response.ExcludedSubjects, resolvedSubject(excluded))
		response.ExcludedSubjectIds = append(response.ExcludedSubjectIds, excluded.ID)
	}
	return response
}

func resolvedSubject(found lookup.Found) *v1.ResolvedSubject {
	permissionship, missing := lookupOutcomeOf(found.Result)
	return &v1.ResolvedSubject{SubjectObjectId: found.ID, Permissionship: permissionship, PartialCaveatInfo: missing}
}

func lookupOutcomeOf(result check.Result) (v1.LookupPermissionship, *v1.PartialCaveatInfo) {
	if result.Answer == check.Yes {
		return v1.LookupPermissionship_LOOKUP_PERMISSIONSHIP_HAS_PERMISSION, nil
	}
	return v1.LookupPermissionship_LOOKUP_PERMISSIONSHIP_CONDITIONAL_PERMISSION, &v1.PartialCaveatInfo{MissingRequiredContext: result.Missing}
}

// setMessage is a request about one relation or permission of one resource.
type setMessage interface {
	aboutResource
	GetConsistency() *v1.Consistency
	GetPermission() string
}

// openSet returns a request's set, and a view under whose schema that is valid.
func (s *lookupService) openSet(ctx context.Context, m setMessage) (set tuple.Subject, v *view, err error) {
	set = tuple.Subject{Object: wire.ObjectOf(m.GetResource()), Relation: m.GetPermission()}
	if err := cmp.Or(set.Object.Validate(), tuple.ValidateRelation("permission", set.Relation)); err != nil {
		return set, nil, invalid(err)
	}
	if v, err = s.open(ctx, m.GetConsistency(), nil); err != nil {
		return set, nil, err
	}
	if err := cmp.Or(v.Schema.CheckIDs(set.ID, ""), v.Schema.CheckName(set.Type, set.Relation)); err != nil {
		v.close()
		return set, nil, err
	}
	return set, v, nil
}

// ExpandPermissionTree returns the tree of relations behind a permission.
func (s *lookupService) ExpandPermissionTree(ctx context.Context, req *v1.ExpandPermissionTreeRequest) (*v1.ExpandPermissionTreeResponse, error) {
	set, v, err := s.openSet(ctx, req)
	if err != nil {
		return nil, err
	}
	defer v.close()
	tree, err := s.lookupsOf(ctx).Expand(ctx, v.Snapshot, set)
	if err != nil {
		return nil, err
	}
	return &v1.ExpandPermissionTreeResponse{ExpandedAt: v.token, TreeRoot: treeMessage(tree)}, nil
}

func treeMessage(tree *lookup.Tree) *v1.PermissionRelationshipTree {
	message := &v1.PermissionRelationshipTree{ExpandedObject: wire.Object(tree.Of.Object), ExpandedRelation: tree.Of.Relation}
	set := &v1.AlgebraicSubjectSet{}
	switch tree.Op {
	case schema.OpUnion:
		set.Operation = v1.AlgebraicSubjectSet_OPERATION_UNION
	case schema.OpIntersect:
		set.Operation = v1.AlgebraicSubjectSet_OPERATION_INTERSECTION
	case schema.OpExclude:
		set.Operation = v1.AlgebraicSubjectSet_OPERATION_EXCLUSION
	default:
		leaf := &v1.DirectSubjectSet{Subjects: wire.Subjects(tree.Subjects)}
		message.TreeType = &v1.PermissionRelationshipTree_Leaf{Leaf: leaf}
		return message
	}
	for _, child := range tree.Children {
		set.Children = append(set.Children, treeMessage(child))
	}
	message.TreeType = &v1.PermissionRelationshipTree_Intermediate{Intermediate: set}
	return message
}
