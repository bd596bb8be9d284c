package simulated

import (
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const misspeltBans = `definition user {}
definition folder {
	relation parent: folder
	relation viewer: user
	relation banned: user
	permission barred = parent.all(baned)
	permission view = (viewer + parent->view) - barred
}
definition doc {
	relation parent: folder
	relation owner: user
	relation viewer: user
	relation shared: folder#view
	permission view = owner + (viewer - parent->baned)
	permission inherited = parent->view
	permission unseen = viewer - view
}`

func isDeadBanRefusal(err error) bool {
	return status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), "baned")
}

func TestAStoredDeadArrowAllowsNobodyWhomItWasMeantToBan(t *testing.T) {
	withDeadArrow(t, func(t *testing.T, c *testcluster.Client) {
		for check, want := range map[string]string{
			"doc:plan#view@user:ana": "refused", "doc:plan#inherited@user:ana": "refused", "doc:plan#shared@user:ana": "refused",
			"folder:sub#view@user:ana": "refused", "doc:plan#view@user:olga": "yes", "doc:loose#view@user:ana": "yes",
			"folder:top#view@user:ana": "yes", "doc:plan#viewer@user:ana": "yes", "doc:plan#view@user:eve": "no",
			"folder:sub#barred@user:ana": "no", "doc:plan#unseen@user:ana": "no",
		} {
			k := tuple.MustParse(check)
			reply, err := c.CheckPermission(t.Context(), &v1.CheckPermissionRequest{
				Consistency: wire.Latest(), Resource: wire.Object(k.Resource), Permission: k.Relation, Subject: wire.Subject(k.Subject),
			})
			isAllowed := reply.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION
			if !map[string]bool{"refused": isDeadBanRefusal(err), "yes": isAllowed, "no": err == nil && !isAllowed}[want] {
				t.Errorf("%s gave %v and %v; want %s", check, reply, err, want)
			}
		}
	})
}

func TestAStoredDeadArrowIsNotLookedUpPast(t *testing.T) {
	withDeadArrow(t, func(t *testing.T, c *testcluster.Client) {
		k := tuple.MustParse("doc:plan#view@user:ana")
		resources := must(c.LookupResources(t.Context(), &v1.LookupResourcesRequest{
			Consistency: wire.Latest(), ResourceObjectType: "doc", Permission: "inherited", Subject: wire.Subject(k.Subject),
		}))
		if found, err := resources.Recv(); !isDeadBanRefusal(err) {
			t.Errorf("the lookup of resources gave %v and %v", found, err)
		}
		subjects := must(c.LookupSubjects(t.Context(), &v1.LookupSubjectsRequest{
			Consistency: wire.Latest(), Resource: wire.Object(k.Resource), Permission: "view", SubjectObjectType: "user",
		}))
		if found, err := subjects.Recv(); !isDeadBanRefusal(err) {
			t.Errorf("the lookup of subjects gave %v and %v", found, err)
		}
	})
}

func TestAStoredDeadArrowCanBeCorrected(t *testing.T) {
	withDeadArrow(t, func(t *testing.T, c *testcluster.Client) {
		c.MustWriteSchema(strings.ReplaceAll(misspeltBans, "baned", "banned"))
		if c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
			t.Error("the corrected arrow excluded nobody")
		}
	})
}

func withDeadArrow(t *testing.T, test func(t *testing.T, c *testcluster.Client)) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].MustStoreSchema(misspeltBans)
		c := cluster.Nodes[0].Client()
		c.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana", "doc:plan#owner@user:olga", "doc:loose#viewer@user:ana", "doc:plan#parent@folder:sub",
			"doc:plan#shared@folder:sub#view", "folder:sub#banned@user:ana", "folder:sub#parent@folder:top", "folder:top#viewer@user:ana"))
		test(t, c)
	})
}
