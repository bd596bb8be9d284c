package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/api"
	"quillhouse.example/pemba/internal/server/methods"
)

const assumingKeys = "sso read-write,assume sso\ndocs check,lookup,assume:docs/* docs\n"

func assuming(t *testing.T, header string) context.Context {
	return metadata.AppendToOutgoingContext(t.Context(), wire.AssumeHeader, header)
}

const boInEng, boMayView = "people/team:eng#member@user:bo", "docs/doc:plan#view@user:bo"

var boInGuests, guestsOnPlan = testcluster.Assumed("people/team:guests#member@user:bo"), testcluster.Assumed("docs/doc:plan#team@people/team:guests")

func TestTheGoClientAssumesAThousandGroups(t *testing.T) {
	withKeys(t, sharded, assumingKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		c, bo := goClientOf(t, cluster.Nodes[0], "sso"), client.Object{Type: "user", ID: "bo"}
		var groups []client.Relationship
		for _, id := range append(numbered("%036d", wire.MaxAssumed-1), "eng") {
			groups = append(groups, client.Relationship{Resource: client.Object{Type: "people/team", ID: id}, Relation: "member", Subject: bo})
		}
		for ctx, want := range map[context.Context]bool{must.Get(client.Assume(t.Context(), groups...)): true, t.Context(): false} {
			got := must.Get(c.Check(ctx, client.Check{Resource: client.Object{Type: "docs/doc", ID: "plan"}, Permission: "view", Subject: bo}))
			cover := must.Get(c.Cover(ctx, client.Resources{Type: "docs/doc", Permission: "view", Subject: bo}))
			if got.Allowed != want || got.Token == "" || slices.Contains(cover.IDs, "plan") != want {
				t.Errorf("got %+v and %+v; want %v", got, cover, want)
			}
		}
		// The first call leaves no room for the plain header, which must not then list only the second's relationship.
		twice := must.Get(client.Assume(must.Get(client.Assume(t.Context(), groups[:len(groups)-1]...)), groups[len(groups)-1]))
		if got := must.Get(c.Check(twice, client.Check{Resource: client.Object{Type: "docs/doc", ID: "plan"}, Permission: "view", Subject: bo})); !got.Allowed {
			t.Errorf("assuming in two steps gives %+v", got)
		}
		groups[0].Resource.ID = "x,eng"
		wantError(t, errorOf(client.Assume(t.Context(), groups...)), codes.InvalidArgument, "", "relationships[0]")
	})
}

// Bo's only group is named "x,eng". Joined unchecked, the groups "x" and "eng" would give the same header.
func TestAHeaderThatJoinsOutsideIDsUncheckedGrantsNoMore(t *testing.T) {
	withKeys(t, testcluster.Options{}, assumingKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		const joined, encoded = "people/team:x,eng#member@user:bo", "people/team:^eCxlbmc=#member@user:^Ym8="
		for want, headers := range map[string][]string{
			"no longer read by itself": {wire.PlainAssumeHeader, joined},
			`"bo" is not encoded`:      {wire.AssumeHeader, joined},
			`invalid id "x,eng"`:       {wire.AssumeHeader, encoded, wire.PlainAssumeHeader, joined},
			"the same relationships":   {wire.AssumeHeader, testcluster.Assumed("people/team:x#member@user:bo"), wire.PlainAssumeHeader, joined},
		} {
			ctx := metadata.AppendToOutgoingContext(t.Context(), headers...)
			wantError(t, errorOf(connectAs(t, cluster.Nodes[0], "sso").CheckPermission(ctx, checkRequest(nil, boMayView))), codes.InvalidArgument, "", want)
		}
		ctx := metadata.AppendToOutgoingContext(t.Context(), wire.PlainAssumeHeader, boInEng)
		check := client.Check{Resource: client.Object{Type: "docs/doc", ID: "plan"}, Permission: "view", Subject: client.Object{Type: "user", ID: "bo"}}
		wantError(t, errorOf(goClientOf(t, cluster.Nodes[0], "sso").Check(ctx, check)), codes.InvalidArgument, "", "no longer read by itself")
	})
}

