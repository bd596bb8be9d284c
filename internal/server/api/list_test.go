package api_test

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const anaJSON = `"consistency": {"fullyConsistent": true}, "resourceObjectType": "doc", "permission": "view",
	"subject": {"object": {"objectType": "user", "objectId": "ana"}}`

func viewedByAna(typeName string) client.Resources {
	return client.Resources{Type: typeName, Permission: "view", Subject: client.Object{Type: "user", ID: "ana"}, FullyConsistent: true}
}

func errorOf[T any](_ T, err error) error { return err }

func withoutTokens(text string) string {
	return regexp.MustCompile(`\{"token":"[^"]+"\}`).ReplaceAllString(strings.TrimSpace(text), "T")
}

func TestCoversFiltersAndCountsOverHTTP(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(anaViews, "doc:menu#viewer@user:*", "doc:rota#viewer@user:ana[office]", "doc:pay#viewer@user:*", "doc:pay#banned@user:ana"))
		for _, call := range [][3]string{
			{"cover", `"through": ["viewer"]`, `{"result":{"coveredAt":T,"through":[{"relation":"viewer","objectType":"user","ids":["ana","*"]}],` +
				`"exceptIds":["pay"],"last":true,"exact":false,"ids":[]}}`},
			{"cover", `"context": {"floor": 2, "note": "x"}`, `{"result":{"coveredAt":T,"exact":true,"ids":["plan","menu"],"last":true,"through":[],"exceptIds":[]}}`},
			{"filter", `"ids": ["plan", "pay", "rota", "none", "menu", "plan"]`, `{"checkedAt":T,"ids":["plan","menu","plan"],"conditionalIds":["rota"]}`},
			{"filter", `"ids": []`, `{"checkedAt":T,"ids":[],"conditionalIds":[]}`},
			{"count", `"optionalLimit": 3`, `{"countedAt":T,"count":2,"conditionalCount":1,"more":false}`},
			{"count", `"optionalLimit": 1`, `{"countedAt":T,"count":1,"conditionalCount":0,"more":true}`},
		} {
			code, got := overHTTP(t.Context(), cluster.Nodes[1], testcluster.Key, http.MethodPost, "/v1/permissions/"+call[0], "{"+anaJSON+","+call[1]+"}")
			if got = withoutTokens(strings.ReplaceAll(got, " ", "")); code != http.StatusOK || got != call[2] {
				t.Errorf("%s with %s gives %d %s", call[0], call[1], code, got)
			}
		}
	})
}

func TestALongCoverSendsItsExceptionsFirstAndSaysWhichPartIsLast(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		const bans = 500
		c.MustWrite(testcluster.Touch(numbered("doc:"+strings.Repeat("x", 900)+"%d#banned@user:ana", bans)...))
		parts := must.Get(drain(listing.NewListServiceClient(c.Conn).Cover(t.Context(), &listing.CoverRequest{
			Consistency: wire.Latest(), ResourceObjectType: "doc", Permission: "view", Subject: relationship(anaViews).Subject, Through: []string{"viewer"},
		})))
		exceptions := 0
		for i, part := range parts {
			exceptions += len(part.ExceptIds)
			if early := len(part.Through) > 0 && exceptions < bans; early || part.Last != (i == len(parts)-1) {
				t.Errorf("part %d of %d, after %d exceptions, has %v and last %v", i, len(parts), exceptions, part.Through, part.Last)
			}
		}
		if len(parts) < 3 || exceptions != bans || len(parts[len(parts)-1].Through) != 1 {
			t.Errorf("%d parts have %d exceptions", len(parts), exceptions)
		}
	})
}

