package api_test

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// spelled writes out the objects of a request in JSON.
var spelled = strings.NewReplacer(
	"PLAN", `{"objectType": "docs/doc", "objectId": "plan"}`, "ENG", `{"objectType": "people/team", "objectId": "eng"}`,
	"LOOP", `{"objectType": "docs/doc", "objectId": "loop"}`, "ANA", `{"objectType": "user", "objectId": "ana"}`,
	"BO", `{"objectType": "user", "objectId": "bo"}`, "ALL", `{"objectType": "user", "objectId": "*"}`).Replace

func changeOf(fields string) *client.ChangeRequest {
	request := new(client.ChangeRequest)
	must.Do(protojson.Unmarshal([]byte("{"+spelled(fields)+"}"), request))
	return request
}

const (
	onlyBoViews = `"replace": [{"resource": PLAN, "relation": "viewer", "subjects": [{"object": BO}]}]`
	ifAnaViews  = `"requiredPermissions": [{"resource": PLAN, "permission": "view", "subject": {"object": ANA}}]`
)

func TestAChangeIsOneCommitAndCanBeRepeatedAfterItHasRevokedItsOwnPermission(t *testing.T) {
	withKeys(t, sharded, tenantKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		admin, c := cluster.Nodes[0].Client(), goClientOf(t, cluster.Nodes[1], testcluster.Key)
		admin.MustWrite(testcluster.Touch("docs/doc:plan#viewer@user:bo", "docs/doc:plan#viewer@user:cy"))
		ctx, request := client.WithIdempotencyKey(t.Context(), "handover"), changeOf(onlyBoViews+`, "deleteObjects": [ENG], `+ifAnaViews)
		if first, again := must.Get(c.Change(ctx, request)), must.Get(c.Session("").Change(ctx, request)); first != again {
			t.Errorf("the repeat has the token %s, and the first %s", again, first)
		}
		wantSame(t, everything(t, admin), append(slices.Clone(tenantRows[2:]), "docs/doc:plan#viewer@user:bo"))
		wantError(t, errorOf(c.Change(t.Context(), request)), codes.FailedPrecondition, "WRITE_OR_DELETE_PRECONDITION_FAILURE", "docs/doc:plan#view@user:ana")
		request.RequiredPermissions = nil
		wantError(t, errorOf(c.Change(ctx, request)), codes.InvalidArgument, change.KeyReusedReason, "")
	})
}

func TestAChangeRefusesBadRequestsAndChangesNothing(t *testing.T) {
	withKeys(t, testcluster.Options{}, tenantKeys+"people read-write:people/* people\n", func(t *testing.T, cluster *testcluster.Cluster) {
		p := cluster.Nodes[0]
		try := func(key, fields string, want int, cause string) {
			t.Helper()
			code, text := overHTTP(t.Context(), p, cmp.Or(key, testcluster.Key), http.MethodPost, "/v1/relationships/change", "{"+spelled(fields)+"}")
			if code != want || !strings.Contains(text, cause) || strings.Contains(text, "classified") {
				t.Errorf("%.200s by %q gives %d %s", fields, key, code, text)
			}
		}
		const bad, forbidden = http.StatusBadRequest, http.StatusForbidden
		try("writer", onlyBoViews, forbidden, "delete access")
		try("writer", ifAnaViews, forbidden, "check access")
		try("reader", ifAnaViews, forbidden, "write access")
		try("people", onlyBoViews, forbidden, "docs/doc")
		try("people", ifAnaViews, forbidden, "docs/doc")
		try("docs", `"deleteObjects": [ENG]`, forbidden, "people/team")
		try("people", `"deleteObjects": [ENG]`, forbidden, "can name a deleted object")
		try("docs", strings.Replace(ifAnaViews, "PLAN", "LOOP", 1), bad, "its own negation")
		try("", strings.Replace(ifAnaViews, "ANA", "ALL", 1), bad, "wildcard")
		try("", `"deleteObjects": [ALL]`, bad, "delete_objects[0]")
		try("", `"deleteObjects": [{"objectType": "user"}]`, bad, "delete_objects[0]")
		try("", `"deleteObjects": [{"objectType": "usr", "objectId": "ana"}]`, bad, "not found")
		try("", `"deleteObjects": [BO], `+onlyBoViews, bad, "another part")
		try("", `"deleteObjects": [`+strings.Repeat("ANA,", 100)+`ANA]`, bad, "maximum is 100")
		try("", `"replace": [{"resource": PLAN}]`, bad, "replace[0]")
		try("", `"replace": [{"resource": PLAN, "relation": "view"}]`, bad, "permission")
		try("", `"replace": [{"resource": PLAN, "relation": "team"}, {"resource": PLAN, "relation": "team"}]`, bad, "twice")
		try("", strings.Replace(onlyBoViews, "viewer", "team", 1), bad, "not allowed")
		try("", strings.Replace(onlyBoViews, "subjects", "subject", 1), bad, "unknown field")
		wantSame(t, everything(t, p.Client()), tenantRows)

		p.Client().MustWrite(testcluster.Touch("people/team:eng#member@user:bo[graded]"))
		try("", strings.Replace(ifAnaViews, "ANA", "BO", 1), bad, "CONDITIONAL")
		try("docs", `"deleteObjects": [PLAN], `+strings.Replace(ifAnaViews, "ANA}", `BO}, "context": {"grades": {"a": 2}, "of": "a"}`, 1), http.StatusOK, "writtenAt")
	})
}

