package simulated

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const sharedPlan = "doc:plan#viewer@user:ana"

// shareAndRevoke returns a function that repeats the share, and fails the test if that has any effect.
func shareAndRevoke(t *testing.T, c *testcluster.Client, key string) (repeat func(key string)) {
	first, err := c.Write(withKey(t.Context(), key), testcluster.Touch(sharedPlan))
	if err != nil {
		t.Fatal(err)
	}
	c.MustWrite(testcluster.Delete(sharedPlan))
	return func(key string) {
		t.Helper()
		again, err := c.Write(withKey(t.Context(), key), testcluster.Touch(sharedPlan), grpc.WaitForReady(true))
		if err != nil || again.GetToken() != first.GetToken() || c.MustAllow(wire.Latest(), sharedPlan) {
			t.Errorf("the repeat under %s got %v (%v), and the first try %v", key, again, err, first)
		}
	}
}

func TestTheHeaderIsReadAsTheDraftHasIt(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		shareAndRevoke(t, c, `"k"`)(`k`)
		shareAndRevoke(t, c, `a"b\`)(`"a\"b\\";parameter=1`)
		for key, want := range map[string]int{`"k"`: 422, `k`: 422, `""`: 400, ``: 400, `"k`: 400, `"k", "l"`: 400, `"new"`: 200} {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/relationships/delete", strings.NewReader(`{"relationshipFilter": {"resourceType": "doc"}}`))
			request.Header = http.Header{"Authorization": {"Bearer " + testcluster.Key}, "Idempotency-Key": {key}}
			reply := httptest.NewRecorder()
			if cluster.Nodes[0].Node.HTTP.ServeHTTP(reply, request); reply.Code != want {
				t.Errorf("the key %s gave %d %s, want %d", key, reply.Code, reply.Body, want)
			}
		}
	})
}

func TestARepeatIsKnownAfterAnUpgradeAndLongAfterFiveMinutes(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Format: format.Level1}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		repeat := shareAndRevoke(t, c, `"\"k\""`) // It is stored as the first format stored "k", with its quotes.
		cluster.RaiseFormat()
		repeat(`"k"`)
		time.Sleep(10 * time.Minute)
		cluster.CrashAll()
		for _, p := range cluster.Processes() {
			p.Start()
		}
		cluster.AwaitServing()
		repeat(`"k"`)
	})
}

func TestANodeThatCannotAskTheLogDoesNotDenyAnEarlierTry(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		updates, _ := wire.Updates(testcluster.Touch(sharedPlan))
		updates[0].Operation = v1.RelationshipUpdate_OPERATION_CREATE
		create := func() error {
			_, err := c.WriteRelationships(withKey(t.Context(), "k"), &v1.WriteRelationshipsRequest{Updates: updates})
			return err
		}
		if err := create(); err != nil || !c.MustAllow(wire.Latest(), sharedPlan) {
			t.Fatal(err)
		}
		cluster.Voters[0].Stop()
		if err := create(); status.Code(err) != codes.Unavailable || strings.Contains(err.Error(), "nothing was written") {
			t.Errorf("the repeat of a write that was saved gave %v", err)
		}
	})
}