// The manual of version 7 advises both headers, and its Go client sends them.
func TestACallMayAssumeInBothHeaders(t *testing.T) {
	withKeys(t, testcluster.Options{Format: format.Oldest}, assumingKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		alone := assuming(t, testcluster.Assumed(boInEng))
		both := metadata.AppendToOutgoingContext(alone, wire.PlainAssumeHeader, boInEng)
		adding := func(ctx context.Context, team string) context.Context {
			return must.Get(client.Assume(ctx, client.Relationship{
				Resource: client.Object{Type: "people/team", ID: team}, Relation: "member", Subject: client.Object{Type: "user", ID: "bo"},
			}))
		}
		for name, ctx := range map[string]context.Context{
			"one header": alone, "both": both, "the Go client's": adding(t.Context(), "eng"), "both, and the Go client's": adding(both, "ops"),
		} {
			reply, err := connectAs(t, cluster.Nodes[0], "sso").CheckPermission(ctx, checkRequest(nil, boMayView))
			if reply.GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
				t.Errorf("%s gave %v, %v", name, reply, err)
			}
		}
	})
}

func TestAssumedRelationshipsOverHTTPCountInTracesTreesAndAuthZEN(t *testing.T) {
	withKeys(t, testcluster.Options{}, assumingKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		const plan = `{"resource": {"objectType": "docs/doc", "objectId": "plan"}, "permission": "view"`
		for _, c := range []struct{ path, body, want string }{
			{"/v1/permissions/check", plan + `, "withTracing": true, "subject": {"object": {"objectType": "user", "objectId": "bo"}}}`, `"guests"`},
			{"/v1/permissions/expand", plan + "}", `"guests"`},
			{"/access/v1/evaluation", `{"resource": {"type": "docs/doc", "id": "plan"}, "action": {"name": "view"}, "subject": {"type": "user", "id": "bo"}}`, "true"},
		} {
			request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodPost, c.path, strings.NewReader(c.body)), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer sso"}, "Pemba-Assume-Base64": {boInGuests, guestsOnPlan}}
			if cluster.Nodes[0].Node.HTTP.ServeHTTP(reply, request); !strings.Contains(reply.Body.String(), c.want) {
				t.Errorf("%s gives %d %s", c.path, reply.Code, reply.Body)
			}
		}
	})
}

func TestAssumedRelationshipsCountUnderTheNameThatHTTPGivesToMetadata(t *testing.T) {
	withKeys(t, testcluster.Options{}, assumingKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		const body = `{"resource": {"objectType": "docs/doc", "objectId": "plan"}, "permission": "view", "subject": {"object": {"objectType": "user", "objectId": "bo"}}}`
		request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/permissions/check", strings.NewReader(body)), httptest.NewRecorder()
		request.Header = http.Header{
			"Authorization": {"Bearer sso"}, "Pemba-Assume-Base64": {boInGuests}, "Grpc-Metadata-Pemba-Assume-Base64": {guestsOnPlan},
		}
		if cluster.Nodes[0].Node.HTTP.ServeHTTP(reply, request); !strings.Contains(reply.Body.String(), "HAS_PERMISSION") {
			t.Errorf("got %d %s", reply.Code, reply.Body)
		}
	})
}

