package simulated

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestBusyNodesExportTheSameRowsInShorterPages(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	const rows = 6000
	testcluster.Simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.Nodes[0].Client()
		client.MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user }")
		for first := 0; first < rows; first += 1000 {
			var some []string
			for i := range 1000 { // They are so long that each holder cuts its pages too.
				some = append(some, fmt.Sprintf("doc:%d#viewer@user:%s%d", (first+i)/3, strings.Repeat("u", 400), i))
			}
			client.MustWrite(testcluster.Touch(some...))
		}
		export := func(isBusy bool) (all []string, longest int) {
			// A node judges that once a second, so the export begins just after it has.
			governor := cluster.Nodes[0].Node.Replica.Store().Governor()
			for governor.SetBusy(true); governor.Busy(); {
				time.Sleep(time.Millisecond)
			}
			for _, n := range cluster.Nodes {
				n.Node.Replica.Store().Governor().SetBusy(isBusy)
			}
			request := &v1.ExportBulkRelationshipsRequest{Consistency: wire.Latest()}
			stream := must(v1.NewPermissionsServiceClient(client.Conn).ExportBulkRelationships(t.Context(), request))
			for {
				page, err := stream.Recv()
				if errors.Is(err, io.EOF) {
					return all, longest
				}
				for _, r := range must(page, err).GetRelationships() {
					all = append(all, r.GetResource().GetObjectId()+"@"+r.GetSubject().GetObject().GetObjectId())
				}
				longest = max(longest, page.SizeVT())
			}
		}
		idle, idleBytes := export(false)
		busy, busyBytes := export(true)
		if len(idle) != rows || !slices.Equal(idle, busy) || busyBytes > 300<<10 || idleBytes < 1<<20 {
			t.Errorf("%d rows came in pages of up to %d bytes, and %d from busy nodes in up to %d", len(idle), idleBytes, len(busy), busyBytes)
		}
	})
}
