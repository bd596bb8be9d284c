package ways

import (
	"maps"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	oldreflection "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/reducing"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/server/authzen"
	"quillhouse.example/pemba/internal/server/methods"
)

// The revocation takes the grant away, and the permission relic out of the schema.
const (
	grant     = "doc:secret#viewer@user:eve"
	newSchema = `use expiration
definition user {}
definition scratch { relation holder: user }
definition doc {
	relation viewer: user | user with expiration
	permission view = viewer
}`
	// assumed bears on no answer.
	assumed = "scratch:any#holder@user:ana"
)

var oldSchema = strings.Replace(newSchema, "view = viewer", "view = relic\n\tpermission relic = viewer", 1)

// sample is a request. In it $TOKEN stands for the caller's newest token, $SCHEMA for the schema, $ID for a new id,
// and $ROW for a new row in its stored form.
type sample struct {
	request string
	// shows is in the answer before the revocation, and never after it.
	shows string
	// before and after are its codes on a sound cluster, on either side of the revocation.
	before, after codes.Code
}

const (
	fresh      = `"consistency": {"atLeastAsFresh": {"token": "$TOKEN"}}`
	secret     = `"resource": {"objectType": "doc", "objectId": "secret"}`
	eve        = `"subject": {"object": {"objectType": "user", "objectId": "eve"}}`
	mayView    = secret + `, "permission": "view", ` + eve
	evesDocs   = fresh + `, "resourceObjectType": "doc", "permission": "view", ` + eve
	docs       = `{"resourceType": "doc"}`
	ifGranted  = `"optionalPreconditions": [{"operation": "OPERATION_MUST_MATCH", "filter": {"resourceType": "doc", "optionalResourceId": "secret"}}]`
	scratchRow = `{"resource": {"objectType": "scratch", "objectId": "$ID"}, "relation": "holder", ` + eve + `}`
	touch      = `"updates": [{"operation": "OPERATION_TOUCH", "relationship": ` + scratchRow + `}]`

	zenToken    = `"context": {"pemba_token": "$TOKEN"}`
	zenQuestion = `"subject": {"type": "user", "id": "eve"}, "action": {"name": "view"}, "resource": {"type": "doc", "id": "secret"}`
)

func asks(fields, shows string) sample { return sample{request: "{" + fields + "}", shows: shows} }

func always(fields string, code codes.Code) sample {
	return sample{request: "{" + fields + "}", before: code, after: code}
}

func needsGrant(fields string) sample {
	return sample{request: "{" + fields + ", " + ifGranted + "}", after: codes.FailedPrecondition}
}

var (
	bulkCheck  = asks(fresh+`, "items": [{`+mayView+`}]`, "HAS_PERMISSION")
	export     = asks(fresh+`, "optionalLimit": 10, "optionalRelationshipFilter": `+docs, `"secret"`)
	bulkImport = always(`"relationships": [`+scratchRow+`]`, codes.OK)
	reflect    = asks(fresh, "relic")
	diff       = asks(fresh+`, "comparisonSchema": "$SCHEMA_AFTER"`, "relic")
	computable = asks(fresh+`, "definitionName": "doc", "relationName": "viewer"`, "relic")
	dependent  = asks(fresh+`, "definitionName": "doc", "permissionName": "view"`, "relic")
	counter    = always("", codes.Unimplemented)
	// A restore takes only a cluster with no schema.
	restoreStep = always("", codes.InvalidArgument)
)

