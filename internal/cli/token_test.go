package cli

import (
	"io"
	"strings"
	"sync"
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

func TestATimeThatHasJustPassedHasOneSnapshot(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user }")
		defer cluster.Voters[0].SlowDisk(700 * time.Millisecond)()
		for delay := time.Duration(0); delay < 2*time.Second; delay += 150 * time.Millisecond {
			var writing sync.WaitGroup
			writing.Go(func() { c.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana")) })
			time.Sleep(delay)
			request := loading.Backup{AsOf: time.Now()}
			first := must.Get(snapshotAt(t.Context(), c.Conn, request))
			writing.Wait()
			time.Sleep(3 * time.Second)
			if second := must.Get(snapshotAt(t.Context(), c.Conn, request)); first.Token != second.Token {
				t.Errorf("%v is the snapshot of %v at first, and then that of %v", request.AsOf, first.Time, second.Time)
			}
		}
	})
}

func TestAFailureLeavesNothingThatPassesForNoToken(t *testing.T) {
	for _, args := range [][]string{{}, {"--at", ""}, {"--at", "Tuesday"}, {"--misspelt"}, {"20m"}} {
		var out strings.Builder
		if code := Main(append([]string{"token"}, args...), &out, io.Discard); code == 0 || out.String() != "no:token\n" {
			t.Errorf("%q ends with %d, and prints %q", args, code, &out)
		}
	}
}
