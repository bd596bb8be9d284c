package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// Whatever only people's keys may see has "classified" in it.
const tenants = `// classified
caveat graded(grades map<int>, of string) { grades[of] > 1 }
definition user {}
definition people/team {
	relation member: user | people/team#staff | user with graded
	relation barred: people/team#staff
	permission staff = member - barred
}
definition docs/doc {
	relation viewer: user
	relation team: people/team
	permission view = viewer + team->staff
}`

var tenantRows = []string{
	"docs/doc:plan#team@people/team:eng", "people/team:eng#member@people/team:classified#staff", "people/team:classified#member@user:ana",
	"docs/doc:loop#team@people/team:ops", "people/team:ops#member@people/team:classified_loop#staff",
	"people/team:classified_loop#member@user:ana", "people/team:classified_loop#barred@people/team:classified_loop#staff",
	"docs/doc:fails#team@people/team:qa", `people/team:qa#member@user:ana[graded:{"grades":{},"of":"classified"}]`,
}

const tenantKeys = "docs read-write:docs/* docs\nfront check front\nreader read-only reader\nwriter write writer\n"

// withTenants runs a test with a function that replaces the key file. Each key's secret is its name.
func withTenants(t *testing.T, test func(t *testing.T, p *testcluster.Process, save func(string))) {
	path := filepath.Join(t.TempDir(), "keys")
	save := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Error(err)
		}
	}
	save(tenantKeys)
	options := testcluster.Options{Nodes: 2, Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, path)) }}
	simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client) {
		admin.MustWriteSchema(tenants)
		admin.MustWrite(testcluster.Touch(tenantRows...))
		time.Sleep(time.Second)
		test(t, cluster.Nodes[0], save)
	})
}

func connectAs(t *testing.T, p *testcluster.Process, key string) *testcluster.Client {
	return testcluster.Connect(t, p.API, key, grpc.WithContextDialer(p.Dial))
}

func goClientOf(t *testing.T, p *testcluster.Process, key string) *client.Client {
	c := must.Get(client.New(client.Config{Endpoints: []string{"node:1"}, Key: key, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(p.Dial)}}))
	t.Cleanup(c.Close)
	return c
}

// callJSON makes any call of authzed.api.v1, and returns all that comes back within a second.
func callJSON(ctx context.Context, c *testcluster.Client, method, body string) (replies string, _ error) {
	desc := must.Get(protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("authzed.api.v1." + method))).(protoreflect.MethodDescriptor)
	request := dynamicpb.NewMessage(desc.Input())
	must.Get(0, protojson.Unmarshal([]byte(body), request))
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	stream := must.Get(c.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/authzed.api.v1."+strings.Replace(method, ".", "/", 1)))
	_, _ = stream.SendMsg(request), stream.CloseSend()
	for {
		reply := dynamicpb.NewMessage(desc.Output())
		if err := stream.RecvMsg(reply); err != nil {
			if _, failed := status.FromError(err); !failed || status.Code(err) == codes.DeadlineExceeded {
				return replies, nil
			}
			return replies + protojson.Format(status.Convert(err).Proto()), err
		}
		replies += protojson.Format(reply)
	}
}

func overHTTP(ctx context.Context, p *testcluster.Process, key, method, path, body string) (int, string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, reply := httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+key)
	p.Node.HTTP.ServeHTTP(reply, request)
	return reply.Code, reply.Body.String()
}