// samples is by a method's full name, or by the path of one of AuthZEN's calls.
var samples = map[string]sample{
	v1.PermissionsService_CheckPermission_FullMethodName:      asks(fresh+", "+mayView, "HAS_PERMISSION"),
	v1.PermissionsService_CheckBulkPermissions_FullMethodName: bulkCheck,
	v1.ExperimentalService_BulkCheckPermission_FullMethodName: bulkCheck,
	listing.ListService_Filter_FullMethodName:                 asks(evesDocs+`, "ids": ["secret"]`, `"secret"`),
	checkstream.Method: {},

	watching.WatchedCheckService_WatchChecks_FullMethodName:     bulkCheck,
	watching.WatchedCheckService_WatchChecksBidi_FullMethodName: bulkCheck,

	v1.PermissionsService_LookupResources_FullMethodName:      asks(evesDocs, `"secret"`),
	v1.PermissionsService_LookupSubjects_FullMethodName:       asks(fresh+", "+secret+`, "permission": "view", "subjectObjectType": "user"`, `"eve"`),
	listing.ListService_Cover_FullMethodName:                  asks(evesDocs, `"secret"`),
	listing.ListService_Count_FullMethodName:                  asks(evesDocs+`, "optionalLimit": 1`, `"count":1`),
	v1.PermissionsService_ExpandPermissionTree_FullMethodName: asks(fresh+", "+secret+`, "permission": "view"`, `"eve"`),
	listing.ListService_Grants_FullMethodName:                 asks(fresh+", "+secret+`, "permission": "view"`, `"eve"`),

	v1.PermissionsService_ReadRelationships_FullMethodName:        asks(fresh+`, "relationshipFilter": `+docs, `"secret"`),
	v1.PermissionsService_ExportBulkRelationships_FullMethodName:  export,
	v1.ExperimentalService_BulkExportRelationships_FullMethodName: export,
	v1.WatchService_Watch_FullMethodName: always(
		`"optionalStartCursor": {"token": "$TOKEN"}, "optionalObjectTypes": ["doc"], "optionalUpdateKinds": ["WATCH_KIND_INCLUDE_CHECKPOINTS"]`, codes.OK),
	reducing.TokenService_Reduce_FullMethodName: always(`"joined": {"token": "$TOKEN.$TOKEN"}`, codes.OK),

	v1.SchemaService_ReadSchema_FullMethodName:                              asks("", "relic"),
	v1.SchemaService_ReflectSchema_FullMethodName:                           reflect,
	v1.SchemaService_DiffSchema_FullMethodName:                              diff,
	v1.SchemaService_ComputablePermissions_FullMethodName:                   computable,
	v1.SchemaService_DependentRelations_FullMethodName:                      dependent,
	v1.ExperimentalService_ExperimentalReflectSchema_FullMethodName:         reflect,
	v1.ExperimentalService_ExperimentalDiffSchema_FullMethodName:            diff,
	v1.ExperimentalService_ExperimentalComputablePermissions_FullMethodName: computable,
	v1.ExperimentalService_ExperimentalDependentRelations_FullMethodName:    dependent,

	v1.PermissionsService_WriteRelationships_FullMethodName:       needsGrant(touch),
	changing.ChangeService_Change_FullMethodName:                  needsGrant(touch),
	v1.PermissionsService_DeleteRelationships_FullMethodName:      needsGrant(`"relationshipFilter": {"resourceType": "scratch", "optionalResourceId": "$ID"}`),
	v1.SchemaService_WriteSchema_FullMethodName:                   always(`"schema": "$SCHEMA"`, codes.OK),
	v1.PermissionsService_ImportBulkRelationships_FullMethodName:  bulkImport,
	v1.ExperimentalService_BulkImportRelationships_FullMethodName: bulkImport,

	loading.StageMethod:         bulkImport,
	loading.StageRowsMethod:     {request: "$ROW"},
	loading.KeepMethod:          always("", codes.OK),
	loading.CommitMethod:        always(`"load": "$ID", "small": "$SMALL"`, codes.OK),
	loading.JoinMethod:          always(`"load": "$ID", "offer": {"index": 0, "of": 1, "id": "$ID"}`, codes.OK),
	loading.BackupMethod:        asks(`"after": "$TOKEN"`, "relic"),
	loading.BeginRestoreMethod:  restoreStep,
	loading.InheritMethod:       restoreStep,
	loading.FinishRestoreMethod: restoreStep,

	trail.ListMethod:   always(`"first": "$TOKEN", "last": "$TOKEN", "object": "doc"`, codes.OK),
	trail.UndoMethod:   always(`"first": "$TOKEN", "last": "$TOKEN", "object": "doc"`, codes.OK),
	trail.FollowMethod: always(`"after": "$TOKEN"`, codes.OK),
	trail.KeysMethod:   always(`"through": "$TOKEN"`, codes.OK),

	v1.ExperimentalService_ExperimentalCountRelationships_FullMethodName:            counter,
	v1.ExperimentalService_ExperimentalRegisterRelationshipCounter_FullMethodName:   counter,
	v1.ExperimentalService_ExperimentalUnregisterRelationshipCounter_FullMethodName: counter,

	healthpb.Health_Check_FullMethodName:                               always("", codes.OK),
	healthpb.Health_List_FullMethodName:                                always("", codes.OK),
	healthpb.Health_Watch_FullMethodName:                               always("", codes.OK),
	reflection.ServerReflection_ServerReflectionInfo_FullMethodName:    always(`"listServices": ""`, codes.OK),
	oldreflection.ServerReflection_ServerReflectionInfo_FullMethodName: always(`"listServices": ""`, codes.OK),

	"/access/v1/evaluation":      asks(zenToken+", "+zenQuestion, `"decision":true`),
	"/access/v1/evaluations":     asks(zenToken+", "+zenQuestion+`, "evaluations": [{}, {"context": {}}]`, `"decision":true`),
	"/access/v1/search/subject":  asks(zenToken+", "+zenQuestion, `"eve"`),
	"/access/v1/search/resource": asks(zenToken+", "+zenQuestion, `"secret"`),
	"/access/v1/search/action":   asks(zenToken+", "+zenQuestion, `"view"`),
}

// call is a method, or one of AuthZEN's calls with the row of the method that it counts as.
type call struct {
	name string
	methods.Method
	sample
	// assuming adds the header Pemba-Assume-Base64.
	assuming bool
}

func (c call) hasToken() bool { return strings.Contains(c.request, "$TOKEN") }

// needsLog is set for a call that only a node which is up to date may answer.
func (c call) needsLog() bool {
	return c.hasToken() || c.shows != "" || c.Effect == methods.ChangesOnce
}

// allCalls fails the test for a method that has no sample.
func allCalls(t *testing.T) (calls []call) {
	rows := maps.Collect(methods.All())
	for _, e := range authzen.Endpoints() {
		rows[e.Path] = methods.Of(e.Method)
	}
	if names := slices.Sorted(maps.Keys(rows)); !slices.Equal(names, slices.Sorted(maps.Keys(samples))) {
		t.Fatalf("there must be a sample for each of these, and no other: %q", names)
	}
	for name, row := range rows {
		calls = append(calls, call{name: name, Method: row, sample: samples[name]})
		if row.Has(methods.Assumes) && name != "/access/v1/search/action" {
			calls = append(calls, call{name, row, samples[name], true})
		}
	}
	return calls
}
