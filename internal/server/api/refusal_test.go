package api_test

import (
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	touch  = v1.RelationshipUpdate_OPERATION_TOUCH
	create = v1.RelationshipUpdate_OPERATION_CREATE
	remove = v1.RelationshipUpdate_OPERATION_DELETE

	invalid = codes.InvalidArgument
	failed  = codes.FailedPrecondition
)

func blob(sizeBytes int) *structpb.Struct {
	return must.Get(structpb.NewStruct(map[string]any{"note": strings.Repeat("x", sizeBytes)}))
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		ctx := t.Context()
		before := []string{anaViews, "doc:plan#viewer@user:bob"}
		good := c.MustWrite(testcluster.Touch(before...))
		docs := &v1.RelationshipFilter{ResourceType: "doc"}

		// Each write begins with a valid update, which must not be made either.
		type request = v1.WriteRelationshipsRequest
		write := func(spoil func(*request)) error {
			req := &request{Updates: []*v1.RelationshipUpdate{update(remove, anaViews), update(touch, "doc:new#viewer@user:cy")}}
			spoil(req)
			_, err := c.WriteRelationships(ctx, req)
			return err
		}
		also := func(operation v1.RelationshipUpdate_Operation, text string) error {
			return write(func(r *request) { r.Updates = append(r.Updates, update(operation, text)) })
		}
		with := func(spoil func(*v1.Relationship)) error {
			return write(func(r *request) { spoil(r.Updates[1].Relationship) })
		}
		given := func(operation v1.Precondition_Operation, filter *v1.RelationshipFilter, times int) error {
			return write(func(r *request) {
				r.OptionalPreconditions = slices.Repeat([]*v1.Precondition{{Operation: operation, Filter: filter}}, times)
			})
		}
		const match, noMatch = v1.Precondition_OPERATION_MUST_MATCH, v1.Precondition_OPERATION_MUST_NOT_MATCH

		wantError(t, with(func(r *v1.Relationship) { r.Resource.ObjectId = "a.b" }), invalid, "", `updates[1]: invalid resource id "a.b"`)
		wantError(t, with(func(r *v1.Relationship) { r.Resource.ObjectId = "*" }), invalid, "", "resource id")
		wantError(t, with(func(r *v1.Relationship) { r.Subject.Object.ObjectId = strings.Repeat("x", 1025) }), invalid, "", "subject id")
		wantError(t, with(func(r *v1.Relationship) { r.Subject = nil }), invalid, "", "subject type")
		wantError(t, with(func(r *v1.Relationship) { r.OptionalCaveat = &v1.ContextualizedCaveat{} }), invalid, "", "no name")
		wantError(t, with(func(r *v1.Relationship) { r.OptionalExpiresAt = &timestamppb.Timestamp{Seconds: 1 << 60} }), invalid, "", "expiration")
		wantError(t, with(func(r *v1.Relationship) {
			r.OptionalCaveat = &v1.ContextualizedCaveat{CaveatName: "office", Context: blob(25_000)}
		}), invalid, "MAX_RELATIONSHIP_CONTEXT_SIZE", "25000")
		wantError(t, write(func(r *request) { r.Updates[1].Operation = 0 }), invalid, "", "operation")
		wantError(t, write(func(r *request) { r.Updates = slices.Repeat(r.Updates, 501) }), invalid, "TOO_MANY_UPDATES_IN_REQUEST", "1002")
		wantError(t, write(func(r *request) { r.OptionalTransactionMetadata = blob(65_000) }), invalid, "TRANSACTION_METADATA_TOO_LARGE", "65000")
		wantError(t, also(touch, anaViews), invalid, "UPDATES_ON_SAME_RELATIONSHIP", anaViews)
		wantError(t, also(create, before[1]), codes.AlreadyExists, "ATTEMPT_TO_RECREATE_RELATIONSHIP", before[1])
		wantError(t, also(touch, "page:a#viewer@user:ana"), failed, "UNKNOWN_DEFINITION", "page")
		wantError(t, also(remove, "doc:a#editor@user:ana"), failed, "UNKNOWN_RELATION_OR_PERMISSION", "editor")
		wantError(t, also(touch, anaMayView), invalid, "CANNOT_UPDATE_PERMISSION", "view")
		wantError(t, also(touch, "doc:a#banned@user:*"), invalid, "INVALID_SUBJECT_TYPE", "user:*")
		wantError(t, also(touch, `doc:a#viewer@user:cy[office:{"floor":"top"}]`), invalid, "CAVEAT_PARAMETER_TYPE_ERROR", "floor")
		wantError(t, given(noMatch, docs, 1), failed, "WRITE_OR_DELETE_PRECONDITION_FAILURE", "a relationship matches")
		wantError(t, given(match, &v1.RelationshipFilter{OptionalRelation: "banned"}, 1), failed, "WRITE_OR_DELETE_PRECONDITION_FAILURE", "no relationship")
		wantError(t, given(noMatch, &v1.RelationshipFilter{ResourceType: "page"}, 1), failed, "UNKNOWN_DEFINITION", "page")
		wantError(t, given(match, &v1.RelationshipFilter{}, 1), invalid, "INVALID_FILTER", "empty")
		wantError(t, given(0, docs, 1), invalid, "", "operation")
		wantError(t, given(match, docs, 1001), invalid, "TOO_MANY_PRECONDITIONS_IN_REQUEST", "1001")

		deletion := func(filter *v1.RelationshipFilter, limit uint32) error {
			_, err := c.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: filter, OptionalLimit: limit})
			return err
		}
		wantError(t, deletion(nil, 0), invalid, "", "filter is required")
		wantError(t, deletion(&v1.RelationshipFilter{}, 0), invalid, "INVALID_FILTER", "at least one")
		wantError(t, deletion(&v1.RelationshipFilter{OptionalResourceId: "plan", OptionalResourceIdPrefix: "p"}, 0), invalid, "INVALID_FILTER", "both")
		wantError(t, deletion(&v1.RelationshipFilter{ResourceType: "doc", OptionalSubjectFilter: &v1.SubjectFilter{}}, 0), invalid, "", "subject type")
		wantError(t, deletion(docs, 1001), invalid, "EXCEEDS_MAXIMUM_ALLOWABLE_LIMIT", "1001")
		err := deletion(docs, 1)
		wantError(t, err, invalid, "TOO_MANY_RELATIONSHIPS_FOR_TRANSACTIONAL_DELETE", "more than 1")
		if got := infoOf(err).GetMetadata(); got["limit"] != "1" || got["filter_resource_type"] != "doc" {
			t.Errorf("zed needs the limit and the type, but got %v", got)
		}

		_, err = importAll(t, c, "doc:new#viewer@user:cy", anaViews)
		wantError(t, err, codes.AlreadyExists, "ATTEMPT_TO_RECREATE_RELATIONSHIP", anaViews)

		schema := func(text string) error {
			_, err := c.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: text})
			return err
		}
		wantError(t, schema("definition {"), invalid, "SCHEMA_PARSE_ERROR", "line 1")
		wantError(t, schema("definition user {}"), invalid, "SCHEMA_TYPE_ERROR", "doc:plan#viewer")
		wantError(t, schema(documents+strings.Repeat(" ", 4<<20)), invalid, "", "maximum")

		check := func(spoil func(*v1.CheckPermissionRequest)) error {
			req := checkRequest(wire.AtLeast(good), anaMayView)
			spoil(req)
			_, err := c.CheckPermission(ctx, req)
			return err
		}
		withToken := func(text string) error {
			return check(func(r *v1.CheckPermissionRequest) { r.Consistency = wire.AtLeast(&v1.ZedToken{Token: text}) })
		}
		ours := cluster.Nodes[0].Node.API.Replica.Cluster()
		wantError(t, check(func(r *v1.CheckPermissionRequest) { r.Resource = nil }), invalid, "", "resource type")
		wantError(t, check(func(r *v1.CheckPermissionRequest) { r.Permission = "fly" }), failed, "UNKNOWN_RELATION_OR_PERMISSION", "fly")
		wantError(t, check(func(r *v1.CheckPermissionRequest) { r.Subject.Object.ObjectId = "*" }), invalid, "WILDCARD_NOT_ALLOWED", "wildcard")
		wantError(t, check(func(r *v1.CheckPermissionRequest) { r.Context = blob(4096) }), invalid, "", "4096")
		wantError(t, withToken(""), invalid, "", "garbled")
		wantError(t, withToken(good.Token[:20]), invalid, "", "garbled")
		wantError(t, withToken(token.Lineage("").Encode(&ident.Cluster{Name: ours.Name}, token.Stamp{Revision: 1 << 40})), invalid, "", "forged")
		wantError(t, withToken(token.Lineage("").Encode(&ident.Cluster{}, token.Stamp{Revision: 1})), invalid, "", "another cluster")

		_, err = c.CheckBulkPermissions(ctx, &v1.CheckBulkPermissionsRequest{Items: slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{{}}, 10_001)})
		wantError(t, err, invalid, "TOO_MANY_CHECKS_IN_REQUEST", "10001")
		_, err = drain(c.ReadRelationships(ctx, &v1.ReadRelationshipsRequest{RelationshipFilter: docs, OptionalCursor: &v1.Cursor{Token: "x"}}))
		wantError(t, err, invalid, "INVALID_CURSOR", "garbled")
		_, err = drain(c.Watch(ctx, &v1.WatchRequest{OptionalObjectTypes: []string{"doc"}, OptionalRelationshipFilters: []*v1.RelationshipFilter{docs}}))
		wantError(t, err, invalid, "", "not both")

		wantSame(t, everything(t, c), before)
		if got := must.Get(c.ReadSchema(ctx, &v1.ReadSchemaRequest{})).SchemaText; got != documents {
			t.Errorf("the schema is now %.200q", got)
		}
	})
}