func TestALimitedKeyIsRefusedOtherTypesByEveryCall(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, _ func(string)) {
		docs, front := connectAs(t, p, "docs"), connectAs(t, p, "front")
		// Each request is made with the key's own type, and with another, in the capitals' place.
		const (
			ana     = `"subject": {"object": {"objectType": "user", "objectId": "ana"}}`
			object  = `"resource": {"objectType": "TYPE", "objectId": "ID"}`
			check   = `{` + object + `, "permission": "RELATION", ` + ana + `}`
			own     = `{"resource": {"objectType": "docs/doc", "objectId": "x"}, "permission": "view", ` + ana + `}`
			row     = `{` + object + `, "relation": "RELATION", ` + ana + `}`
			filter  = `{"resourceType": "TYPE", "optionalResourceId": "none"}`
			guarded = `"optionalPreconditions": [{"operation": "OPERATION_MUST_NOT_MATCH", "filter": ` + filter + `}]`
		)
		for i, c := range [][3]string{
			{"PermissionsService.CheckPermission", "permissions/check", check},
			{"PermissionsService.CheckBulkPermissions", "permissions/checkbulk", `{"items": [` + own + `,` + check + `]}`},
			{"ExperimentalService.BulkCheckPermission", "experimental/permissions/bulkcheckpermission", `{"items": [` + own + `,` + check + `]}`},
			{"PermissionsService.LookupResources", "permissions/resources", `{"resourceObjectType": "TYPE", "permission": "RELATION", ` + ana + `}`},
			{"PermissionsService.LookupSubjects", "permissions/subjects", `{` + object + `, "permission": "RELATION", "subjectObjectType": "user"}`},
			{"PermissionsService.ExpandPermissionTree", "permissions/expand", `{` + object + `, "permission": "RELATION"}`},
			{"PermissionsService.ReadRelationships", "relationships/read", `{"relationshipFilter": ` + filter + `}`},
			{"PermissionsService.ExportBulkRelationships", "relationships/exportbulk", `{"optionalRelationshipFilter": ` + filter + `}`},
			{"ExperimentalService.BulkExportRelationships", "experimental/relationships/bulkexport", `{"optionalRelationshipFilter": ` + filter + `}`},
			{"WatchService.Watch", "watch", `{"optionalObjectTypes": ["docs/doc", "TYPE"]}`},
			{"WatchService.Watch", "watch", `{"optionalRelationshipFilters": [{"resourceType": "docs/doc"}, ` + filter + `]}`},
			{"PermissionsService.WriteRelationships", "relationships/write", `{"updates": [{"operation": "OPERATION_DELETE", "relationship": ` + row + `}]}`},
			{"PermissionsService.WriteRelationships", "relationships/write", `{` + guarded + `}`},
			{"PermissionsService.DeleteRelationships", "relationships/delete", `{"relationshipFilter": ` + filter + `}`},
			{"PermissionsService.DeleteRelationships", "relationships/delete", `{"relationshipFilter": {"resourceType": "docs/doc", "optionalResourceId": "none"}, ` + guarded + `}`},
			{"PermissionsService.ImportBulkRelationships", "relationships/importbulk", `{"relationships": [` + row + `]}`},
			{"ExperimentalService.BulkImportRelationships", "experimental/relationships/bulkimport", `{"relationships": [` + row + `]}`},
		} {
			about := func(name, relation string) string {
				return strings.NewReplacer(`"TYPE"`, `"`+name+`"`, `"RELATION"`, `"`+relation+`"`, `"ID"`, fmt.Sprintf(`"d%d"`, i)).Replace(c[2])
			}
			if _, err := callJSON(t.Context(), docs, c[0], about("docs/doc", "viewer")); err != nil {
				t.Errorf("%s on the key's own type: %v", c[0], err)
			}
			if _, err := callJSON(t.Context(), front, c[0], about("docs/doc", "viewer")); (err == nil) != strings.Contains(c[0], "Check") || err != nil && status.Code(err) != codes.PermissionDenied {
				t.Errorf("%s with a key that only checks: %v", c[0], err)
			}
			for _, other := range []string{"people/team", "people/unknown", "docs", ""} {
				if _, err := callJSON(t.Context(), docs, c[0], about(other, "member")); status.Code(err) != codes.PermissionDenied {
					t.Errorf("%s on %q: %v", c[0], other, err)
				}
				if code, reply := overHTTP(t.Context(), p, "docs", http.MethodPost, "/v1/"+c[1], about(other, "member")); code != http.StatusForbidden {
					t.Errorf("%s on %q: %d %s", c[1], other, code, reply)
				}
			}
		}
		for _, method := range []string{
			"WatchService.Watch", "PermissionsService.ExportBulkRelationships", "ExperimentalService.BulkExportRelationships",
			"SchemaService.ReadSchema", "SchemaService.ReflectSchema", "SchemaService.DiffSchema", "SchemaService.WriteSchema", "ExperimentalService.ExperimentalReflectSchema",
		} {
			if _, err := callJSON(t.Context(), docs, method, "{}"); status.Code(err) != codes.PermissionDenied {
				t.Errorf("%s about everything: %v", method, err)
			}
			if _, err := callJSON(t.Context(), connectAs(t, p, "reader"), method, "{}"); (err == nil) == strings.Contains(method, "Write") {
				t.Errorf("%s with a read-only key: %v", method, err)
			}
		}
		for _, path := range []string{"/", "/status.json", "/metrics", "/debug/pprof/"} {
			if code, _ := overHTTP(t.Context(), p, "docs", http.MethodGet, path, ""); code != http.StatusForbidden {
				t.Errorf("%s gave %d", path, code)
			}
		}
		rows := &v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{relationship("people/team:eng#member@user:eve")}}
		commit := must.Get(loading.Encode(loading.Commit{Load: loading.ID{1}, Small: must.Get(proto.Marshal(rows))}))
		wantError(t, docs.Conn.Invoke(t.Context(), loading.CommitMethod, commit, new(wrapperspb.BytesValue)), codes.PermissionDenied, "", "people/team")
		wantError(t, docs.Conn.Invoke(t.Context(), loading.StageMethod, rows, new(wrapperspb.BytesValue)), codes.PermissionDenied, "", "people/team")
	})
}

