package router_test

import (
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestADeclaredRollbackEndsARoutersCallsAndStreamsUntilItIsPromoted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		d := newDrill(t, cluster, restoreOf)
		coldStart(cluster, func() {}) // Nothing tells that from a snapshot's return.
		direct := d.live.Client()
		direct.MustWriteSchema(testcluster.LedgerSchema)
		d.expect(d.router, "definition doc")
		watch := must.Get(v1.NewWatchServiceClient(d.router).Watch(t.Context(), &v1.WatchRequest{}))
		time.Sleep(time.Second)
		direct.MustWrite(testcluster.Touch("doc:before#viewer@user:ana"))
		must.Get(watch.Recv())

		must.Do(cluster.Admin().Rollback(t.Context()))
		direct.MustWrite(testcluster.Touch("doc:after#viewer@user:ana"))
		if heard, err := watch.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("the stream gave %v, %v", heard, err)
		}
		d.expect(d.router, unpromoted)
		cluster.Promote()
		d.expect(d.router, "definition doc")
	})
}
