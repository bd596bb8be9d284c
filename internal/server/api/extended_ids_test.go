package api_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const extended = "use extended_ids\n" + documents

func TestEveryCallTakesExtendedIDsOnlyOnceTheSchemaOptsIn(t *testing.T) {
	t.Run("node", func(t *testing.T) { callWithExtendedIDs(t, false) })
	t.Run("proxy", func(t *testing.T) { callWithExtendedIDs(t, true) })
}

func callWithExtendedIDs(t *testing.T, proxied bool) {
	const doc, user = "/users/{id}/a%20b.txt~@", "o'neil@acme.com"
	const row = "doc:" + doc + "#viewer@user:" + user
	simulate(t, sharded, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		if proxied {
			c = cluster.StartProxy("proxy", cluster.Nodes[0], "").Client(testcluster.Key)
		}
		ctx, r, latest := t.Context(), relationship(row), wire.Latest()
		read := func(f tuple.Filter) func() (any, error) {
			return func() (any, error) {
				return drain(c.ReadRelationships(ctx, &v1.ReadRelationshipsRequest{Consistency: latest, RelationshipFilter: wire.Filter(f)}))
			}
		}
		checkBulk := func(at *v1.Consistency) func() (any, error) {
			item := &v1.CheckBulkPermissionsRequestItem{Resource: r.GetResource(), Permission: "view", Subject: r.GetSubject()}
			return func() (any, error) {
				return c.CheckBulkPermissions(ctx, &v1.CheckBulkPermissionsRequest{Consistency: at, Items: []*v1.CheckBulkPermissionsRequestItem{item}})
			}
		}
		calls := []struct {
			name, want string
			call       func() (any, error)
		}{
			{"write", "token", func() (any, error) { return c.Write(ctx, testcluster.Touch(row)) }},
			{"latest check", "HAS_", func() (any, error) { return c.CheckPermission(ctx, checkRequest(latest, row)) }},
			{"check", "HAS_", func() (any, error) { return c.CheckPermission(ctx, checkRequest(nil, row)) }},
			{"latest bulk", "HAS_", checkBulk(latest)},
			{"bulk", "HAS_", checkBulk(nil)},
			{"read by resource", user, read(tuple.Filter{ResourceType: "doc", ResourceID: doc})},
			{"read by prefix", user, read(tuple.Filter{ResourceType: "doc", ResourceIDPrefix: doc[:len(doc)-1]})},
			{"read by subject", doc, read(tuple.Filter{SubjectType: "user", SubjectID: user})},
			{"resources", doc, func() (any, error) {
				return drain(c.LookupResources(ctx, &v1.LookupResourcesRequest{ResourceObjectType: "doc", Permission: "view", Subject: r.GetSubject()}))
			}},
			{"subjects", user, func() (any, error) {
				return drain(c.LookupSubjects(ctx, &v1.LookupSubjectsRequest{Resource: r.GetResource(), Permission: "view", SubjectObjectType: "user"}))
			}},
			{"expand", user, func() (any, error) {
				return c.ExpandPermissionTree(ctx, &v1.ExpandPermissionTreeRequest{Resource: r.GetResource(), Permission: "view"})
			}},
			{"filter", "checked", func() (any, error) {
				return listing.NewListServiceClient(c.Conn).Filter(ctx, &listing.FilterRequest{
					ResourceObjectType: "doc", Permission: "view", Subject: relationship(anaViews).GetSubject(), Ids: []string{doc},
				})
			}},
			{"delete", "count:1", func() (any, error) {
				return c.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: wire.Filter(tuple.Filter{SubjectType: "user", SubjectID: user})})
			}},
			{"import", "token", func() (any, error) {
				return importAll(t, c, append(numbered("doc:d%d#viewer@user:ana", 12_000), row)...)
			}},
		}
		for _, test := range calls {
			_, err := test.call()
			t.Log(test.name)
			wantError(t, err, codes.InvalidArgument, "", "use extended_ids")
		}
		c.MustWriteSchema(extended)
		for _, test := range calls {
			if got, err := test.call(); err != nil || !strings.Contains(fmt.Sprint(got), test.want) {
				t.Errorf("%s gave %v; want %s", test.name, cmp.Or[any](err, got), test.want)
			}
		}
		_, err := c.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: documents})
		wantError(t, err, codes.InvalidArgument, "SCHEMA_TYPE_ERROR", "cannot remove `use extended_ids`")
	})
}

func TestNoIDPassesForTheWildcardInALookup(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(extended)
		rows := []string{"doc:plan#viewer@user:*"}
		for b := range 256 {
			if id := string(rune(b)); tuple.ValidID(id) {
				rows = append(rows, "doc:plan#banned@user:"+id)
			}
		}
		found, err := drain(c.LookupSubjects(t.Context(), &v1.LookupSubjectsRequest{
			Consistency: wire.AtLeast(c.MustWrite(testcluster.Touch(rows...))),
			Resource:    relationship(anaViews).GetResource(), Permission: "view", SubjectObjectType: "user",
		}))
		if err != nil || len(found) != 1 || len(found[0].GetExcludedSubjects()) != len(rows)-1 {
			t.Errorf("got %v, %v", found, err)
		}
	})
}