func TestCoversFiltersAndCountsRefuseBadRequests(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		c, ctx, docs := goClientOf(t, cluster.Nodes[0], testcluster.Key), t.Context(), viewedByAna("doc")
		must.Get(c.Cover(ctx, docs))
		wantError(t, errorOf(c.Cover(ctx, docs, "viewer", "parent")), codes.FailedPrecondition, "UNKNOWN_RELATION_OR_PERMISSION", "through[1]")
		wantError(t, errorOf(c.Cover(ctx, docs, "view")), codes.InvalidArgument, "", "doc#view is a permission")
		wantError(t, errorOf(c.Cover(ctx, docs, "")), codes.InvalidArgument, "", "through[0]")
		wantError(t, errorOf(c.Cover(ctx, docs, slices.Repeat([]string{"viewer"}, 17)...)), codes.InvalidArgument, "", "the maximum is 16")
		wantError(t, errorOf(c.Filter(ctx, docs, numbered("%d", 10_001))), codes.InvalidArgument, "TOO_MANY_CHECKS_IN_REQUEST", "the maximum is 10000")
		wantError(t, errorOf(c.Filter(ctx, docs, []string{"plan", "*"})), codes.InvalidArgument, "", "ids[1]")
		wantError(t, errorOf(c.Count(ctx, docs, 100_001)), codes.InvalidArgument, "EXCEEDS_MAXIMUM_ALLOWABLE_LIMIT", "the maximum is 100000")
		wantError(t, errorOf(c.Filter(ctx, viewedByAna("page"), nil)), codes.FailedPrecondition, "UNKNOWN_DEFINITION", "page")
		docs.Subject.ID = "*"
		wantError(t, errorOf(c.Cover(ctx, docs)), codes.InvalidArgument, "WILDCARD_NOT_ALLOWED", "name one subject")
	})
}

func TestALimitedKeyNeedsTheTypesThatACoverGoesThrough(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, save func(string)) {
		save(tenantKeys + "both lookup:docs/doc,people/team both\n")
		time.Sleep(10 * time.Second)
		ctx, viewed, teams := t.Context(), viewedByAna("docs/doc"), viewedByAna("people/team")
		docs, front, both := goClientOf(t, p, "docs"), goClientOf(t, p, "front"), goClientOf(t, p, "both")
		for _, err := range []error{
			errorOf(docs.Cover(ctx, viewed, "team")), errorOf(docs.Cover(ctx, teams)), errorOf(docs.Filter(ctx, teams, nil)), errorOf(docs.Count(ctx, teams, 0)),
		} {
			wantError(t, err, codes.PermissionDenied, "", "people/team")
		}
		wantError(t, errorOf(front.Cover(ctx, viewed)), codes.PermissionDenied, "", "lookup")
		wantError(t, errorOf(front.Count(ctx, viewed, 0)), codes.PermissionDenied, "", "lookup")
		wantError(t, errorOf(both.Filter(ctx, viewed, nil)), codes.PermissionDenied, "", "check")

		// Two of the checks fail. A cover keeps those documents, and a filter fails without saying more than the key may know.
		wantSame(t, must.Get(docs.Cover(ctx, viewed)).IDs, []string{"plan", "loop", "fails"})
		wantSame(t, must.Get(both.Cover(ctx, viewed, "team")).Through[client.Through{Relation: "team", ObjectType: "people/team"}],
			[]string{"eng", "ops", "qa", "classified", "classified_loop"})
		wantSame(t, must.Get(front.Filter(ctx, viewed, []string{"plan", "other"})).IDs, []string{"plan"})
		for _, id := range []string{"loop", "fails"} {
			if _, err := docs.Filter(ctx, viewed, []string{"plan", id}); err == nil || strings.Contains(err.Error(), "classified") {
				t.Errorf("filtering %s gives %v", id, err)
			}
		}
	})
}

// The first cover is wide enough for the node to keep the folders' parents in memory.
func TestLaterCoversReflectWritesAndImports(t *testing.T) {
	simulate(t, sharded, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client) {
		admin.MustWriteSchema("definition user {}\ndefinition folder { relation parent: folder\nrelation viewer: user\npermission view = viewer + parent->view }")
		admin.MustWrite(testcluster.Touch(append(numbered("folder:%d#parent@folder:top", 500), "folder:top#viewer@user:ana", "folder:moved#parent@folder:7")...))
		c := goClientOf(t, cluster.Nodes[0], testcluster.Key)
		expect := func(want int) {
			t.Helper()
			cover := must.Get(c.Cover(t.Context(), viewedByAna("folder"), "parent"))
			if got := len(cover.Through[client.Through{Relation: "parent", ObjectType: "folder"}]); got != want {
				t.Errorf("the cover has %d folders, want %d", got, want)
			}
		}
		expect(502)
		expect(502)
		admin.MustWrite(testcluster.Delete("folder:moved#parent@folder:7"))
		expect(501)
		admin.MustWrite(testcluster.Touch("folder:moved#parent@folder:8", "folder:new#parent@folder:moved"))
		expect(503)
		must.Get(importAll(t, admin, numbered("folder:imported%d#parent@folder:9", 12_000)...))
		expect(12_503)
	})
}