func TestNoAnswerShowsALimitedKeyTheRowsOfOtherTypes(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, _ func(string)) {
		const ana = `"subject": {"object": {"objectType": "user", "objectId": "ana"}}`
		doc := func(id string) string {
			return `"resource": {"objectType": "docs/doc", "objectId": "` + id + `"}, "permission": "view"`
		}
		both := `"items": [{` + doc("loop") + `,` + ana + `}, {` + doc("fails") + `,` + ana + `}]`
		const latest = `"consistency": {"fullyConsistent": true}, `
		for _, c := range [][4]string{
			{"PermissionsService.CheckPermission", "permissions/check", `{"withTracing": true, ` + doc("plan") + `,` + ana + `}`, "HAS_PERMISSION"},
			{"PermissionsService.CheckPermission", "permissions/check", `{` + doc("loop") + `,` + ana + `}`, "cycle"},
			{"PermissionsService.CheckPermission", "permissions/check", `{` + latest + doc("fails") + `,` + ana + `}`, "CAVEAT_EVALUATION_ERROR"},
			{"PermissionsService.CheckBulkPermissions", "permissions/checkbulk", `{` + both + `}`, "cycle"},
			{"PermissionsService.CheckBulkPermissions", "permissions/checkbulk", `{` + latest + both + `}`, "cycle"},
			{"PermissionsService.CheckBulkPermissions", "permissions/checkbulk", `{"withTracing": true, "items": [{` + doc("plan") + `,` + ana + `}]}`, "HAS_PERMISSION"},
			{"ExperimentalService.BulkCheckPermission", "experimental/permissions/bulkcheckpermission", `{` + both + `}`, "cycle"},
			{"PermissionsService.ExpandPermissionTree", "permissions/expand", `{` + doc("plan") + `}`, `"eng"`},
			{"PermissionsService.LookupSubjects", "permissions/subjects", `{` + doc("loop") + `, "subjectObjectType": "user"}`, "cycle"},
			{"PermissionsService.LookupResources", "permissions/resources", `{"resourceObjectType": "docs/doc", "permission": "view", ` + ana + `}`, "other types"},
		} {
			for key, sees := range map[string]bool{"reader": true, "docs": false} {
				replies, _ := callJSON(t.Context(), connectAs(t, p, key), c[0], c[2])
				_, web := overHTTP(t.Context(), p, key, http.MethodPost, "/v1/"+c[1], c[2])
				for _, got := range []string{replies, web} {
					if strings.Contains(got, "classified") != sees || !sees && !strings.Contains(got, c[3]) {
						t.Errorf("%s gave the key %s: %s", c[0], key, got)
					}
				}
			}
		}
		traced := checkRequest(nil, "docs/doc:plan#view@user:ana")
		traced.WithTracing = true
		_, err := connectAs(t, p, "front").CheckPermission(t.Context(), traced)
		wantError(t, err, codes.PermissionDenied, "", "explain")

		streaming := goClientOf(t, p, "docs")
		for resource, want := range map[client.Object]codes.Code{
			{Type: "docs/doc", ID: "plan"}: codes.OK, {Type: "docs/doc", ID: "loop"}: codes.FailedPrecondition, {Type: "people/team", ID: "eng"}: codes.PermissionDenied,
		} {
			_, err := streaming.Check(t.Context(), client.Check{Resource: resource, Permission: "view", Subject: client.Object{Type: "user", ID: "ana"}})
			if status.Code(err) != want || strings.Contains(fmt.Sprint(err), "classified") {
				t.Errorf("the check stream gave %v for %v", err, resource)
			}
		}
	})
}

