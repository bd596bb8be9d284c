package cli

import (
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestTheTokenOfATimeHasTheExpiriesOfThatTime(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, began := cluster.Nodes[0].Client(), time.Now()
		after := func(seconds int) time.Time { return began.Add(time.Duration(seconds) * time.Second) }
		c.MustWriteSchema("use expiration\ndefinition user {}\ndefinition doc { relation viewer: user with expiration }")
		time.Sleep(2 * time.Second)
		c.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana[expiration:" + after(6).UTC().Format(time.RFC3339Nano) + "]"))
		time.Sleep(8 * time.Second) // No write follows the grant.
		cluster.Voters[0].Stop()
		time.Sleep(20 * time.Second)
		cluster.Voters[0].Start()
		cluster.AwaitServing()
		for seconds, want := range map[int]bool{1: false, 5: true, 7: false} {
			snapshot := must.Get(snapshotAt(t.Context(), c.Conn, loading.Backup{AsOf: after(seconds)}))
			if c.MustAllow(wire.Exactly(&v1.ZedToken{Token: snapshot.Token}), "doc:plan#viewer@user:ana") != want {
				t.Errorf("after %d s the answer is not %v", seconds, want)
			}
		}
		if _, err := snapshotAt(t.Context(), c.Conn, loading.Backup{AsOf: after(25)}); err == nil || !strings.Contains(err.Error(), "was down") {
			t.Errorf("a time in an outage: %v", err)
		}
	})
}