func TestAssumedRelationshipsAreRefusedAndNeverIgnored(t *testing.T) {
	withKeys(t, testcluster.Options{}, assumingKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		p := cluster.Nodes[0]
		try := func(key, header string) error {
			if strings.Contains(header, "#") {
				header = testcluster.Assumed(header)
			}
			return errorOf(connectAs(t, p, key).CheckPermission(assuming(t, header), checkRequest(nil, boMayView)))
		}
		wantError(t, try(testcluster.Key, boInEng), codes.PermissionDenied, "", "lacks the assume access")
		wantError(t, try(testcluster.Key, ""), codes.PermissionDenied, "", "lacks the assume access")
		wantError(t, try("docs", boInEng), codes.PermissionDenied, "", "people/team")
		wantError(t, try("docs", "docs/doc:plan#viewer@user:bo"), codes.OK, "", "")
		wantError(t, try("sso", "eng"), codes.InvalidArgument, "", "Pemba-Assume")
		wantError(t, try("sso", boMayView), codes.InvalidArgument, "CANNOT_UPDATE_PERMISSION", "Pemba-Assume")
		wantError(t, try("sso", "docs/doc:plan#viewer@user:*"), codes.InvalidArgument, "INVALID_SUBJECT_TYPE", "Pemba-Assume")
		wantError(t, try("sso", "group:eng#member@user:bo"), codes.FailedPrecondition, "UNKNOWN_DEFINITION", "Pemba-Assume")

		sso := connectAs(t, p, "sso")
		wantError(t, errorOf(sso.Write(assuming(t, testcluster.Assumed(boInEng)), testcluster.Touch(boInEng))), codes.InvalidArgument, "", "does not take")
		for _, service := range api.Services() {
			streams := slices.Clone(service.Streams)
			for _, m := range service.Methods {
				streams = append(streams, grpc.StreamDesc{StreamName: m.MethodName})
			}
			for _, m := range streams {
				if name := fmt.Sprintf("/%s/%s", service.ServiceName, m.StreamName); !methods.Of(name).Has(methods.Assumes) {
					wantError(t, sso.Conn.Invoke(assuming(t, testcluster.Assumed(boInEng)), name, new(emptypb.Empty), new(emptypb.Empty)), codes.InvalidArgument, "", "does not take")
				}
			}
		}
	})
}

func TestACursorIsTiedToItsAssumedRelationships(t *testing.T) {
	withKeys(t, testcluster.Options{}, assumingKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		sso := connectAs(t, cluster.Nodes[0], "sso")
		request := &v1.LookupResourcesRequest{ResourceObjectType: "docs/doc", Permission: "view", Subject: relationship(boInEng).Subject, OptionalLimit: 1}
		request.OptionalCursor = must.Get(drain(sso.LookupResources(assuming(t, "docs/doc:^YQ==,^Yg==#viewer@user:^Ym8="), request)))[0].AfterResultCursor
		if next := must.Get(drain(sso.LookupResources(assuming(t, "docs/doc:^Yg==,^YQ==,^YQ==#viewer@user:^Ym8="), request))); len(next) != 1 || next[0].ResourceObjectId != "b" {
			t.Errorf("the second page is %v", next)
		}
		for _, ctx := range []context.Context{t.Context(), assuming(t, testcluster.Assumed(boInEng))} {
			wantError(t, errorOf(drain(sso.LookupResources(ctx, request))), codes.FailedPrecondition, "INVALID_CURSOR", "")
		}
	})
}

func TestANodeThatIsBehindATokenKeepsAnAssumedBan(t *testing.T) {
	withKeys(t, sharded, assumingKeys, func(t *testing.T, cluster *testcluster.Cluster) {
		behind := cluster.Nodes[2]
		sso := connectAs(t, behind, "sso")
		cluster.SlowLinks(testcluster.Names(cluster.Voters...), testcluster.Names(behind), netem.Slowness{Delay: 300 * time.Millisecond})
		token := cluster.Nodes[0].Client().MustWrite(testcluster.Touch(boInEng, "people/team:left#member@user:bo"))
		if behind.Node.Replica.Head().Revision >= testcluster.Revision(token) {
			t.Fatal("the node is not behind")
		}
		reply := must.Get(sso.CheckPermission(assuming(t, testcluster.Assumed("people/team:eng#barred@people/team:left#staff")), checkRequest(wire.AtLeast(token), boMayView)))
		if reply.Permissionship != v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION {
			t.Errorf("got %v", reply)
		}
		if behind.Node.Replica.Head().Revision >= testcluster.Revision(token) {
			t.Error("the check waited for the node to catch up")
		}
	})
}
