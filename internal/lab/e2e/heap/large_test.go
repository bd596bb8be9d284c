package heap

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/reducing"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const schema = `caveat listed(xs list<any>) { true in xs }
definition user {}
definition group { relation member: user | group#member }
definition folder {
	relation parent: folder
	relation viewer: user | user:* | group#member | user with listed
	relation banned: user | group#member
	permission view = (viewer + parent->view) - banned
}`

const deep, wide, dense, long = 1400, 30_000, 100, 1200

func numbered(format string, n int) []string {
	texts := make([]string, n)
	for i := range texts {
		texts[i] = fmt.Sprintf(format, i, i+1)
	}
	return texts
}

func denseContext(items int) *structpb.Struct {
	return must.Get(structpb.NewStruct(map[string]any{"xs": slices.Repeat([]any{false}, items)}))
}

// denseRows have contexts of 20 KB, which take half a megabyte once they are decoded.
func denseRows(id string, n int) []tuple.Update { return rowsWith(denseContext(5000), id, n) }

func longRows(id string, n int) []tuple.Update {
	return rowsWith(must.Get(structpb.NewStruct(map[string]any{"xs": []any{strings.Repeat("x", 24_000)}})), id, n)
}

func rowsWith(context *structpb.Struct, id string, n int) []tuple.Update {
	rows, encoded := testcluster.Touch(numbered("folder:"+id+"#viewer@user:u%[1]d", n)...), must.Get(tuple.EncodeContext(context))
	for i := range rows {
		rows[i].Caveat, rows[i].Context = "listed", encoded
	}
	return rows
}

// fill writes one folder of each shape, and returns the tokens before and after.
func fill(c *testcluster.Client) (before, after *v1.ZedToken) {
	before = c.MustWriteSchema(schema)
	rows := testcluster.Touch(slices.Concat(
		numbered("folder:deep%d#parent@folder:deep%d", deep), []string{fmt.Sprintf("folder:deep%d#viewer@user:ana", deep)},
		numbered("folder:wide#viewer@group:g%[1]d#member", wide), numbered("group:g%[1]d#member@user:u%[1]d", wide),
		numbered("folder:f%[1]d#parent@folder:deep0", wide), numbered("folder:open#banned@user:u%[1]d", wide), []string{"folder:open#viewer@user:*"},
	)...)
	for page := range slices.Chunk(rows, 1000) {
		c.MustWrite(page)
	}
	for page := range slices.Chunk(append(denseRows("dense", dense), longRows("long", long)...), 50) {
		after = c.MustWrite(page)
	}
	time.Sleep(time.Minute) // Merges and the skeleton are then done.
	return before, after
}

func folder(id string) *v1.ObjectReference {
	return &v1.ObjectReference{ObjectType: "folder", ObjectId: id}
}

func user(id string) *v1.SubjectReference {
	return &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: id}}
}

func loadsOfFolder(id string) []load {
	at, filter := wire.Latest(), &v1.RelationshipFilter{ResourceType: "folder", OptionalResourceId: id}
	items := slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{{Resource: folder(id), Permission: "view", Subject: user("u7")}}, 5)
	loads := []load{
		{method: v1.PermissionsService_CheckPermission_FullMethodName, message: &v1.CheckPermissionRequest{Consistency: at, Resource: folder(id), Permission: "view", Subject: user("nobody")}},
		{method: v1.PermissionsService_CheckPermission_FullMethodName, shape: "traced ", message: &v1.CheckPermissionRequest{Consistency: at, Resource: folder(id), Permission: "view", Subject: user("nobody"), WithTracing: true}},
		{method: v1.PermissionsService_CheckBulkPermissions_FullMethodName, shape: "traced ", message: &v1.CheckBulkPermissionsRequest{Consistency: at, Items: items, WithTracing: true}},
		{method: v1.PermissionsService_ExpandPermissionTree_FullMethodName, message: &v1.ExpandPermissionTreeRequest{Consistency: at, Resource: folder(id), Permission: "view"}},
		{method: v1.PermissionsService_LookupSubjects_FullMethodName, message: &v1.LookupSubjectsRequest{Consistency: at, Resource: folder(id), Permission: "view", SubjectObjectType: "user"}},
		{method: listing.ListService_Grants_FullMethodName, message: &listing.GrantsRequest{Consistency: at, Resource: folder(id), Permission: "view", ExpandGroups: true, OptionalLimit: 10_000}},
		{method: v1.PermissionsService_ReadRelationships_FullMethodName, message: &v1.ReadRelationshipsRequest{Consistency: at, RelationshipFilter: filter}},
		{method: trail.ListMethod, message: must.Get(loading.Encode(trail.Request{Object: "folder:" + id}))},
		{method: trail.UndoMethod, message: must.Get(loading.Encode(trail.Request{Object: "folder:" + id, Since: time.Now().Add(-time.Hour), InParts: true}))},
	}
	for i := range loads {
		loads[i].shape += id
	}
	return loads
}

func largeSchema(word string) string {
	var text strings.Builder
	text.WriteString(schema)
	for i := range 10_000 {
		fmt.Fprintf(&text, "\ndefinition %[1]s%[2]d { relation parent: %[1]s%[2]d | folder \n relation viewer: user | group#member \n permission view = viewer + parent->view }", word, i)
	}
	return text.String()
}

func loadsOfRows(before, after *v1.ZedToken) []load {
	at, context := wire.Latest(), denseContext(1000)
	items := slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{{Resource: folder("dense"), Permission: "view", Subject: user("u7"), Context: context}}, 200)
	plainItems := slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{{Resource: folder("open"), Permission: "view", Subject: user("u7")}}, 10_000)
	oldItems := slices.Repeat([]*v1.BulkCheckPermissionRequestItem{{Resource: folder("open"), Permission: "view", Subject: user("u7")}}, 10_000)
	updates, imported := must.Get(wire.Updates(denseRows("written", 50))), new(v1.ImportBulkRelationshipsRequest)
	for _, u := range must.Get(wire.Updates(denseRows("dense", 100))) {
		imported.Relationships = append(imported.Relationships, u.Relationship)
	}
	loads := []load{
		{method: v1.PermissionsService_CheckBulkPermissions_FullMethodName, message: &v1.CheckBulkPermissionsRequest{Consistency: at, Items: items}},
		{method: watching.WatchedCheckService_WatchChecks_FullMethodName, message: &watching.WatchChecksRequest{Items: items}, endless: true},
		{method: watching.WatchedCheckService_WatchChecksBidi_FullMethodName, message: &watching.WatchChecksRequest{Items: plainItems}, endless: true},
		{method: v1.ExperimentalService_BulkCheckPermission_FullMethodName, message: &v1.BulkCheckPermissionRequest{Consistency: at, Items: oldItems}}, //nolint:staticcheck // It is still served.
		{method: v1.PermissionsService_LookupResources_FullMethodName, message: &v1.LookupResourcesRequest{Consistency: at, ResourceObjectType: "folder", Permission: "view", Subject: user("ana")}},
		{method: listing.ListService_Cover_FullMethodName, message: &listing.CoverRequest{Consistency: at, ResourceObjectType: "folder", Permission: "view", Subject: user("ana"), Through: []string{"parent"}}},
		{method: listing.ListService_Count_FullMethodName, message: &listing.CountRequest{Consistency: at, ResourceObjectType: "folder", Permission: "view", Subject: user("ana"), OptionalLimit: 100_000}},
		{method: listing.ListService_Filter_FullMethodName, message: &listing.FilterRequest{Consistency: at, ResourceObjectType: "folder", Permission: "view", Subject: user("u7"), Context: context, Ids: numbered("g%[1]d", 10_000)}},
		{method: v1.PermissionsService_ExportBulkRelationships_FullMethodName, message: &v1.ExportBulkRelationshipsRequest{Consistency: at, OptionalLimit: 10_000}},
		{method: v1.ExperimentalService_BulkExportRelationships_FullMethodName, message: &v1.BulkExportRelationshipsRequest{Consistency: at, OptionalLimit: 10_000}},
		{method: v1.WatchService_Watch_FullMethodName, message: &v1.WatchRequest{OptionalStartCursor: before}, endless: true},
		{method: reducing.TokenService_Reduce_FullMethodName, message: &reducing.ReduceRequest{Joined: &v1.ZedToken{Token: strings.Repeat(before.Token+".", 50_000) + after.Token}}},
		{method: trail.ListMethod, message: must.Get(loading.Encode(trail.Request{}))},
		{method: trail.FollowMethod, message: must.Get(loading.Encode(trail.Follow{After: before.Token, Time: time.Now()}))},
		{method: trail.KeysMethod, message: must.Get(loading.Encode(trail.Keys{Through: after.Token}))},
		{method: v1.PermissionsService_WriteRelationships_FullMethodName, message: &v1.WriteRelationshipsRequest{Updates: updates}},
		{method: v1.PermissionsService_ImportBulkRelationships_FullMethodName, message: imported, want: codes.AlreadyExists},
		{method: v1.ExperimentalService_BulkImportRelationships_FullMethodName, message: &v1.BulkImportRelationshipsRequest{Relationships: imported.Relationships}, want: codes.AlreadyExists},
		{method: loading.StageMethod, message: imported},
		{method: changing.ChangeService_Change_FullMethodName, message: &changing.ChangeRequest{DeleteObjects: []*v1.ObjectReference{folder("open"), folder("dense")}}},
		{method: v1.PermissionsService_DeleteRelationships_FullMethodName, message: &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "group"}}},
	}
	return slices.Concat(loadsOfFolder("deep0"), loadsOfFolder("wide"), loadsOfFolder("open"), loadsOfFolder("dense"), loadsOfFolder("long"), loads)
}

// loadsOfSchemas expects largeSchema("old") to be in force.
func loadsOfSchemas() []load {
	at, other := wire.Latest(), largeSchema("new")
	loads := []load{
		{method: v1.SchemaService_ReadSchema_FullMethodName, message: &v1.ReadSchemaRequest{}},
		{method: v1.SchemaService_ReflectSchema_FullMethodName, message: &v1.ReflectSchemaRequest{Consistency: at}},
		{method: v1.SchemaService_DiffSchema_FullMethodName, message: &v1.DiffSchemaRequest{Consistency: at, ComparisonSchema: other}},
		{method: v1.SchemaService_ComputablePermissions_FullMethodName, message: &v1.ComputablePermissionsRequest{Consistency: at, DefinitionName: "group", RelationName: "member"}},
		{method: v1.SchemaService_DependentRelations_FullMethodName, message: &v1.DependentRelationsRequest{Consistency: at, DefinitionName: "old7", PermissionName: "view"}},
		{method: loading.BackupMethod, message: must.Get(loading.Encode(loading.Backup{}))},
		{method: v1.SchemaService_WriteSchema_FullMethodName, message: &v1.WriteSchemaRequest{Schema: other + "definition wrong { relation viewer: nobody }"}, want: codes.FailedPrecondition},
	}
	for _, l := range loads[1:5] { // Each has an older name, whose request is encoded alike.
		l.method = "/" + v1.ExperimentalService_ServiceDesc.ServiceName + "/Experimental" + path.Base(l.method)
		loads = append(loads, l)
	}
	return loads
}

// withoutLoad names the methods that have only bad input here, and why.
var withoutLoad = map[string]string{
	checkstream.Method:          "its messages have at most 64 KiB, and its checks are those of CheckPermission",
	loading.StageRowsMethod:     "its rows go where those of Stage do",
	loading.KeepMethod:          "it only names parts",
	loading.JoinMethod:          "it only names parts",
	loading.CommitMethod:        "it only names parts, or has the rows of a small import",
	loading.BeginRestoreMethod:  "it needs an empty cluster",
	loading.InheritMethod:       "it needs a restore",
	loading.FinishRestoreMethod: "it needs a restore",
}

func TestLargeCallsAreChargedForWhatTheyHold(t *testing.T) {
	skipWithRace(t)
	g, unloaded := newGauge(t), methods()
	run := func(t *testing.T, node *testcluster.Process, c *testcluster.Client, loads []load) {
		for _, l := range loads {
			errs := l.expectCharged(t, g, node, c)
			if !slices.ContainsFunc(errs, func(err error) bool { return status.Code(err) == l.want }) {
				t.Errorf("%s, %s: no call gave %v: %.300v", l.method, l.shape, l.want, errs[0])
			}
			unloaded = slices.DeleteFunc(unloaded, func(method string) bool { return method == l.method })
		}
	}
	synctest.Test(t, func(t *testing.T) {
		node := testcluster.Start(t, testcluster.Options{}).Nodes[0]
		c := node.Client()
		run(t, node, c, loadsOfRows(fill(c)))
		c.MustWriteSchema(largeSchema("old"))
		time.Sleep(time.Minute)
		run(t, node, c, loadsOfSchemas())
	})
	for _, method := range unloaded {
		if withoutLoad[method] == "" && !strings.Contains(method, "RelationshipCounter") && !strings.HasSuffix(method, "CountRelationships") { // Counters are not implemented.
			t.Errorf("%s has no load", method)
		}
	}
}
