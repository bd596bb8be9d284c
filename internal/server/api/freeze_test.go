package api_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

const anaViewsPlan = "doc:plan#viewer@user:ana"

// wakeAfter has a node miss a change, and then runs a test as the node wakes from a freeze of a minute. Only its hardware
// clock shows that, and it hears from the log again half a second later.
func wakeAfter(t *testing.T, change func(*testcluster.Client), test func(*testing.T, *testcluster.Process, *testcluster.Client)) {
	testcluster.SkipOnRealClock(t)
	var missedSeconds atomic.Int64
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) {
		c.HardwareClock = func() int64 { return time.Now().Unix() + missedSeconds.Load() }
	}}
	simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		frozen := cluster.Nodes[2]
		direct := frozen.Client()
		direct.MustAllow(wire.AtLeast(c.MustWrite(testcluster.Touch(anaViewsPlan))), anaViewsPlan)
		time.Sleep(time.Second)
		for _, v := range cluster.Voters {
			cluster.Network.Cut(v.Name, frozen.Name)
			time.AfterFunc(time.Second/2, func() { cluster.Network.Heal(v.Name, frozen.Name) })
		}
		change(c)
		time.Sleep(time.Millisecond)
		direct.MustAllow(nil, anaViewsPlan)
		missedSeconds.Add(60)
		test(t, frozen, direct)
	})
}

func checkAna() *v1.CheckPermissionRequest {
	key := tuple.MustParse(anaViewsPlan).Key
	return &v1.CheckPermissionRequest{Resource: wire.Object(key.Resource), Permission: key.Relation, Subject: wire.Subject(key.Subject)}
}

func TestTheFirstCallAfterAFreezeSeesARevocation(t *testing.T) {
	const no = v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION
	for name, isDenied := range map[string]func(*testing.T, *testcluster.Process, *testcluster.Client) bool{
		"a check": func(t *testing.T, _ *testcluster.Process, c *testcluster.Client) bool {
			reply, err := c.CheckPermission(t.Context(), checkAna())
			return err == nil && reply.GetPermissionship() == no
		},
		"a bulk check": func(t *testing.T, _ *testcluster.Process, c *testcluster.Client) bool {
			one := checkAna()
			item := &v1.CheckBulkPermissionsRequestItem{Resource: one.Resource, Permission: one.Permission, Subject: one.Subject}
			reply, err := c.CheckBulkPermissions(t.Context(), &v1.CheckBulkPermissionsRequest{Items: []*v1.CheckBulkPermissionsRequestItem{item, item}})
			return err == nil && len(reply.GetPairs()) == 2 && reply.GetPairs()[1].GetItem().GetPermissionship() == no
		},
		"HTTP": func(t *testing.T, p *testcluster.Process, _ *testcluster.Client) bool {
			const body = `{"resource": {"objectType": "doc", "objectId": "plan"}, "permission": "viewer", "subject": {"object": {"objectType": "user", "objectId": "ana"}}}`
			_, text := overHTTP(t.Context(), p, testcluster.Key, http.MethodPost, "/v1/permissions/check", body)
			return strings.Contains(text, no.String())
		},
	} {
		t.Run(name, func(t *testing.T) {
			revoke := func(c *testcluster.Client) { c.MustWrite(testcluster.Delete(anaViewsPlan)) }
			wakeAfter(t, revoke, func(t *testing.T, frozen *testcluster.Process, c *testcluster.Client) {
				if !isDenied(t, frozen, c) {
					t.Error("the node did not deny")
				}
			})
		})
	}
}

func TestACheckThatWasAdmittedByTheSchemaBeforeAFreezeIsNotAnsweredByAnother(t *testing.T) {
	change := func(c *testcluster.Client) { c.MustWriteSchema(documents + "\ndefinition robot {}") }
	wakeAfter(t, change, func(t *testing.T, _ *testcluster.Process, c *testcluster.Client) {
		if reply, err := c.CheckPermission(t.Context(), checkAna()); status.Code(err) != codes.Unavailable {
			t.Errorf("got %v, %v", reply, err)
		}
		c.MustAllow(nil, anaViewsPlan)
	})
}