func TestNarrowingAKeyEndsAStreamThatItNoLongerPermits(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, save func(string)) {
		reader := connectAs(t, p, "reader")
		all := must.Get(reader.Watch(t.Context(), &v1.WatchRequest{}))
		some := must.Get(reader.Watch(t.Context(), &v1.WatchRequest{OptionalObjectTypes: []string{"docs/doc"}}))
		save("reader watch,check:docs/* reader\n")
		time.Sleep(2 * time.Second)
		p.Client().MustWrite(testcluster.Touch("people/team:classified#member@user:bo", "docs/doc:plan#viewer@user:bo"))
		_, err := all.Recv()
		wantError(t, err, codes.PermissionDenied, "", "limited")
		if event := must.Get(some.Recv()); len(event.Updates) != 1 || !reader.MustAllow(wire.Latest(), "docs/doc:plan#view@user:bo") {
			t.Errorf("the watch that is still permitted got %v", event)
		}
	})
}

func TestAKeyThatOnlyWritesCanUseTheGoClient(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, _ func(string)) {
		c := goClientOf(t, p, "writer")
		_, err := c.Check(t.Context(), client.Check{Resource: client.Object{Type: "docs/doc", ID: "plan"}, Permission: "view", Subject: client.Object{Type: "user", ID: "ana"}})
		wantError(t, err, codes.PermissionDenied, "", "check")
		_, err = connectAs(t, p, "writer").CheckPermission(t.Context(), checkRequest(nil, "docs/doc:plan#view@user:ana"))
		wantError(t, err, codes.PermissionDenied, "", "check")
		must.Get(c.Write(t.Context(), &v1.WriteRelationshipsRequest{Updates: must.Get(wire.Updates(testcluster.Touch("docs/doc:plan#viewer@user:bo")))}))
	})
}

// withKeys runs a test on a cluster that has the tenants' graph and a key file.
func withKeys(t *testing.T, o testcluster.Options, keys string, test func(*testing.T, *testcluster.Cluster)) {
	path := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(path, []byte(keys), 0o600))
	o.Configure = func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, path)) }
	simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client) {
		admin.MustWriteSchema(tenants)
		admin.MustWrite(testcluster.Touch(tenantRows...))
		time.Sleep(time.Second)
		test(t, cluster)
	})
}