func TestAChangeThatWouldRemoveTooMuchRemovesNothing(t *testing.T) {
	withKeys(t, testcluster.Options{}, tenantKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		admin, long := cluster.Nodes[0].Client(), strings.Repeat("x", 1000)
		for _, form := range []string{"people/team:eng#member@user:" + long + "%d", "docs/doc:" + long + "%d#team@people/team:eng"} {
			must.Get(importAll(t, admin, numbered(form, write.MaxDeleteBytes/2000)...))
		}
		_, err := goClientOf(t, cluster.Nodes[0], testcluster.Key).Change(t.Context(), changeOf(`"deleteObjects": [ENG]`))
		wantError(t, err, codes.InvalidArgument, "TOO_MANY_RELATIONSHIPS_FOR_TRANSACTIONAL_DELETE", "nothing was changed")
		if !admin.MustAllow(wire.Latest(), "docs/doc:plan#view@user:ana") {
			t.Error("some of it was removed")
		}
	})
}

func TestGrantsStopAtTheTypesThatAKeyLacks(t *testing.T) {
	withKeys(t, sharded, tenantKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		p, body := cluster.Nodes[0], spelled(`{"resource": PLAN, "permission": "view", "expandGroups": true}`)
		for key, want := range map[string]string{"reader": "classified", "docs": `"unopened":"staff"`, "front": "lacks the read access"} {
			_, text := overHTTP(t.Context(), p, key, http.MethodPost, "/v1/permissions/grants", body)
			if !strings.Contains(text, want) || strings.Contains(text, "classified") != (key == "reader") {
				t.Errorf("the key %s got %s", key, text)
			}
		}
		c := goClientOf(t, p, "reader")
		request := &client.GrantsRequest{Resource: &v1.ObjectReference{ObjectType: "docs/doc", ObjectId: "loop"}, Permission: "view", ExpandGroups: true, OptionalLimit: 1}
		if got := must.Get(c.Grants(t.Context(), request)); !got.More || len(got.Grants) != 1 || got.Grants[0].Effect != client.EffectBan || len(got.Grants[0].Through) != 2 {
			t.Errorf("got %v", got)
		}
		request.OptionalLimit = 10_001
		wantError(t, errorOf(c.Grants(t.Context(), request)), codes.InvalidArgument, "EXCEEDS_MAXIMUM_ALLOWABLE_LIMIT", "10000")
		request.OptionalLimit, request.Permission = 0, "veiw"
		wantError(t, errorOf(c.Grants(t.Context(), request)), codes.FailedPrecondition, "UNKNOWN_RELATION_OR_PERMISSION", "veiw")
	})
}
